//! Nodes that a test can pause, kill and restart.

use std::sync::{Arc, mpsc};
use std::time::Duration;

use tercet::{Call, Config, Node, NodeKey, Remote, Uri};
use tokio::runtime::{Builder, Handle};
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};

use crate::network::{Conditions, Link, Network, Port};
use crate::store::{StoreRef, StoreState, TestStore};

/// A node on its own thread and runtime, which publishes one [`TestStore`].
pub struct Peer {
    pub node: Node,
    pub state: Arc<StoreState>,
    pub uri: Uri,
    pub network: Arc<Network>,
    key: NodeKey,
    port: Arc<Port>,
    runtime: Handle,
    /// The runtime runs until this is dropped.
    stop_sender: Option<oneshot::Sender<()>>,
}

impl Peer {
    /// Starts `COUNT` nodes with the default configuration on a new network.
    pub async fn start_group<const COUNT: usize>() -> [Self; COUNT] {
        Self::start_configured_group(Config::default()).await
    }

    pub async fn start_configured_group<const COUNT: usize>(config: Config) -> [Self; COUNT] {
        let (network, mut peers) = (Arc::<Network>::default(), Vec::new());
        for _ in 0..COUNT {
            peers.push(Self::start_node(&network, network.add_port().await, NodeKey::generate(), config.clone()).await);
        }
        peers.try_into().ok().unwrap()
    }

    /// Starts another node with this node's key, at a new address.
    pub async fn start_duplicate(&self) -> Self {
        Self::start_node(&self.network, self.network.add_port().await, self.key.clone(), self.node.config().clone())
            .await
    }

    /// Kills this node, and starts a new one with the same key and address.
    pub async fn restart_node(&mut self) -> Self {
        self.replace_node(self.key.clone()).await
    }

    /// Kills this node, and starts one with `key` at its address.
    pub async fn replace_node(&mut self, key: NodeKey) -> Self {
        self.kill_node().await;
        Self::start_node(&self.network, self.port.clone(), key, self.node.config().clone()).await
    }

    async fn start_node(network: &Arc<Network>, port: Arc<Port>, key: NodeKey, config: Config) -> Self {
        let runtime = Builder::new_current_thread().enable_all().build().unwrap();
        let (handle, (stop_sender, stop_receiver)) = (runtime.handle().clone(), oneshot::channel());
        std::thread::spawn(move || runtime.block_on(stop_receiver));

        let builder = Node::builder().key(key.clone()).config(config);
        let builder = builder.listen((port.public_address.ip(), 0).into()).advertise(port.public_address.into());
        let node = handle.spawn(builder.start()).await.unwrap().unwrap();
        *port.private_address.lock() = node.local_address();
        let (uri, state) = publish_store(&node);
        Self { node, state, uri, network: network.clone(), key, port, runtime: handle, stop_sender: Some(stop_sender) }
    }

    /// Drops the node's runtime, so that it stops without a shutdown.
    pub async fn kill_node(&mut self) {
        *self.port.private_address.lock() = None;
        let task = self.runtime.spawn(std::future::pending::<()>());
        self.stop_sender = None;
        task.await.unwrap_err();
    }

    /// Blocks the node's thread until the returned value is dropped.
    pub async fn pause_node(&self) -> mpsc::Sender<()> {
        let ((resume_sender, resume_receiver), (paused_sender, paused_receiver)) =
            (mpsc::channel(), oneshot::channel());
        self.runtime.spawn(async move {
            paused_sender.send(()).unwrap();
            resume_receiver.recv().unwrap_err();
        });
        paused_receiver.await.unwrap();
        resume_sender
    }

    pub async fn connect_to(&self, host: &Self) -> StoreRef {
        self.node.connect(&host.uri).await.unwrap()
    }

    /// Issues a certificate for `reference` to this node, and starts to redeem it.
    pub async fn redeem_gift<R: Remote>(&self, reference: &R) -> R {
        self.node.redeem(reference.issue_certificate(self.node.id()).await.unwrap())
    }

    /// Redeems a gift of `store`, and waits until `host` has run `append(1)` from this node's first message. No answer
    /// of `host` arrives.
    pub async fn run_unanswered_first_call(&self, host: &Self, store: &StoreRef) -> Call<()> {
        host.set_conditions_to(self, Conditions::CUT);
        // The pause puts the call into the first message.
        let pause = self.pause_node().await;
        let call = self.redeem_gift(store).await.append(1);
        drop(pause);
        host.wait_for_entries(&[1]).await;
        call
    }

    /// Waits for a reference that was passed to this node's `save_reference`.
    pub async fn take_reference(&self) -> StoreRef {
        wait_until("a reference arrives", || !self.state.references.lock().is_empty()).await;
        self.state.references.lock().remove(0)
    }

    pub fn get_entries(&self) -> Vec<u32> {
        self.state.entries.lock().clone()
    }

    pub async fn wait_for_entries(&self, expected: &[u32]) {
        wait_until(&format!("the entries are {expected:?}"), || self.get_entries().len() >= expected.len()).await;
        assert_eq!(self.get_entries(), expected);
    }

    /// Asserts the entries after a call that must not run has had time to.
    pub async fn assert_final_entries(&self, expected: &[u32]) {
        sleep(Duration::from_millis(300)).await;
        self.wait_for_entries(expected).await;
    }

    pub fn get_link_to(&self, destination: &Self) -> Arc<Link> {
        self.network.get_link(self.port.public_address.ip(), destination.port.public_address.ip()).unwrap()
    }

    pub fn set_conditions_to(&self, destination: &Self, conditions: Conditions) {
        self.get_link_to(destination).set_conditions(conditions);
    }

    /// Sets the conditions of both directions.
    pub fn set_conditions_with(&self, other: &Self, conditions: Conditions) {
        self.set_conditions_to(other, conditions);
        other.set_conditions_to(self, conditions);
    }
}

pub fn publish_store(node: &Node) -> (Uri, Arc<StoreState>) {
    let state = Arc::<StoreState>::default();
    (node.publish("store", &StoreRef::new(node, TestStore(state.clone()))).unwrap(), state)
}

/// Awaits `future`, and panics if it hangs. The timeout is below the default call timeout and lease.
pub async fn wait_for<T>(description: &str, future: impl Future<Output = T>) -> T {
    timeout(Duration::from_secs(25), future).await.unwrap_or_else(|_| panic!("timed out waiting until {description}"))
}

pub async fn wait_until(description: &str, condition: impl Fn() -> bool) {
    let poll_condition = async {
        while !condition() {
            sleep(Duration::from_millis(2)).await;
        }
    };
    wait_for(description, poll_condition).await;
}
