//! The scenarios, which a giver runs.

use std::time::Duration;

use anyhow::{Result, anyhow, ensure};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tercet::{Grant, Node, NodeId, Remote, Uri};

use crate::log::{LogRef, generate_bytes};
use crate::peer::PeerRef;
use crate::recipient::{Action, append_entry};

/// One use of the protocol by a giver, a recipient and a host.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each is a few lines of `Giver::run`")]
pub enum Scenario {
    Order,
    OrderBehindLargeCall,
    OrderBehindSlowCall,
    Promise,
    Lazy,
    OnwardGift,
    GiftToHost,
    Wide,
    ExplicitCertificate,
    Revocation,
    Restriction,
    Payloads,
    Streams,
    Cancellation,
    Callback,
}

impl Scenario {
    /// Every scenario.
    pub const ALL: [Self; 15] = [
        Self::Order,
        Self::OrderBehindLargeCall,
        Self::OrderBehindSlowCall,
        Self::Promise,
        Self::Lazy,
        Self::OnwardGift,
        Self::GiftToHost,
        Self::Wide,
        Self::ExplicitCertificate,
        Self::Revocation,
        Self::Restriction,
        Self::Payloads,
        Self::Streams,
        Self::Cancellation,
        Self::Callback,
    ];
}

pub struct Giver {
    recipient: PeerRef,
    recipient_id: NodeId,
    host: PeerRef,
    own_peer: PeerRef,
}

impl Giver {
    pub async fn connect(node: &Node, recipient_uri: &str, host_uri: &str) -> Result<Self> {
        let recipient_uri: Uri = recipient_uri.parse()?;
        Ok(Self {
            recipient: node.connect(&recipient_uri).await?,
            recipient_id: recipient_uri.node_id(),
            host: node.connect(&host_uri.parse()?).await?,
            own_peer: PeerRef::new(node, crate::PeerServer::default()),
        })
    }

    pub async fn run(&self, scenario: Scenario) -> Result<()> {
        let creation = self.host.create_log();
        let log = if matches!(scenario, Scenario::Promise) { creation.pipeline() } else { creation.await? };
        match scenario {
            Scenario::Order => self.give_behind_calls(&log, 100, 0).await,
            Scenario::OrderBehindLargeCall => self.give_behind_calls(&log, 3, 400_000).await,
            Scenario::OrderBehindSlowCall => {
                log.sleep(Duration::from_millis(300)).detach()?;
                self.give_behind_calls(&log, 3, 0).await
            }
            Scenario::Promise => self.give_behind_calls(&log, 3, 0).await,
            Scenario::Lazy => self.give_behind_calls(&log.lazy(), 3, 0).await,
            Scenario::OnwardGift => self.give_onward(&log, &self.own_peer).await,
            Scenario::GiftToHost => self.give_onward(&log, &self.host).await,
            Scenario::Wide => {
                let logs = futures_util::future::try_join_all((0..300).map(|_| self.host.create_log())).await?;
                logs.iter().try_for_each(|log| log.append(0, Bytes::new()).detach())?;
                self.give(Action::Append(1), logs).await
            }
            Scenario::ExplicitCertificate => self.redeem_twice(&log).await,
            Scenario::Revocation => self.revoke_gift(&log).await,
            Scenario::Restriction => {
                let grant = Grant::new().methods(["read"]).lifetime(Duration::from_secs(4));
                self.give(Action::ReadRestricted, vec![log.restrict(grant)]).await
            }
            Scenario::Payloads => self.give(Action::Echo, vec![log]).await,
            Scenario::Streams => self.give(Action::Stream, vec![log]).await,
            Scenario::Cancellation => self.give(Action::Cancel, vec![log]).await,
            Scenario::Callback => self.give(Action::CallBack, vec![log]).await,
        }
    }

    async fn give(&self, action: Action, logs: Vec<LogRef>) -> Result<()> {
        self.recipient.receive(action, logs).await?.map_err(|error| anyhow!(error))
    }

    async fn give_behind_calls(&self, log: &LogRef, call_count: u64, padding_bytes: usize) -> Result<()> {
        (0..call_count).try_for_each(|entry| log.append(entry, generate_bytes(padding_bytes)).detach())?;
        self.give(Action::Append(call_count), vec![log.clone()]).await?;
        append_entry(log, call_count + 1).await
    }

    async fn give_onward(&self, log: &LogRef, next: &PeerRef) -> Result<()> {
        log.append(0, Bytes::new()).detach()?;
        self.give(Action::PassOn { entry: 1, next: next.clone() }, vec![log.clone()]).await?;
        append_entry(log, 3).await
    }

    async fn redeem_twice(&self, log: &LogRef) -> Result<()> {
        let certificate = log.issue_certificate(self.recipient_id).await?;
        append_entry(&self.recipient.redeem(certificate.clone()).pipeline(), 0).await?;
        let outcome = self.recipient.redeem(certificate).await?.append(1, Bytes::new()).await;
        ensure!(outcome.is_err(), "wrong answer: a certificate has worked twice");
        append_entry(log, 1).await
    }

    async fn revoke_gift(&self, log: &LogRef) -> Result<()> {
        let (revocable, revoker) = log.revocable();
        let revoke = async {
            while log.read().await?.len() < 2 {
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
            Ok(revoker.revoke().await?)
        };
        tokio::try_join!(self.give(Action::AppendUntilRevoked, vec![revocable]), revoke)?;
        append_entry(log, 2).await
    }
}
