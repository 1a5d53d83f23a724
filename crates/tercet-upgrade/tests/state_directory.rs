//! Passes one state directory between this release and 0.4.0, whose host `scripts/check-upgrade` names in `PREVIOUS_HOST`.

#[path = "../../tercet/tests/support/address.rs"]
mod address;
#[path = "../../tercet/tests/support/memory_directory.rs"]
mod memory_directory;

use std::net::SocketAddr;
use std::path::Path;
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tercet::{AdministrationRef, CallError, Grant, Node, ReferenceError, RejectReason, Remote, SessionError, Uri};
use tercet_upgrade::LogRef;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::{Child, Command};

struct Host {
    uri: Uri,
    administration_uri: Uri,
    child: Child,
}

impl Host {
    async fn start(is_current: bool, directory: &Path, address: SocketAddr) -> Result<Self> {
        let program = match is_current {
            true => env!("CARGO_BIN_EXE_persistent-host").into(),
            false => std::env::var("PREVIOUS_HOST").context("PREVIOUS_HOST is not set")?,
        };
        let mut command = Command::new(program);
        let mut child =
            command.arg(directory).arg(address.to_string()).stdout(Stdio::piped()).kill_on_drop(true).spawn()?;
        let mut lines = BufReader::new(child.stdout.take().context("the host has no output")?).lines();
        let mut read_uri = async || anyhow::Ok(lines.next_line().await?.context("the host printed no URI")?.parse()?);
        Ok(Self { uri: read_uri().await?, administration_uri: read_uri().await?, child })
    }

    async fn connect_holder(&self) -> Result<(Node, LogRef)> {
        let node = Node::builder().start().await?;
        let log: LogRef = node.connect(&self.uri).await?;
        log.read().await?;
        Ok((node, log))
    }
}

/// A first call can be transmitted to a killed process.
async fn read_after_restart(log: &LogRef) -> Result<Vec<u64>, CallError> {
    match log.read().await {
        Err(CallError::OutcomeUnknown(_)) => log.read().await,
        result => result,
    }
}

#[tokio::test]
#[ignore = "needs the previous release; run scripts/check-upgrade"]
async fn upgrades_and_rollbacks_keep_references_and_revokers() -> Result<()> {
    for is_killed in [false, true] {
        let (directory, address) = (memory_directory::create_memory_directory("state"), address::allocate_address());
        let mut host = Host::start(false, directory.path(), address).await?;
        let (_giver, log) = host.connect_holder().await?;
        for is_current in [true, false, true, true, false, false, true] {
            let (recipient, (revocable, revoker)) = (Node::builder().start().await?, log.revocable());
            let gift: LogRef = recipient.redeem(revocable.issue_certificate(recipient.id()).await?);
            gift.read().await?;
            let certificate = log.issue_certificate(recipient.id()).await?;
            if is_killed {
                host.child.kill().await?;
            }
            let _predecessor = std::mem::replace(&mut host, Host::start(is_current, directory.path(), address).await?);
            read_after_restart(&log)
                .await
                .with_context(|| format!("is_current = {is_current}, is_killed = {is_killed}"))?;
            read_after_restart(&gift).await?;
            let result = recipient.redeem::<LogRef>(certificate).ready().await;
            ensure!(result.is_err() == is_killed, "the unredeemed gift gave {result:?}, with is_killed = {is_killed}");
            revoker.revoke().await?;
            ensure!(gift.read().await.is_err(), "the revoked gift works");
        }
    }
    Ok(())
}

#[tokio::test]
#[ignore = "needs the previous release; run scripts/check-upgrade"]
async fn each_release_reads_the_log_of_the_other() -> Result<()> {
    for is_writer_current in [false, true] {
        let (directory, address) = (memory_directory::create_memory_directory("state"), address::allocate_address());
        let mut host = Host::start(!is_writer_current, directory.path(), address).await?;
        let ((_holder, kept), (evicted_holder, evicted)) = (host.connect_holder().await?, host.connect_holder().await?);
        host.child.kill().await?;
        // The holders do not find this process, so they keep their tokens.
        let mut writer = Host::start(is_writer_current, directory.path(), address::allocate_address()).await?;
        let operator = Node::builder().start().await?;
        operator.connect::<AdministrationRef>(&writer.administration_uri).await?.evict(evicted_holder.id()).await?;
        writer.child.kill().await?;

        let _host = Host::start(!is_writer_current, directory.path(), address).await?;
        read_after_restart(&kept).await?;
        let reason = RejectReason::BrokenReference(ReferenceError::Session(SessionError::Evicted));
        assert_eq!(read_after_restart(&evicted).await, Err(CallError::NotExecuted(reason)));
    }
    Ok(())
}

