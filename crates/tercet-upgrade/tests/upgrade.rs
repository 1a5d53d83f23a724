//! Runs processes of two releases. `scripts/check-upgrade` builds the previous one, and names it in `PREVIOUS_NODE`.

#[path = "../../tercet/tests/support/address.rs"]
mod address;
#[path = "../../tercet/tests/support/memory_directory.rs"]
mod memory_directory;

use std::process::Stdio;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use futures_util::future::{join_all, try_join_all};
use tercet::{
    AdministrationRef, CallError, Config, Node, NodeId, NodeKey, Reference, ReferenceError, Remote, TimingPhase,
    TimingTotals, Uri, Value,
};
use tercet_upgrade::{Action, LogRef, LogServer, PeerRef, PeerServer, Scenario};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::{Child, Command};

#[derive(Clone, Copy, Debug, PartialEq)]
enum Release {
    Previous,
    Current,
}

struct Process {
    index: u8,
    uri: Uri,
    administration_uri: Uri,
    child: Child,
}

impl Process {
    async fn start(release: Release, index: u8, address: &str) -> Result<Self> {
        let program = match release {
            Release::Previous => std::env::var("PREVIOUS_NODE").context("PREVIOUS_NODE is not set")?,
            Release::Current => env!("CARGO_BIN_EXE_tercet-upgrade").into(),
        };
        let mut command = Command::new(program);
        command.args([&index.to_string(), address]).stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut child = command.kill_on_drop(true).spawn()?;
        let mut lines = BufReader::new(child.stdout.take().context("the node has no output")?).lines();
        let version = lines.next_line().await?.context("the node printed no version")?;
        ensure!((version == env!("CARGO_PKG_VERSION")) == (release == Release::Current), "{release:?} is {version}");
        let mut read_uri = async || anyhow::Ok(lines.next_line().await?.context("the node printed no URI")?.parse()?);
        Ok(Self { index, uri: read_uri().await?, administration_uri: read_uri().await?, child })
    }

    async fn start_triple(releases: [Release; 3]) -> Result<[Self; 3]> {
        let start = async |index: u8| {
            Self::start(releases[usize::from(index) - 1], index, &address::allocate_address().to_string()).await
        };
        Ok([start(1).await?, start(2).await?, start(3).await?])
    }

    /// Starts `release` with the same key and address, after a shutdown or a kill.
    async fn replace(&mut self, release: Release, is_killed: bool) -> Result<()> {
        if is_killed {
            self.child.kill().await?;
        } else {
            // This closes the node's input.
            ensure!(self.child.wait().await?.success(), "node {} failed to shut down", self.index);
        }
        *self = Self::start(release, self.index, &self.uri.addresses()[0].to_string()).await?;
        Ok(())
    }
}

/// Runs `scenarios` at once, on the URIs of a giver, a recipient and a host.
async fn run_scenarios(node: &Node, uris: &[Uri; 3], scenarios: &[Scenario]) -> Result<()> {
    let giver: PeerRef = node.connect(&uris[0]).await?;
    let calls = scenarios.iter().map(|&scenario| giver.give(scenario, uris[1].expose(), uris[2].expose()));
    let errors: Vec<_> = join_all(calls).await.into_iter().filter(|outcome| *outcome != Ok(Ok(()))).collect();
    if errors.is_empty() { Ok(()) } else { Err(anyhow!("{errors:#?}")) }
}

