//! The commands that use no network: `inspect`, `keygen`, `uri` and `config`.

use std::io;
use std::path::PathBuf;

use anyhow::{Context, Result, bail};
use serde_json::{Value, json};
use tercet::{Address, Certificate, NodeKey, Uri};

use crate::node::{load_config, load_key};
use crate::target::{Target, read_argument};
use crate::terminal::Format;

/// Show the public fields of a URI, certificate or key, without contacting any node
#[derive(clap::Args)]
pub struct InspectOptions {
    /// The text itself, @FILE or env:NAME
    value: String,
}

pub fn inspect_value(options: &InspectOptions, format: Format) -> Result<()> {
    let text = read_argument(&options.value)?;
    let fields = if text.starts_with("tercet-key") {
        vec![("type", json!("key")), ("node_id", json!(text.parse::<NodeKey>()?.id()))]
    } else {
        match Target::parse(&text)? {
            Target::Uri(uri) => {
                vec![("type", json!("uri")), ("node_id", json!(uri.node_id())), ("addresses", json!(uri.addresses()))]
            }
            Target::Certificate(certificate) => list_certificate_fields(&certificate),
        }
    };
    format.print(&Value::from_iter(fields.clone()), || {
        fields.iter().map(|(name, value)| format!("{name:<13} {}", format_field(value))).collect::<Vec<_>>().join("\n")
    })
}

fn list_certificate_fields(certificate: &Certificate) -> Vec<(&'static str, Value)> {
    let grant = certificate.grant();
    vec![
        ("type", json!("certificate")),
        ("object_id", json!(certificate.object_id().to_string())),
        ("addresses", json!(certificate.addresses())),
        ("recipient", json!(certificate.recipient())),
        ("ttl_s", json!(certificate.ttl().as_secs_f64())),
        ("fence", json!(certificate.fence())),
        ("methods", json!(grant.allowed_methods().map(Vec::from_iter))),
        ("lifetime_s", json!(grant.max_lifetime().map(|lifetime| lifetime.as_secs_f64()))),
        ("onward_gifts", json!(grant.allows_onward_gifts())),
        ("revocable", json!(certificate.is_revocable())),
    ]
}

fn format_field(value: &Value) -> String {
    match value {
        Value::Null => "unrestricted".to_owned(),
        Value::String(text) => text.escape_debug().to_string(),
        Value::Array(elements) => elements.iter().map(format_field).collect::<Vec<_>>().join(", "),
        value => value.to_string(),
    }
}

/// Create a key file with mode 0600, and print its node ID
#[derive(clap::Args)]
pub struct KeygenOptions {
    /// The file to create; an existing one is never overwritten
    file: PathBuf,
}

pub fn generate_key(KeygenOptions { file }: &KeygenOptions, format: Format) -> Result<()> {
    let key = NodeKey::generate();
    match key.save(file) {
        Err(error) if error.kind() == io::ErrorKind::AlreadyExists => bail!("{file:?} exists; it was not overwritten"),
        result => result.with_context(|| format!("cannot create {file:?}"))?,
    }
    format.print(&json!({ "node_id": key.id() }), || key.id().to_string())
}

/// Print the URI, with its secret, under which a node publishes a name
#[derive(clap::Args)]
pub struct UriOptions {
    /// Key file of the host
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    /// The name that the host passes to `publish`
    name: String,
    /// The host's addresses, as HOST:PORT
    #[arg(required = true, num_args = 1..=8)]
    addresses: Vec<Address>,
}

pub fn print_uri(options: UriOptions, format: Format) -> Result<()> {
    for address in &options.addresses {
        if matches!(address, Address::Ip(address) if address.ip().is_unspecified() || address.port() == 0) {
            bail!("no peer can dial {address}; expected an address that the host advertises");
        }
    }
    let uri = Uri::new(&load_key(&options.key)?, &options.name, options.addresses);
    format.print(&json!({ "uri": uri }), || uri.expose())
}

/// Validate a configuration file, and print every effective setting
#[derive(clap::Args)]
pub struct ConfigOptions {
    /// TOML file [default: none, which prints the defaults]
    file: Option<PathBuf>,
}

pub fn print_config(options: &ConfigOptions, format: Format) -> Result<()> {
    let config = load_config(options.file.as_deref())?;
    let text = toml::to_string(&config)?;
    format.print(&config, || text.trim_end().to_owned())
}
