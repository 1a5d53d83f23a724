//! `tercet health`.

use anyhow::{Result, anyhow};
use tercet::Health;

use crate::client::{Client, ClientOptions, check_administration_result};
use crate::exit::Failure;
use crate::terminal::Format;

/// Print a node's health, and exit with status 0 only if it is serving
///
/// TARGET is the URI that the node's `publish_administration` returned.
#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    pub client: ClientOptions,
}

pub async fn check_health(client: &Client, format: Format) -> Result<()> {
    let administration: tercet::AdministrationRef = client.connect().await?.cast();
    let health = check_administration_result(administration.health().await)?;
    let print_result = format.print(&health, || health.to_string());
    if health == Health::Serving { print_result } else { Err(anyhow!(Failure::NotServing)) }
}
