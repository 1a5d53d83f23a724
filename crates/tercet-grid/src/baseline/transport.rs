//! What differs between the baselines.

use anyhow::Result;

use super::{
    message::{Answer, Call},
    server::Server,
};
use crate::{harness::driver::Driver, plan::NodeIndex};

/// Carries the calls of one process.
pub trait Transport: Sized + Send + Sync + 'static {
    /// Whether tokens are signed, and a scheduler's calls on an object end before it is given away. The application
    /// then has the access control and the order of a Tercet gift.
    const IS_DEPLOYABLE: bool;

    async fn create(driver: &'static Driver) -> Result<Self>;

    /// Listens, and passes calls to `server` in the background.
    fn serve(&'static self, server: &'static Server) -> Result<()>;

    /// Closes the pooled connection to `peer` once its calls have ended.
    fn close_connection(&self, _peer: NodeIndex) {}

    /// Makes `call`, and transfers and verifies its artifact.
    fn call(&'static self, peer: NodeIndex, call: Call) -> impl Future<Output = Result<Answer>> + Send;
}
