//! Resolves the host names that the endpoint dials.

use std::sync::Arc;

use tercet_proto::SessionId;

use crate::shared::Shared;

pub(super) async fn resolve_host(shared: Arc<Shared>, session: SessionId, host: String, port: u16) {
    let permit = tokio::time::timeout(shared.settings.config.handoff_timeout, shared.resolver_permits.acquire());
    let Ok(_permit) = permit.await else { return };
    let result = tokio::net::lookup_host((host.as_str(), port)).await;
    let addresses = result.map(Iterator::collect).unwrap_or_else(|error| {
        tracing::debug!(?host, %error, "cannot resolve host name");
        Vec::new()
    });
    shared.update(|state| state.endpoint.handle_resolved(session, addresses));
}
