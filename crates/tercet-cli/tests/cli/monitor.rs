//! `tercet describe`, `ping` and `top`.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::fixture::Fixture;

fn parse_lines(text: &str) -> Vec<Value> {
    text.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

#[test]
fn describe_methods_and_escape_the_hosts_text() {
    let fixture = Fixture::start();
    let text = fixture.run_command(&["describe", "@service.uri"]).expect_text();
    assert!(
        text.contains("interface Service {\n    /// Returns the new total.\n    add(amount: u64) -> u64\n"),
        "{text}"
    );
    assert!(text.contains("Never returns.\\u001b[2J\n    #[concurrent]\n    block() -> ()"), "{text:?}");

    let interface = fixture.run_command(&["describe", "@service.uri", "--json"]).expect_json();
    assert_eq!(interface["methods"][0]["parameters"], json!([{ "name": "amount", "type_name": "u64" }]));
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
struct Job {
    job_id: JobId,
    inputs: BTreeMap<JobId, (String, Input)>,
    retry: Option<Box<Job>>,
    timeout: std::time::Duration,
}

#[derive(PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct JobId(u64);

#[derive(Serialize, Deserialize)]
enum Input {
    Empty,
    Inline(tercet::Bytes),
    Remote { host: tercet::NodeId, queue: QueueRef },
}

#[derive(Serialize, Deserialize)]
struct QueueFull;

#[tercet::interface]
trait Queue {
    async fn submit(&self, _jobs: Vec<Job>) -> Result<(), QueueFull> {
        Err(QueueFull)
    }
}

impl Queue for () {}

#[test]
fn describe_the_fields_of_types() {
    let fixture = Fixture::start();
    let uri = fixture.node.publish("queue", &QueueRef::new(&fixture.node, ())).unwrap();
    let expected = "\
interface Queue {
    submit(jobs: Vec<Job>) -> Result<(), QueueFull>
}

struct Duration { secs: u64, nanos: u32 }

enum Input {
    Empty,
    Inline(Bytes),
    Remote { host: NodeId, queue: QueueRef },
}

struct Job { jobId: JobId, inputs: BTreeMap<JobId, (String, Input)>, retry: Option<Box<Job>>, timeout: Duration }

struct JobId(u64)

struct QueueFull
";
    assert_eq!(fixture.run_command(&["describe", &uri.expose()]).expect_text(), expected);
}

#[test]
fn ping_the_requested_number_of_times() {
    let fixture = Fixture::start();
    let lines = parse_lines(&fixture.run_command(&["ping", "@service.uri", "-c3", "-i1ms", "--json"]).expect_text());
    assert_eq!(lines[0]["node_id"], fixture.node.id().to_string());
    assert_eq!(lines[1..].iter().map(|line| line["sequence"].clone()).collect::<Vec<_>>(), [1, 2, 3]);
}

#[test]
fn fail_to_ping_a_host_with_another_key() {
    let fixture = Fixture::start();
    let address = fixture.node.addresses()[0].to_string();
    fixture.run_command(&["keygen", "other.key"]).expect_text();
    let uri = fixture.run_command(&["uri", "--key", "other.key", "service", &address]).expect_text();
    fixture.run_command(&["ping", &uri, "--connect-timeout", "200ms"]).expect_failure(3, &address);
}

#[test]
fn list_peers_with_rates_from_the_second_sample() {
    let fixture = Fixture::start();
    let node_id = fixture.run_command(&["keygen", "client.key"]).expect_text();
    let command = ["top", "@admin.uri", "--key", "client.key", "-c2", "-i20ms", "--json"];
    let samples = parse_lines(&fixture.run_command(&command).expect_text());
    let [first, second] = [&samples[0]["peers"][0], &samples[1]["peers"][0]];
    assert_eq!((&first["node_id"], &first["hosted_reference_count"]), (&json!(node_id.trim()), &json!(1)));
    assert!(first["bytes_sent_per_s"].is_null() && second["bytes_sent_per_s"].as_u64() > Some(0), "{samples:?}");

    let text = fixture.run_command(&command[..4]).expect_text();
    assert!(text.contains("\nPEER ") && text.contains(&format!("\n{node_id:.8} ")), "{text}");
}

#[test]
fn explain_that_top_needs_the_administration_object() {
    Fixture::start().run_command(&["top", "@service.uri"]).expect_failure(2, "publish_administration");
}

#[test]
fn show_the_name_and_health_of_a_draining_node() {
    let fixture = Fixture::start();
    assert_eq!(fixture.run_command(&["health", "@admin.uri"]).expect_text(), "serving\n");
    fixture.runtime.block_on(fixture.node.drain());
    assert_eq!(
        fixture.run_command(&["health", "@admin.uri"]).expect_failure(1, "not serving").stdout,
        "shutting down\n"
    );
    let (_, closed_pipe) = std::io::pipe().unwrap();
    let mut command = fixture.create_command(&["health", "@admin.uri"]);
    assert_eq!(command.stdout(closed_pipe).output().unwrap().status.code(), Some(1));
    let text = fixture.run_command(&["top", "@admin.uri"]).expect_text();
    assert!(text.starts_with("Node:     shard-3 (shutting down)\n"), "{text}");
    assert_eq!(fixture.run_command(&["call", "@admin.uri", "health"]).expect_json(), "shutting_down");
    let output = fixture.run_command(&["ping", "@service.uri"]).expect_failure(3, "shutting down");
    assert_eq!(output.stderr.matches("shutting down").count(), 1, "{output:?}");
}

#[test]
fn explain_that_a_stopped_host_does_not_listen() {
    let fixture = Fixture::start();
    fixture.runtime.block_on(fixture.node.shutdown());
    let output = fixture.run_command(&["ping", "@service.uri"]).expect_failure(3, "nothing listens");
    assert!(output.stderr.contains(&fixture.node.addresses()[0].to_string()) && !output.stderr.contains("giver"));
}

struct RequireTenant;

impl tercet::Interceptor for RequireTenant {
    fn before_handler(&self, call: &mut tercet::CallInfo) -> Result<(), String> {
        if call.metadata().get("tenant") == Some("a=b") { Ok(()) } else { Err("no tenant".into()) }
    }
}

#[test]
fn reach_a_host_that_requires_a_key_and_metadata() {
    let (fixture, key) = (Fixture::start(), tercet::NodeKey::generate());
    key.save(fixture.get_path("client.key")).unwrap();
    let builder = tercet::Node::builder().listen("127.0.0.1:0".parse().unwrap()).interceptor(RequireTenant);
    let host = fixture.runtime.block_on(builder.peer_filter(move |peer| peer == key.id()).start()).unwrap();
    let uri = host.publish("queue", &QueueRef::new(&host, ())).unwrap().expose();
    let command = ["call", &uri, "submit", r#"{"jobs": []}"#, "--key=client.key", "--metadata=tenant=a=b"];
    fixture.run_command(&command[..4]).expect_failure(3, "pass --key");
    fixture.run_command(&command[..5]).expect_failure(3, "no tenant");
    assert!(fixture.run_command(&["ping", &uri, "--key=client.key"]).expect_text().contains("reply 1"));
    assert!(fixture.run_command(&command).expect_failure(1, "returned Err").stdout.contains(r#""Err": null"#));
}

#[test]
fn explain_a_misplaced_key() {
    let fixture = Fixture::start();
    fixture.run_command(&["ping", "@service.uri", "--key=host.key"]).expect_failure(2, "the host's own key");
    fixture.run_command(&["ping", "@host.key"]).expect_failure(2, "is a node key");
}
