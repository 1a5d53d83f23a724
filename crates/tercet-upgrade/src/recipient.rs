//! What a recipient does with a gift.

use std::io;
use std::time::Duration;

use anyhow::{Result, anyhow, ensure};
use bytes::Bytes;
use futures_util::{TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tercet::CallError::{NotExecuted, OutcomeUnknown};
use tercet::{ByteStream, Node, ReferenceError, RejectReason, Remote};
use tokio::io::AsyncReadExt;

use crate::log::{LogRef, LogServer, generate_bytes};
use crate::peer::PeerRef;

/// Empty, one datagram, several datagrams, an inline payload, a short transfer and a long one.
const LENGTHS: [usize; 6] = [0, 500, 16_000, 60_000, 300_000, 12_000_000];

#[derive(Serialize, Deserialize)]
#[allow(missing_docs, reason = "each is a few lines of `Action::perform`")]
pub enum Action {
    /// Appends its value, which must also be the number of earlier entries.
    Append(u64),
    /// Appends `entry` without waiting, and passes the gift to `next`, which appends the following one.
    PassOn {
        entry: u64,
        next: PeerRef,
    },
    AppendUntilRevoked,
    ReadRestricted,
    Echo,
    Stream,
    Cancel,
    CallBack,
}

impl Action {
    pub(crate) async fn perform(&self, node: &Node, log: &LogRef) -> Result<()> {
        match self {
            &Self::Append(entry) => append_entry(log, entry).await,
            Self::PassOn { entry, next } => {
                log.append(*entry, Bytes::new()).detach()?;
                next.receive(Self::Append(entry + 1), vec![log.clone()]).await?.map_err(|error| anyhow!(error))
            }
            Self::AppendUntilRevoked => append_until_revoked(log).await,
            Self::ReadRestricted => read_restricted_log(log).await,
            Self::Echo => echo_payloads(log).await,
            Self::Stream => transfer_streams(log).await,
            Self::Cancel => cancel_calls(log).await,
            Self::CallBack => {
                let callback = LogRef::new(node, LogServer::new(Default::default()));
                callback.append(0, Bytes::new()).detach()?;
                let entries = log.append_to(callback, 1).await?;
                ensure!(entries == Ok(vec![0, 1]), "the callback has {entries:?}");
                Ok(())
            }
        }
    }
}

/// Fails unless the log then has the entries from 0 to `entry`, each once and in order.
pub async fn append_entry(log: &LogRef, entry: u64) -> Result<()> {
    let (append, read) = (log.append(entry, Bytes::new()), log.read());
    let (index, entries) = (append.await?, read.await?);
    ensure!(index as u64 == entry && entries.iter().copied().eq(0..=entry), "wrong answer: {entry} in {entries:?}");
    Ok(())
}

async fn append_until_revoked(log: &LogRef) -> Result<()> {
    append_entry(log, 0).await?;
    // The giver revokes once it sees this entry, so no call may follow it.
    log.append(1, Bytes::new()).await?;
    let error = log.closed().await;
    ensure!(error == ReferenceError::Revoked, "the gift ended with {error:?}");
    let outcome = log.append(2, Bytes::new()).await;
    ensure!(matches!(outcome, Err(NotExecuted(_))), "wrong answer: a revoked gift returned {outcome:?}");
    Ok(())
}

async fn read_restricted_log(log: &LogRef) -> Result<()> {
    let outcome = log.append(0, Bytes::new()).await;
    ensure!(matches!(outcome, Err(NotExecuted(RejectReason::NotGranted { .. }))), "append returned {outcome:?}");
    ensure!(log.read().await?.is_empty(), "wrong answer: a call outside the grant has run");
    let error = log.closed().await;
    ensure!(error == ReferenceError::GiftExpired, "the gift ended with {error:?}");
    Ok(())
}

async fn echo_payloads(log: &LogRef) -> Result<()> {
    for length in LENGTHS {
        let bytes = generate_bytes(length);
        ensure!(log.echo(bytes.clone()).await? == bytes, "wrong answer: the echo of {length} bytes differs");
    }
    Ok(())
}

async fn transfer_streams(log: &LogRef) -> Result<()> {
    let transfer = async |length| {
        let mut bytes = Vec::new();
        log.download(length).await?.read_to_end(&mut bytes).await?;
        ensure!(bytes == generate_bytes(length), "wrong answer: the download of {length} bytes differs");
        let unknown_length = ByteStream::from_reader(io::Cursor::new(bytes.clone()));
        for stream in [bytes.into(), unknown_length] {
            let is_equal = log.upload(length, stream).await?.map_err(|error| anyhow!(error))?;
            ensure!(is_equal, "wrong answer: the upload of {length} bytes differs");
        }
        Ok(())
    };
    futures_util::future::try_join_all(LENGTHS.into_iter().chain([12_000_001, 12_000_002]).map(transfer)).await?;
    let chunks = [Ok(generate_bytes(300_000)), Err(io::Error::other("the source failed"))];
    let outcome = log.upload(300_000, ByteStream::from_stream(stream::iter(chunks))).await;
    ensure!(!matches!(outcome, Ok(Ok(_))), "wrong answer: a failed upload looked complete");
    (0..300).try_for_each(|entry| log.append(entry, Bytes::new()).detach())?;
    let entries: Vec<_> = log.tail().await?.try_collect().await?;
    ensure!(entries.iter().copied().eq(0..300), "wrong answer: the message stream has {entries:?}");
    Ok(())
}

/// A handler ends at its timeout and at a cancellation, and a call that expires behind it never runs.
async fn cancel_calls(log: &LogRef) -> Result<()> {
    log.ready().await?;
    let running = log.with_timeout(Duration::from_secs(3)).append_when_cancelled(0);
    let expiring = log.with_timeout(Duration::from_millis(100)).append(99, Bytes::new());
    ensure!(expiring.await.is_err(), "a call passed a running one");
    let outcome = running.await;
    ensure!(!matches!(outcome, Err(NotExecuted(_))), "a running call returned {outcome:?}");
    append_entry(log, 1).await?;

    let mut running = log.append_when_cancelled(2);
    ensure!(tokio::time::timeout(Duration::from_secs(1), &mut running).await.is_err(), "the handler has ended");
    running.cancel();
    match running.await {
        Err(OutcomeUnknown(_)) => append_entry(log, 3).await,
        outcome => Err(anyhow!("a cancelled call returned {outcome:?}")),
    }
}
