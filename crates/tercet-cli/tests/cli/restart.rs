//! The command as a holder of a reference whose host restarts.

use std::process::{Child, Command, Stdio};
use std::time::Duration;
use std::{env, fs};

use serde_json::json;
use tercet::{CallInfo, Interceptor, Node, NodeKey, Uri};

use crate::address::allocate_address;
use crate::fixture::{Fixture, Output};

const ROLE_VARIABLE: &str = "TERCET_TEST_HOST_ROLE";

#[tercet::interface]
trait Doubler {
    async fn double(&self, value: u64) -> u64 {
        2 * value
    }
}

impl Doubler for () {}

/// Ends the predecessor at the start of its first call.
struct Exit {
    is_enabled: bool,
}

impl Interceptor for Exit {
    fn before_handler(&self, call: &mut CallInfo) -> Result<(), String> {
        if self.is_enabled {
            std::process::exit(i32::from(call.method() != "$describe"));
        }
        Ok(())
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "the host process of another test"]
async fn run_host() -> anyhow::Result<()> {
    let Ok(role) = env::var(ROLE_VARIABLE) else { return Ok(()) };
    let address = Uri::load("doubler.uri").map_or(Ok(allocate_address()), |uri| uri.addresses()[0].to_string().parse());
    let builder = Node::builder().key(NodeKey::load_or_generate("doubler.key")?).listen(address?);
    let builder = builder.interceptor(Exit { is_enabled: role == "predecessor" }).state_directory("state");
    let node = builder.object_loader(async |node, _| anyhow::Ok(Some(DoublerRef::new(&node, ())))).start().await?;
    node.publish_administration("admin")?.save("doubler-admin.uri")?;
    if role == "planned" {
        // Lookups that have waited in the kernel arrive first.
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    if role != "successor" {
        node.publish("doubler", &node.load_persistent::<DoublerRef>(1.into()).await?)?.save("doubler.uri")?;
    }
    tokio::select! {
        report = node.shutdown_for_successor(Duration::ZERO) => std::process::exit((!report.is_handed_over).into()),
        result = tokio::task::spawn_blocking(|| std::io::read_to_string(std::io::stdin())) => Ok(result?.map(drop)?),
    }
}

fn start_host(fixture: &Fixture, role: &str) -> Child {
    let mut command = Command::new(env::current_exe().unwrap());
    command.args(["--exact", "restart::run_host", "--ignored"]).env(ROLE_VARIABLE, role);
    command.current_dir(fixture.get_path("")).stdin(Stdio::piped()).stdout(Stdio::null()).spawn().unwrap()
}

#[test]
fn no_call_fails_during_takeovers() {
    let fixture = Fixture::start_in(crate::memory_directory::create_memory_directory("host"));
    let mut host = start_host(&fixture, "planned");
    crate::fixture::wait_until(|| fs::exists(fixture.get_path("doubler.uri")).unwrap());
    for _ in 0..2 {
        let mut predecessor = std::mem::replace(&mut host, start_host(&fixture, "planned"));
        loop {
            let status = predecessor.try_wait().unwrap();
            let output = fixture.run_command(&["call", "@doubler.uri", "double", r#"{"value": 21}"#]);
            assert_eq!(output.expect_json(), json!(42));
            if let Some(status) = status {
                break assert!(status.success());
            }
        }
    }
    host.wait().unwrap();
}

#[test]
fn call_continues_at_the_successor_of_its_host() {
    let fixture = Fixture::start();
    let mut predecessor = start_host(&fixture, "predecessor");
    let _input = predecessor.stdin.take();
    crate::fixture::wait_until(|| fs::exists(fixture.get_path("doubler.uri")).unwrap());
    let call = fixture.spawn_command(&["call", "@doubler.uri", "double", r#"{"value": 21}"#]);
    assert!(predecessor.wait().unwrap().success());

    let mut successor = start_host(&fixture, "successor");
    assert_eq!(Output::wait_for(call).expect_json(), json!(42));
    let text = fixture.run_command(&["top", "@doubler-admin.uri", "--count", "1"]).expect_text();
    assert!(text.contains("Restarts: 0 references restoring; as a host: 1 restored, 0 refused\n"), "{text}");
    successor.wait().unwrap();
}
