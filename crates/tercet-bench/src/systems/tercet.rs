//! Tercet through its public typed API. Each client is a node with its own key and socket, and redeems a certificate.

use std::{cell::RefCell, net::SocketAddr, time::Duration};

use anyhow::{Error, Result, ensure};
use bytes::Bytes;
use futures::{StreamExt, future::try_join_all};
use serde::{Deserialize, Serialize};
use tercet::{
    ByteStream, CallError, Certificate, Config, Context, FileOptions, Node, NodeBuilder, RejectReason, Remote,
    UnknownReason, Uri,
};

use super::{COMPUTE_TIMEOUT, Client, Host, Layout, Network, NotServed, Operation, SMALL_CALL_BYTES, System};
use crate::{files, handoff::read_clock_ns, pattern};

const MAX_REFERENCES_PER_REPLY: usize = 1000;

#[tercet::interface]
pub trait Bench {
    async fn echo(&self, data: Bytes) -> Bytes;
    async fn echo_tree(&self, tree: Tree) -> Tree;
    async fn compute(&self);
    /// Checks `data` and returns its length.
    #[concurrent]
    async fn upload(&self, data: ByteStream) -> Result<u64, String>;
    async fn download(&self, byte_count: u64) -> ByteStream;
    async fn download_buffer(&self, byte_count: u64) -> ByteStream;
    async fn create_object(&self, context: Context) -> BenchRef;
    async fn create_objects(&self, context: Context, count: usize) -> Vec<BenchRef>;
    /// Calls each of `targets`, and returns the time of the last result.
    async fn assign(&self, targets: Vec<BenchRef>) -> Result<u64, String>;
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Tree {
    id: u64,
    name: String,
    children: Vec<Tree>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct TercetTarget {
    /// One URI for each node of the host process.
    uris: Vec<String>,
    layout: Layout,
    lease_duration: Duration,
}

pub struct Ticket {
    node: Node,
    certificate: Certificate,
    /// Keeps the giver's session open, as a scheduler would.
    giver: (Node, BenchRef),
}

pub struct TercetClient {
    _node: Node,
    reference: BenchRef,
    _giver: (Node, BenchRef),
    held_references: RefCell<Vec<BenchRef>>,
}

pub async fn start_host(host: &Host) -> Result<TercetTarget> {
    let start_node = || start_service(host.network, host.config.clone());
    let uris = match host.layout {
        Layout::OneNode => vec![start_node().await?],
        Layout::Shards(count) => try_join_all((0..count).map(|_| start_node())).await?,
        Layout::Partitions(count) => try_join_all((0..count).map(|_| start_partition(host))).await?,
    };
    let uris = uris.iter().map(Uri::expose).collect();
    Ok(TercetTarget { uris, layout: host.layout, lease_duration: host.config.lease_duration })
}

async fn start_partition(host: &Host) -> Result<Uri> {
    publish_service(create_builder(host.network, host.config.clone())?.start_on_thread().await?)
}

/// Starts a node that serves until the runtime ends, and returns the URI of its `Bench` object.
async fn start_service(network: Network, config: Config) -> Result<Uri> {
    publish_service(create_builder(network, config)?.start().await?)
}

fn create_builder(network: Network, config: Config) -> Result<NodeBuilder> {
    let mut builder = Node::builder().config(config);
    let mut address = SocketAddr::from((network.bind_ip, 0));
    if network.advertised_ip != network.bind_ip {
        // The advertised address must name the port before the node binds it.
        address = std::net::TcpListener::bind(address)?.local_addr()?;
        builder = builder.advertise(network.translate_address(address).into());
    }
    Ok(builder.listen(address))
}

fn publish_service(node: Node) -> Result<Uri> {
    let uri = node.publish("bench", &BenchRef::new(&node, Service))?;
    std::mem::forget(node);
    Ok(uri)
}

/// Starts a new serving node and connects `node` to it.
pub async fn connect_to_new_service(node: &Node, network: Network) -> Result<BenchRef> {
    Ok(node.connect(&start_service(network, Config::default()).await?).await?)
}

pub async fn check_echo(reference: &BenchRef, call_id: u64, byte_count: usize) -> Result<()> {
    pattern::check_echo(call_id, byte_count, async |data| Ok(reference.echo(data).await?)).await
}

struct Service;

impl Bench for Service {
    async fn echo(&self, data: Bytes) -> Bytes {
        data
    }

    async fn echo_tree(&self, tree: Tree) -> Tree {
        tree
    }

    async fn compute(&self) {
        super::run_computation();
    }

    async fn upload(&self, data: ByteStream) -> Result<u64, String> {
        pattern::check_stream(data).await.map_err(|error| error.to_string())
    }

    async fn download(&self, byte_count: u64) -> ByteStream {
        generate_stream(byte_count)
    }

    async fn download_buffer(&self, byte_count: u64) -> ByteStream {
        pattern::get_chunk(0, byte_count).into()
    }

    async fn create_object(&self, context: Context) -> BenchRef {
        BenchRef::new(context.node(), Service)
    }

    async fn create_objects(&self, context: Context, count: usize) -> Vec<BenchRef> {
        (0..count).map(|_| BenchRef::new(context.node(), Service)).collect()
    }

    async fn assign(&self, targets: Vec<BenchRef>) -> Result<u64, String> {
        let calls: Vec<_> =
            targets.iter().zip(0..).map(|(target, id)| check_echo(target, id, SMALL_CALL_BYTES)).collect();
        try_join_all(calls).await.map_err(|error| error.to_string())?;
        Ok(read_clock_ns())
    }
}

impl TercetTarget {
    /// Joins the nodes of two hosts. Each generator then has one client node.
    pub fn merge(mut self, other: Self) -> Self {
        self.uris.extend(other.uris);
        Self { layout: Layout::Shards(self.uris.len()), ..self }
    }

    /// Issues `count` certificates to new nodes, for the host's nodes in turn from `first_index`.
    pub async fn issue_tickets(&self, first_index: usize, count: usize) -> Result<Vec<Ticket>> {
        let config = Config { lease_duration: self.lease_duration, ..Config::default() };
        let start_node = || Node::builder().config(config.clone()).start();
        let giver = start_node().await?;
        let mut references: Vec<BenchRef> = Vec::new();
        for uri in &self.uris {
            references.push(giver.connect(&uri.parse()?).await?);
        }
        let mut tickets: Vec<Ticket> = Vec::new();
        for reference in references.iter().cycle().skip(first_index).take(count) {
            let node = match tickets.first() {
                Some(ticket) if self.layout.has_one_client() => ticket.node.clone(),
                _ => start_node().await?,
            };
            let certificate = reference.issue_certificate(node.id()).await?;
            tickets.push(Ticket { node, certificate, giver: (giver.clone(), reference.clone()) });
        }
        Ok(tickets)
    }
}

impl super::Ticket for Ticket {
    async fn renew(&self) -> Result<Self> {
        let certificate = self.giver.1.issue_certificate(self.node.id()).await?;
        Ok(Self { node: self.node.clone(), certificate, giver: self.giver.clone() })
    }

    async fn wait_until_closed(&self) {
        while self.node.statistics().session_count > 0 {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    }
}

impl Client for TercetClient {
    type Ticket = Ticket;

    async fn connect(Ticket { node, certificate, giver }: Ticket) -> Result<Self> {
        let reference = node.redeem(certificate);
        Ok(Self { _node: node, reference, _giver: giver, held_references: RefCell::default() })
    }

    async fn execute(&self, operation: Operation, call_id: u64) -> Result<()> {
        match operation {
            Operation::Echo { byte_count } => check_echo(&self.reference, call_id, byte_count).await?,
            Operation::EchoTree { struct_count } => {
                let tree = generate_tree(call_id, struct_count);
                ensure!(self.reference.echo_tree(tree.clone()).await? == tree, "call {call_id} returned another tree");
            }
            Operation::Upload { byte_count } => self.upload(generate_stream(byte_count), byte_count).await?,
            Operation::UploadBuffer { byte_count } => {
                self.upload(pattern::get_chunk(0, byte_count).into(), byte_count).await?
            }
            Operation::UploadFile { byte_count } => {
                let stream = Box::pin(FileOptions::new().immutable(true).open(files::get_path())).await?;
                self.upload(stream, byte_count).await?;
            }
            Operation::Download { byte_count } => {
                let stream = self.reference.download(byte_count).await?;
                pattern::check_length(pattern::check_stream(stream).await?, byte_count)?;
            }
            Operation::DownloadBuffer { byte_count } => {
                let stream = self.reference.download_buffer(byte_count).await?;
                pattern::check_length(pattern::check_stream(stream).await?, byte_count)?;
            }
            Operation::SaveDownload { byte_count } => {
                Box::pin(self.reference.download(byte_count).await?.save(files::get_path())).await?;
            }
            Operation::SlowUpload => {
                let stream = ByteStream::from_stream(pattern::generate_slow_stream().map(Ok));
                self.reference.upload(stream).await?.map_err(Error::msg)?;
            }
            Operation::SlowDownload => {
                Box::pin(pattern::check_slow_stream(self.reference.download(u64::MAX).await?)).await?
            }
            Operation::Compute => match self.reference.compute().timeout(COMPUTE_TIMEOUT).await {
                Err(
                    CallError::NotExecuted(
                        RejectReason::Overloaded { .. } | RejectReason::Throttled { .. } | RejectReason::Expired { .. },
                    )
                    | CallError::OutcomeUnknown(UnknownReason::Timeout { .. } | UnknownReason::Blocked { .. }),
                ) => return Err(NotServed.into()),
                result => result?,
            },
            Operation::HoldReferences { count } => {
                for held_count in (0..count).step_by(MAX_REFERENCES_PER_REPLY) {
                    let references = self.create_objects(MAX_REFERENCES_PER_REPLY.min(count - held_count)).await?;
                    check_echo(&references[0], call_id, SMALL_CALL_BYTES).await?;
                    self.held_references.borrow_mut().extend(references);
                }
            }
            Operation::EchoBatch { .. } => return Err(operation.reject(System::Tercet)),
        }
        Ok(())
    }
}

impl TercetClient {
    async fn upload(&self, stream: ByteStream, byte_count: u64) -> Result<()> {
        pattern::check_length(self.reference.upload(stream).await?.map_err(Error::msg)?, byte_count)
    }

    async fn create_objects(&self, count: usize) -> Result<Vec<BenchRef>> {
        let references = self.reference.create_objects(count).await?;
        ensure!(references.len() == count, "the host returned {} references, expected {count}", references.len());
        Ok(references)
    }
}

fn generate_stream(byte_count: u64) -> ByteStream {
    ByteStream::from_stream(pattern::generate_stream(byte_count).map(Ok))
}

/// Returns a balanced binary tree of `struct_count` structs, numbered from `id`.
fn generate_tree(id: u64, struct_count: u64) -> Tree {
    let left_count = struct_count / 2;
    let subtrees = [(id + 1, left_count), (id + 1 + left_count, struct_count - 1 - left_count)];
    let children = subtrees.into_iter().filter(|&(_, count)| count > 0).map(|(id, count)| generate_tree(id, count));
    Tree { id, name: format!("target-{id}"), children: children.collect() }
}
