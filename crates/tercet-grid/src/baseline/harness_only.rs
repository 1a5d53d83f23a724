//! Measures the harness's own cost: only assignments cross the network, and callers answer their own object calls.

use anyhow::Result;

use super::{
    message::{Answer, Call, check_artifact},
    plain::PlainSockets,
    server::{Objects, Server},
    transport::Transport,
};
use crate::{
    harness::{artifact::Verifier, driver::Driver},
    plan::NodeIndex,
};

pub struct HarnessOnly {
    sockets: PlainSockets,
    objects: Objects,
}

impl Transport for HarnessOnly {
    const IS_DEPLOYABLE: bool = false;

    async fn create(driver: &'static Driver) -> Result<Self> {
        Ok(Self { sockets: PlainSockets::create(driver).await?, objects: Objects::new(driver) })
    }

    fn serve(&'static self, server: &'static Server) -> Result<()> {
        self.sockets.serve(server)
    }

    async fn call(&'static self, peer: NodeIndex, call: Call) -> Result<Answer> {
        for artifact in call.list_artifacts().into_iter().flatten() {
            check_artifact(Verifier::new(artifact).read_stream(artifact.create_stream(0)).await)?;
        }
        match call {
            Call::Object(token, call) => Ok(self.objects.handle_call(token.object, call).await),
            call => self.sockets.call(peer, call).await,
        }
    }
}
