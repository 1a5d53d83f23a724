//! A node that makes random calls and gifts and records them as JSON lines, and a router that injects faults.

mod attachments;
mod blobs;
mod calls;
mod node;
mod object;
mod process;
mod references;
#[cfg_attr(feature = "current", path = "current_release.rs")]
#[cfg_attr(not(feature = "current"), path = "previous_release.rs")]
mod release;
mod router;

fn main() {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    match arguments[0].as_str() {
        "router" => router::run_router(&arguments[1..]),
        _ => node::run_node(serde_json::from_str(&arguments[1]).unwrap()),
    }
}
