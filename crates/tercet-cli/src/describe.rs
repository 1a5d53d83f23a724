//! `tercet describe`.

use anyhow::Result;
use tercet::{InterfaceDescription, MethodDescription};

use crate::client::{Client, ClientOptions};
use crate::terminal::Format;

/// List an object's methods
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
    format!("{}interface {} {{\n{methods}}}", format_documentation(&interface.documentation, ""), interface.name)
}

fn format_method(method: &MethodDescription) -> String {
    let documentation = format_documentation(&method.documentation, "    ");
    let attribute = if method.is_concurrent { "    #[concurrent]\n" } else { "" };
    let parameters = method.parameters.iter().map(|parameter| format!("{}: {}", parameter.name, parameter.type_name));
    let parameters = parameters.collect::<Vec<_>>().join(", ");
    format!("{documentation}{attribute}    {}({parameters}) -> {}\n", method.name, method.return_type)
}

fn format_documentation(documentation: &str, indentation: &str) -> String {
    documentation.lines().map(|line| format!("{indentation}/// {line}").trim_end().to_owned() + "\n").collect()
}
