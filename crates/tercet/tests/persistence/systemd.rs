//! Restarts through a mock of systemd's descriptor store.

use std::os::fd::OwnedFd;
use std::os::unix::net::UnixDatagram;
use std::time::Duration;

use command_fds::{CommandFdExt, FdMapping};
use tercet::*;

use crate::host::*;
use crate::restart::{CLEAN_REPORT, list_socket_inodes};

struct Manager {
    directory: tempfile::TempDir,
    socket: UnixDatagram,
    stored: Vec<(String, OwnedFd)>,
    capacity: usize,
    /// It runs before each process.
    script: &'static str,
}

impl Manager {
    /// Returns a host whose process has the store.
    async fn start_host(capacity: usize) -> (Self, Host) {
        let directory = tempfile::tempdir().unwrap();
        let socket = UnixDatagram::bind(directory.path().join("notify")).unwrap();
        socket.set_nonblocking(true).unwrap();
        let mut manager = Self { directory, socket, stored: Vec::new(), capacity, script: "" };
        let mut host = Host::start_restartable("", Duration::ZERO).await;
        host.kill().await;
        host.adopt_process(manager.spawn_process(&host)).await;
        manager.handle_notifications();
        (manager, host)
    }

    fn handle_notifications(&mut self) {
        while let (bytes, descriptors) = receive_with_descriptors(&self.socket, 4096)
            && !bytes.is_empty()
        {
            let text = String::from_utf8(bytes).unwrap();
            let name = text.lines().find_map(|line| line.strip_prefix("FDNAME=")).unwrap();
            match text.replace(name, "NAME").as_str() {
                "FDSTORE=1\nFDNAME=NAME\nFDPOLL=0\n" => {
                    self.stored.extend(descriptors.into_iter().map(|descriptor| (name.into(), descriptor)))
                }
                "FDSTOREREMOVE=1\nFDNAME=NAME\n" => self.stored.retain(|(own, _)| own != name),
                _ => panic!("unexpected notification {text:?}"),
            }
        }
    }

    /// Passes the descriptors in reverse order, as some versions of systemd do.
    fn spawn_process(&self, host: &Host) -> tokio::process::Child {
        let mut command = host.create_command(&format!("export LISTEN_PID=$$ SYSTEMD_EXEC_PID=$$\n{}", self.script));
        let names = Vec::from_iter(self.stored.iter().rev().map(|(name, _)| name.as_str()));
        command.env("NOTIFY_SOCKET", self.directory.path().join("notify")).env("FDSTORE", self.capacity.to_string());
        command.env("LISTEN_FDS", names.len().to_string()).env("LISTEN_FDNAMES", names.join(":"));
        let descriptors = self.stored.iter().rev().map(|(_, descriptor)| descriptor.try_clone().unwrap());
        let mappings = descriptors.zip(3..).map(|(parent_fd, child_fd)| FdMapping { parent_fd, child_fd });
        command.as_std_mut().fd_mappings(mappings.collect()).unwrap();
        command.spawn().unwrap()
    }

    async fn stop_host(&mut self, host: &mut Host) -> String {
        let report = host.stop_for_restart().await;
        self.handle_notifications();
        report
    }

    /// Handles notifications until the next process serves.
    async fn resume_host(&mut self, host: &mut Host) {
        let process = self.spawn_process(host);
        let notifications = async {
            loop {
                tokio::time::sleep(Duration::from_millis(5)).await;
                self.handle_notifications();
            }
        };
        tokio::select! { _ = host.adopt_process(process) => {}, () = notifications => {} }
        self.handle_notifications();
        assert!(self.stored.is_empty());
    }
}

#[tokio::test]
async fn store_keeps_the_port_open_and_passes_unredeemed_gifts() {
    let (mut manager, mut host) = Manager::start_host(4).await;
    let ((_giver, counter), recipient) = (host.open_counter(1).await, start_node().await);
    let (certificate, inodes) = (counter.issue_certificate(recipient.id()).await.unwrap(), list_socket_inodes(&host));
    let restarts = async {
        for _ in 0..2 {
            let report = manager.stop_host(&mut host).await;
            assert!(report.contains(CLEAN_REPORT) && report.contains("is_handed_over: true"), "{report}");
            assert_eq!(manager.stored.len(), 4);
            manager.resume_host(&mut host).await;
        }
    };
    assert_eq!(count_unknown_calls(&counter, restarts).await, 0);
    assert_eq!(list_socket_inodes(&host), inodes);
    recipient.redeem::<CounterRef>(certificate).get().await.unwrap();
}

#[tokio::test]
async fn record_works_once_although_the_store_passes_it_again() {
    let (mut manager, mut host) = Manager::start_host(4).await;
    let ((_giver, counter), recipient) = (host.open_counter(1).await, start_node().await);
    let certificate = counter.issue_certificate(recipient.id()).await.unwrap();
    manager.stop_host(&mut host).await;
    host.adopt_process(manager.spawn_process(&host)).await;
    recipient.redeem::<CounterRef>(certificate.clone()).get().await.unwrap();
    host.kill().await;
    manager.resume_host(&mut host).await;
    assert_eq!(read_after_restart(&counter).await, Ok(0));
    recipient.redeem::<CounterRef>(certificate).ready().await.unwrap_err();
}

#[tokio::test]
async fn store_that_is_too_small_gets_nothing() {
    let (mut manager, mut host) = Manager::start_host(3).await;
    assert!(manager.stop_host(&mut host).await.contains("is_handed_over: false"));
    assert!(manager.stored.is_empty());
}

#[tokio::test]
async fn process_with_another_address_binds_its_own_sockets() {
    let (mut manager, mut host) = Manager::start_host(4).await;
    manager.stop_host(&mut host).await;
    let address = allocate_address();
    std::fs::write(host.get_path("address"), address.to_string()).unwrap();
    host.uri = Uri::new(&NodeKey::load(host.get_path("key")).unwrap(), "store", [address.into()]);
    manager.resume_host(&mut host).await;
    host.open_counter(1).await;
}

#[tokio::test]
async fn process_with_another_spelling_of_the_path_takes_the_stored_handover() {
    let (mut manager, mut host) = Manager::start_host(4).await;
    let ((_giver, counter), recipient) = (host.open_counter(1).await, start_node().await);
    let certificate = counter.issue_certificate(recipient.id()).await.unwrap();
    manager.stop_host(&mut host).await;
    manager.script = "TERCET_TEST_HOST_DIRECTORY=$TERCET_TEST_HOST_DIRECTORY/.";
    manager.resume_host(&mut host).await;
    assert_eq!(recipient.redeem::<CounterRef>(certificate).get().await, Ok(0));
}

#[tokio::test]
async fn process_without_a_state_directory_releases_the_stored_port() {
    let (mut manager, mut host) = Manager::start_host(4).await;
    manager.stop_host(&mut host).await;
    std::fs::write(host.get_path("is_stateless"), "").unwrap();
    manager.resume_host(&mut host).await;
    assert_eq!(host.connect(&start_node().await).await.count_loads().await, Ok(0));
}

#[tokio::test]
async fn stop_waits_for_an_unredeemed_gift_since_the_store_may_be_discarded() {
    let (mut manager, mut host) = Manager::start_host(4).await;
    let (_giver, counter) = host.open_counter(1).await;
    counter.issue_certificate(NodeKey::generate().id()).await.unwrap();
    let start = std::time::Instant::now();
    manager.stop_host(&mut host).await;
    // The timeout of the suspension ends the wait.
    assert!(start.elapsed() >= Duration::from_secs(1), "elapsed={:?}", start.elapsed());
}