#[tokio::test]
#[ignore = "needs the previous release; run scripts/check-upgrade"]
async fn neither_release_restores_a_gift_that_the_other_has_revoked() -> Result<()> {
    for (is_writer_current, is_killed) in [(false, false), (false, true), (true, false), (true, true)] {
        let (directory, address) = (memory_directory::create_memory_directory("state"), address::allocate_address());
        let mut writer = Host::start(is_writer_current, directory.path(), address).await?;
        let ((_giver, log), key) = (writer.connect_holder().await?, tercet::NodeKey::generate());
        let (revocable, revoker) = log.revocable();
        let certificate = revocable.issue_certificate(key.id()).await?;
        let ((pause_sender, pause), (resume_sender, resumption)) =
            (tokio::sync::oneshot::channel(), std::sync::mpsc::channel());
        let run_holder = async move {
            let gift: LogRef = Node::builder().key(key).start().await?.redeem(certificate);
            gift.read().await?;
            _ = pause_sender.send(());
            // This blocks the node's only thread, so it keeps its token.
            let () = resumption.recv()?;
            anyhow::Ok(read_after_restart(&gift).await)
        };
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let holder = tokio::task::spawn_blocking(move || runtime.block_on(run_holder));
        pause.await?;
        revoker.revoke().await?;
        if is_killed {
            writer.child.kill().await?;
        }
        let _host = Host::start(!is_writer_current, directory.path(), address).await?;
        read_after_restart(&log).await?;
        resume_sender.send(())?;
        assert_eq!(holder.await??, Err(CallError::NotExecuted(RejectReason::BrokenReference(ReferenceError::Revoked))));
    }
    Ok(())
}

/// Release 0.4.0 ignores the boot time in a token, and the `Expedite` frames of a holder with several waiting references.
#[tokio::test]
#[ignore = "needs the previous release; run scripts/check-upgrade"]
async fn upgrades_and_rollbacks_keep_the_lifetimes_of_gifts() -> Result<()> {
    for is_current in [false, true] {
        let (directory, address) = (memory_directory::create_memory_directory("state"), address::allocate_address());
        let predecessor = Host::start(!is_current, directory.path(), address).await?;
        let ((_giver, log), recipient) = (predecessor.connect_holder().await?, Node::builder().start().await?);
        let give_log = async |lifetime| {
            let certificate = log.restrict(Grant::new().lifetime(lifetime)).issue_certificate(recipient.id()).await?;
            anyhow::Ok(recipient.redeem::<LogRef>(certificate))
        };
        let mut gifts = Vec::new();
        for _ in 0..8 {
            gifts.push(give_log(Duration::from_hours(1)).await?);
            gifts[gifts.len() - 1].read().await?;
        }
        let short_gift = give_log(Duration::from_secs(2)).await?;
        // It can have expired already on a loaded machine.
        _ = short_gift.read().await;
        let expiry = tokio::time::sleep(Duration::from_secs(3));

        let _successor = Host::start(is_current, directory.path(), address).await?;
        for (gift, call) in Vec::from_iter(gifts.iter().map(|gift| (gift, gift.read()))) {
            // A holder that has missed the suspension transmits its call to the predecessor.
            let result = call.await;
            ensure!(matches!(result, Ok(_) | Err(CallError::OutcomeUnknown(_))), "{result:?}");
            gift.read().await.with_context(|| format!("is_current = {is_current}"))?;
        }
        expiry.await;
        ensure!(short_gift.read().await.is_err(), "the expired gift works, with is_current = {is_current}");
    }
    Ok(())
}
