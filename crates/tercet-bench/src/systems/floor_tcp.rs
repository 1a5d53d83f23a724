//! The floor for batches and streams: AES-GCM records on TCP, with no copy in user space, no dispatch and no handshake.

use std::net::SocketAddr;

use anyhow::Result;
use tokio::{
    net::{
        TcpStream,
        tcp::{OwnedReadHalf, OwnedWriteHalf},
    },
    sync::Mutex,
};

use super::{
    Client, Operation, System, connect_tcp,
    records::{Connection, Sink},
};

pub struct TcpClient(Mutex<Connection<OwnedReadHalf, OwnedWriteHalf>>);

pub async fn serve_connection(stream: TcpStream) -> Result<()> {
    let (source, sink) = stream.into_split();
    // Unlike a local task, this one can run on any thread of a host with several cores.
    tokio::spawn(Connection::with_cipher(source, sink)?.serve_requests()).await?
}

impl Sink for OwnedWriteHalf {}

impl Client for TcpClient {
    type Ticket = SocketAddr;

    async fn connect(address: SocketAddr) -> Result<Self> {
        let (source, sink) = connect_tcp(address).await?.into_split();
        Ok(Self(Connection::with_cipher(source, sink)?.into()))
    }

    async fn execute(&self, operation: Operation, call_id: u64) -> Result<()> {
        self.0.lock().await.execute_batch(System::TcpFloor, &[(operation, call_id)]).await
    }
}
