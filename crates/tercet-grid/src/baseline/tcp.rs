//! TCP connections without Nagle's delay.

use std::{io, net::SocketAddr, time::Duration};

use anyhow::Result;
use nix::sys::socket::{setsockopt, sockopt::IpBindAddressNoPort};
use tokio::net::{TcpSocket, TcpStream};

use crate::{harness::driver::Driver, plan::NodeIndex};

/// Holds a stampede. The kernel lowers it to `somaxconn`.
const LISTEN_BACKLOG: u32 = 65_535;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// Runs `serve` in a task for each connection to this node.
pub fn serve_connections<F>(driver: &'static Driver, serve: impl Fn(TcpStream) -> F + Send + 'static) -> Result<()>
where
    F: Future<Output = Result<()>> + Send + 'static,
{
    let socket = create_socket(driver.process.address)?;
    socket.set_reuseaddr(true)?;
    socket.bind(driver.process.address)?;
    let listener = socket.listen(LISTEN_BACKLOG)?;
    tokio::spawn(async move {
        loop {
            match listener.accept().await {
                Ok((stream, _)) => drop(tokio::spawn(serve(stream))),
                Err(error) => {
                    driver.log(format_args!("cannot accept a connection: {error}"));
                    driver.sleep_for(ACCEPT_RETRY_DELAY).await;
                }
            }
        }
    });
    Ok(())
}

/// Connects from this node's IP address, so that network faults apply.
pub async fn connect(driver: &Driver, peer: NodeIndex) -> io::Result<TcpStream> {
    let socket = create_socket(driver.process.address)?;
    setsockopt(&socket, IpBindAddressNoPort, &true)?;
    socket.bind(driver.ephemeral_address())?;
    socket.connect(driver.get_address(peer)).await
}

/// Accepted connections inherit the options of their listener.
fn create_socket(address: SocketAddr) -> io::Result<TcpSocket> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_nodelay(true)?;
    Ok(socket)
}