/// Waits until the host has released every log, and the recipient has no session but this node's.
async fn wait_until_released(node: &Node, uris: &[Uri; 3]) -> Result<()> {
    let (recipient, host): (PeerRef, PeerRef) = (node.connect(&uris[1]).await?, node.connect(&uris[2]).await?);
    // A lazy gift can hold its object until its certificate expires.
    let deadline = Instant::now() + 2 * Config::default().certificate_ttl;
    loop {
        let (log_count, (session_count, _)) = (host.count_logs().await?, recipient.count_sessions().await?);
        if log_count == 0 && session_count == 1 {
            return Ok(());
        }
        ensure!(Instant::now() < deadline, "{log_count} logs and {session_count} sessions remain");
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}

fn get_uris(processes: &[Process; 3]) -> [Uri; 3] {
    processes.each_ref().map(|process| process.uri.clone())
}

async fn run_combination(combination: u8) -> Result<()> {
    let releases = [1, 2, 4].map(|bit| if combination & bit == 0 { Release::Previous } else { Release::Current });
    let processes = Process::start_triple(releases).await?;
    let (node, uris) = (Node::builder().start().await?, get_uris(&processes));
    for sessions in ["new", "resumed"] {
        let context = format!("giver, recipient and host are {releases:?}, with {sessions} sessions");
        run_scenarios(&node, &uris, &Scenario::ALL).await.context(context.clone())?;
        wait_until_released(&node, &uris).await.context(context)?;
    }
    let (_, resumed_count) = node.connect::<PeerRef>(&uris[1]).await?.count_sessions().await?;
    ensure!(resumed_count > 0, "the recipient resumed no session with {releases:?}");
    Ok(())
}

#[tokio::test]
#[ignore = "needs the previous release; run scripts/check-upgrade"]
async fn run_every_scenario_with_either_release_in_each_role() -> Result<()> {
    for combinations in [0..4, 4..8] {
        try_join_all(combinations.map(run_combination)).await?;
    }
    Ok(())
}

/// Peers keep the tickets of each predecessor, which name features that its successor may lack.
async fn upgrade_and_roll_back(is_killed: bool) -> Result<()> {
    let mut processes = Process::start_triple([Release::Previous; 3]).await?;
    let uris = get_uris(&processes);
    for release in [Release::Current, Release::Previous] {
        for index in [2, 0, 1] {
            let node = Node::builder().start().await?;
            let load = async {
                loop {
                    // A restart may fail a scenario, but never give it a wrong answer.
                    let scenarios = [Scenario::Order, Scenario::Promise, Scenario::OnwardGift, Scenario::Wide];
                    if let Err(error) = run_scenarios(&node, &uris, &scenarios).await {
                        ensure!(!format!("{error:#}").contains("wrong answer"), "{error:#}");
                    }
                }
            };
            let replace = async {
                tokio::time::sleep(Duration::from_millis(300)).await;
                processes[index].replace(release, is_killed).await
            };
            tokio::select! { result = load => result?, result = replace => result? }
            let context = format!("after node {index} became {release:?}");
            // A session with the predecessor breaks at its next use.
            _ = run_scenarios(&node, &uris, &[Scenario::Order]).await;
            run_scenarios(&Node::builder().start().await?, &uris, &Scenario::ALL).await.context(context)?;
        }
    }
    Ok(())
}

#[tokio::test]
#[ignore = "needs the previous release; run scripts/check-upgrade"]
async fn upgrade_and_roll_back_each_node_after_a_shutdown() -> Result<()> {
    upgrade_and_roll_back(false).await
}

#[tokio::test]
#[ignore = "needs the previous release; run scripts/check-upgrade"]
async fn upgrade_and_roll_back_each_node_after_a_kill() -> Result<()> {
    upgrade_and_roll_back(true).await
}

/// That holder has no tokens, so its references break. Its certificates, and its gifts after the restart, work.
#[tokio::test]
#[ignore = "needs the previous release; run scripts/check-upgrade"]
async fn take_over_a_host_whose_holder_has_the_previous_release() -> Result<()> {
    let (directory, entries) = (memory_directory::create_memory_directory("state"), Arc::<Mutex<Vec<u64>>>::default());
    let stored_entries = entries.clone();
    let builder = Node::builder().key(NodeKey::generate()).listen("127.0.0.1:0".parse()?);
    let builder = builder.state_directory(directory.path()).object_loader(move |node, _| {
        let log = LogServer::with_entries(stored_entries.clone(), Arc::default());
        std::future::ready(anyhow::Ok(Some(LogRef::new(&node, log))))
    });
    let (mut host, giver) = (builder.clone().start().await?, Node::builder().start().await?);
    let log: LogRef = giver.connect(&host.publish("log", &host.load_persistent::<LogRef>(1.into()).await?)?).await?;
    let process = Process::start(Release::Previous, 1, "127.0.0.1:0").await?;
    let holder: PeerRef = giver.connect(&process.uri).await?;
    let (relay, holding) = (holder.create_log().await?, holder.receive(Action::AppendUntilRevoked, vec![log.clone()]));
    while log.read().await?.len() < 2 {}

    let (mut confirmed, mut next_entry) = (vec![0, 1], 2);
    for _ in 0..2 {
        let certificate = log.issue_certificate(process.uri.node_id()).await?;
        let mut restart = tokio::spawn({
            let builder = builder.clone();
            async move { tokio::join!(host.shutdown_for_successor(Duration::ZERO), builder.start()) }
        });
        while !restart.is_finished() {
            confirmed.extend(relay.append_to(log.clone(), next_entry).await?.is_ok().then_some(next_entry));
            next_entry += 1;
        }
        let (report, successor) = (&mut restart).await?;
        ensure!(report.is_handed_over && report.interrupted.incoming_call_count == 0, "{report:?}");
        host = successor?;
        holder.redeem(certificate).await?.read().await?;
        relay.append_to(log.clone(), next_entry).await?.map_err(|error| anyhow!(error))?;
        next_entry += 1;
    }
    let error = holding.await?.expect_err("the reference was neither revoked nor restored");
    ensure!(error.contains("the gift ended with"), "{error}");
    let entries = entries.lock().unwrap();
    ensure!(entries.is_sorted_by(|left, right| left < right), "a call ran twice or out of order: {entries:?}");
    ensure!(confirmed.iter().all(|entry| entries.contains(entry)), "{confirmed:?} is not within {entries:?}");
    Ok(())
}

/// These are the calls of `tercet top`.
#[tokio::test]
#[ignore = "needs the previous release; run scripts/check-upgrade"]
async fn monitor_a_node_of_the_previous_release() -> Result<()> {
    let (process, node) = (Process::start(Release::Previous, 1, "127.0.0.1:0").await?, Node::builder().start().await?);
    let administration: AdministrationRef = node.connect(&process.administration_uri).await?;
    let (statistics, timings) = administration.statistics().timed().await;
    assert_eq!(statistics?.counters.timings, TimingTotals::default());
    assert!(!timings.get(TimingPhase::Unknown).is_zero() && timings.get(TimingPhase::Network).is_zero(), "{timings}");
    assert_eq!(administration.peers().await?[0].node_id, node.id());
    assert_eq!((node.peers()[0].release.as_str(), node.peers()[0].features.len()), ("0.3.0", 0));
    Ok(())
}

#[tokio::test]
#[ignore = "needs the previous release; run scripts/check-upgrade"]
async fn no_release_ignores_an_argument_that_must_be_understood() -> Result<()> {
    for (release, expected) in [(Release::Previous, "runs Tercet 0.3.0"), (Release::Current, "no parameter")] {
        let process = Process::start(release, 1, "127.77.200.1:0").await?;
        let peer: Reference = Node::builder().start().await?.connect(&process.uri).await?;
        let arguments = || Value::from_fields([("since", Value::from(8))]);
        let outcome = peer.with_must_understand(["since"]).call_dynamic("count_logs", arguments()).await;
        let is_refused =
            matches!(&outcome, Err(CallError::NotExecuted(reason)) if reason.to_string().contains(expected));
        ensure!(is_refused, "{release:?} answered {outcome:?}");
        ensure!(peer.call_dynamic("count_logs", arguments()).await? == Value::from(0), "{release:?} has logs");
    }
    Ok(())
}

/// The host trusts only `givers`, and has the classes `interactive` and `batch`.
async fn start_class_host(givers: Vec<NodeId>) -> Result<(Node, PeerRef)> {
    let builder = Node::builder().config(Config::from_toml("traffic_classes = { interactive = 8, batch = 1 }")?);
    let builder =
        builder.introduction_filter(move |own| givers.iter().any(|&id| own.peer == id || own.giver == Some(id)));
    let host = builder.listen(([127, 0, 0, 1], 0).into()).start().await?;
    let peer = PeerRef::new(&host, PeerServer::default());
    Ok((host, peer))
}

fn list_used_classes(host: &Node) -> Vec<String> {
    host.statistics().classes.iter().filter(|(_, own)| own.calls_handled > 0).map(|(name, _)| name.clone()).collect()
}

#[tokio::test]
#[ignore = "needs the previous release; run scripts/check-upgrade"]
async fn giver_of_the_previous_release_introduces_its_recipients_in_its_own_class() -> Result<()> {
    let [giver, recipient, _] = Process::start_triple([Release::Previous; 3]).await?;
    let (host, peer) = start_class_host(vec![giver.uri.node_id()]).await?;
    let uri = host.publish("peer", &peer.select_class("batch").allow_classes(["interactive"]))?;
    run_scenarios(&Node::builder().start().await?, &[giver.uri.clone(), recipient.uri.clone(), uri], &Scenario::ALL)
        .await?;
    assert_eq!(list_used_classes(&host), ["batch"]);
    Ok(())
}

#[tokio::test]
#[ignore = "needs the previous release; run scripts/check-upgrade"]
async fn recipient_of_the_previous_release_passes_its_class_on_only_as_a_trusted_giver() -> Result<()> {
    let (processes, node) = (Process::start_triple([Release::Previous; 3]).await?, Node::builder().start().await?);
    let peers = try_join_all(processes.iter().map(|process| node.connect::<PeerRef>(&process.uri))).await?;
    for is_trusted in [false, true] {
        let givers = std::iter::once(node.id()).chain(is_trusted.then(|| processes[0].uri.node_id()));
        let (host, _) = start_class_host(givers.collect()).await?;
        let uri = host
            .publish("log", &LogRef::new(&host, LogServer::new(Default::default())).allow_classes(["interactive"]))?;
        let log = node.connect::<LogRef>(&uri).await?.select_class("interactive");
        let outcome = peers[0].receive(Action::PassOn { entry: 0, next: peers[1].clone() }, vec![log]).await?;
        assert_eq!(
            (outcome.is_ok(), host.statistics().counters.peers_refused == 0),
            (is_trusted, is_trusted),
            "{outcome:?}"
        );
        ensure!(!is_trusted || list_used_classes(&host) == ["interactive"], "{:?}", list_used_classes(&host));
    }

    let promise = peers[2].create_log().pipeline();
    let error = peers[0].receive(Action::Append(0), vec![promise.select_class("batch")]).await?.unwrap_err();
    ensure!(error.contains("call was not executed"), "{error}");
    let result = promise.select_class("batch").issue_certificate(node.id()).await;
    assert_eq!(result, Err(ReferenceError::ClassesUnsupported("batch".into())));
    Ok(())
}
