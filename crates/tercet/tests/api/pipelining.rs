//! Calls on results that have not arrived.

use std::sync::Arc;

use anyhow::Result;
use tercet::{ReferenceError, RejectReason, Remote};

use crate::support::*;

const PIPELINE_FAILED: RejectReason = RejectReason::BrokenReference(ReferenceError::PipelineFailed);

test_matrix!(
    chain_of_dependent_calls_keeps_order,
    result_on_third_node_is_called_directly,
    pipelined_reference_can_be_passed_on,
    calls_behind_none_are_not_executed,
    calls_never_reach_a_reference_inside_err,
);

async fn chain_of_dependent_calls_keeps_order() -> Result<()> {
    let (_client, host) = start_pair().await;
    let parent = (0..4).fold(host.service, |service, _| service.create_child().pipeline());
    let call = parent.create_child();
    let pipelined = call.pipeline();
    pipelined.append(1).detach()?;
    let returned = call.await?;
    returned.append(2).detach()?;
    assert_eq!(pipelined.read_log().await?, [1, 2]);
    assert_eq!(pipelined.object_id(), returned.object_id());
    drop(pipelined);
    assert_eq!(returned.append(3).await?, 3);
    Ok(())
}

async fn result_on_third_node_is_called_directly() -> Result<()> {
    let (client, host, directory) = start_triple().await;
    directory.service.store_reference(host.service).detach()?;
    let pipelined = directory.service.take_reference().pipeline();
    pipelined.append(1).detach()?;
    assert_eq!(pipelined.inspect_context().await?.0, client.id());
    assert_eq!(host.server.read_log().await, [1]);
    Ok(())
}

async fn pipelined_reference_can_be_passed_on() -> Result<()> {
    let (_giver, host, recipient) = start_triple().await;
    let child = host.service.create_child().pipeline();
    child.append(1).detach()?;
    assert_eq!(recipient.service.append_to(child, 2).await?, Ok(2));
    Ok(())
}

async fn calls_behind_none_are_not_executed() -> Result<()> {
    let (_client, host) = start_pair().await;
    let call = host.service.take_reference();
    assert_eq!(expect_not_executed(call.pipeline().append(1).await), PIPELINE_FAILED);
    assert!(call.await?.is_none());
    Ok(())
}

#[tercet::interface]
trait Redirector {
    async fn open(&self) -> Result<ServiceRef, ServiceRef>;
}

impl Redirector for ServiceRef {
    async fn open(&self) -> Result<ServiceRef, ServiceRef> {
        Err(self.clone())
    }
}

async fn calls_never_reach_a_reference_inside_err() -> Result<()> {
    let server = Arc::new(Server::default());
    let (_host, redirector) = host_remotely(|node| RedirectorRef::new(node, ServiceRef::new(node, server))).await;
    let call = redirector.open();
    assert_eq!(expect_not_executed(call.pipeline().append(1).await), PIPELINE_FAILED);
    assert_eq!(call.await?.unwrap_err().append(2).await?, 1);
    Ok(())
}
