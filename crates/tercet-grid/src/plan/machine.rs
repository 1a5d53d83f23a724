//! Machines and the hosts file that lists them.

use std::{
    collections::HashSet,
    fs,
    net::{IpAddr, SocketAddr, ToSocketAddrs},
    num::NonZeroU32,
    path::Path,
};

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};

use super::Role;

/// The first port of a machine whose line has none.
const DEFAULT_PORT: u16 = 7400;

/// One machine of a run.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Machine {
    /// The launcher's own address. Nodes use the ports above it or, in a run on one machine, the IP addresses above it.
    pub address: SocketAddr,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub cores: Option<NonZeroU32>,
    /// The only role that the machine runs.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub role: Option<Role>,
}

/// Reads a hosts file: one `HOST[:PORT] [cores=N] [role=ROLE]` a line, and `#` comments.
pub fn load_machines(path: &Path) -> Result<Vec<Machine>> {
    let text = fs::read_to_string(path).with_context(|| format!("cannot read the hosts file {path:?}"))?;
    parse_machines(&text).with_context(|| format!("invalid hosts file {path:?}"))
}

pub(super) fn parse_machines(text: &str) -> Result<Vec<Machine>> {
    let mut machines = Vec::new();
    let mut addresses = HashSet::new();
    for (line, line_number) in text.trim_start_matches('\u{feff}').lines().zip(1..) {
        let mut words = line.split('#').next().unwrap_or_default().split_whitespace();
        let Some(host) = words.next() else { continue };
        let machine = parse_machine(host, words).with_context(|| format!("line {line_number}"))?;
        ensure!(addresses.insert(machine.address), "line {line_number} repeats the address {}", machine.address);
        machines.push(machine);
    }
    ensure!(
        (1..=usize::from(u16::MAX)).contains(&machines.len()),
        "expected 1 to 65535 hosts, found {}",
        machines.len()
    );
    Ok(machines)
}

fn parse_machine<'a>(host: &str, options: impl Iterator<Item = &'a str>) -> Result<Machine> {
    let address = resolve_host(host).with_context(|| format!("cannot resolve the host {host:?}"))?;
    ensure!(!address.ip().is_unspecified() && address.port() != 0, "other machines cannot reach {address}");
    let mut machine = Machine { address, cores: None, role: None };
    for option in options {
        match option.split_once('=') {
            Some(("cores", count)) => {
                machine.cores = Some(count.parse().with_context(|| format!("`cores` is {count:?}"))?);
            }
            Some(("role", name)) => {
                let role = Role::ALL.into_iter().find(|role| role.to_string() == name);
                machine.role =
                    Some(role.with_context(|| format!("`role` is {name:?}; expected scheduler, shard or worker"))?);
            }
            _ => bail!("unknown option {option:?}; expected cores=N or role=ROLE"),
        }
    }
    Ok(machine)
}

/// Returns the lowest address of `host`, so that every machine chooses the same one.
fn resolve_host(host: &str) -> Result<SocketAddr> {
    let addresses = match host.contains(':') && host.parse::<IpAddr>().is_err() {
        true => host.to_socket_addrs(),
        false => (host, DEFAULT_PORT).to_socket_addrs(),
    };
    addresses?.min().context("the name has no address")
}
