//! `tercet describe`.

use anyhow::Result;
use tercet::{InterfaceDescription, MethodDescription, ParameterDescription, TypeDescription};

use crate::client::{Client, ClientOptions};
use crate::terminal::Format;

/// List an object's methods, and the types of their arguments and results
#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    pub client: ClientOptions,
}

pub async fn print_interface(client: &Client, format: Format) -> Result<()> {
    let interface = client.connect().await?.describe().await?;
    format.print(&interface, || format_interface(&interface))
}

fn format_interface(interface: &InterfaceDescription) -> String {
    let methods: String = interface.methods.iter().map(format_method).collect();
    let types: String = interface.types.iter().map(format_type).collect();
    let documentation = format_documentation(&interface.documentation, "");
    format!("{documentation}interface {} {{\n{methods}}}{types}", interface.name)
}

fn format_method(method: &MethodDescription) -> String {
    let documentation = format_documentation(&method.documentation, "    ");
    let attribute = if method.is_concurrent { "    #[concurrent]\n" } else { "" };
    let parameters = format_fields(&method.parameters);
    format!("{documentation}{attribute}    {}({parameters}) -> {}\n", method.name, method.return_type)
}

fn format_type(description: &TypeDescription) -> String {
    if description.variants.is_empty() {
        return format!("\n\nstruct {}", format_struct(description));
    }
    let variants = description.variants.iter().map(|variant| format!("    {},\n", format_struct(variant)));
    format!("\n\nenum {} {{\n{}}}", description.name, variants.collect::<String>())
}

fn format_struct(TypeDescription { name, fields, .. }: &TypeDescription) -> String {
    match fields.first() {
        None => name.clone(),
        Some(field) if field.name.is_empty() => format!("{name}({})", format_fields(fields)),
        Some(_) => format!("{name} {{ {} }}", format_fields(fields)),
    }
}

fn format_fields(fields: &[ParameterDescription]) -> String {
    let format_field = |ParameterDescription { name, type_name }: &_| {
        if name.is_empty() { type_name.clone() } else { format!("{name}: {type_name}") }
    };
    fields.iter().map(format_field).collect::<Vec<_>>().join(", ")
}

fn format_documentation(documentation: &str, indentation: &str) -> String {
    documentation.lines().map(|line| format!("{indentation}/// {line}").trim_end().to_owned() + "\n").collect()
}
