//! Documented behavior that keeps a right for too long, reveals data, or gives a wrong answer.

use std::io::Write;
use std::os::unix::fs::FileExt;

use tercet::{Config, FileOptions};

use super::*;

/// K570.
#[test]
#[should_panic(expected = "the evicted holder's gift has returned")]
fn restart_after_an_eviction_ends_the_gifts_of_the_evicted_holder() {
    run_simulation(async {
        let (mut host, nodes) = PersistentHost::start_peers(create_plan(3), 2).await;
        let node = host.start_process(|builder| builder).await;
        let store: StoreRef = nodes[0].connect(&publish_persistent_store(&node).await).await.unwrap();
        let gift = give_store(&store, &nodes[1]).await;
        gift.read(1).await.unwrap();
        node.evict_durably(nodes[0].id()).await.unwrap();
        host.start_process(|builder| builder).await;
        assert!(gift.read(1).await.is_err(), "the evicted holder's gift has returned");
    });
}

/// K571.
#[test]
#[should_panic(expected = "the filter has admitted a URI without a giver")]
fn introduction_filter_refuses_the_uri_of_a_peer_that_has_released_its_gift() {
    run_simulation(async {
        let (mut host, nodes) = PersistentHost::start_peers(create_plan(3), 2).await;
        let giver_id = nodes[0].id();
        let add_filter = |builder: NodeBuilder| {
            builder.introduction_filter(move |own| own.peer == giver_id || own.giver == Some(giver_id))
        };
        let uri = publish_persistent_store(&host.start_process(add_filter).await).await;
        nodes[1].connect::<StoreRef>(&uri).await.expect_err("the peer has no introduction yet");
        give_store(&nodes[0].connect(&uri).await.unwrap(), &nodes[1]).await.read(1).await.unwrap();
        sleep(SECOND).await;
        assert!(nodes[1].connect::<StoreRef>(&uri).await.is_err(), "the filter has admitted a URI without a giver");
    });
}

#[tercet::interface]
trait Vault {
    async fn unlock(&self) {
        panic!("the password is swordfish");
    }
}

impl Vault for () {}

/// K572.
#[test]
#[should_panic(expected = "the caller has the panic's message")]
fn caller_does_not_get_the_message_of_a_panic() {
    run_simulation(async {
        let (nodes, _) = start_nodes(&create_plan(2), 2).await;
        let uri = nodes[0].publish("vault", &VaultRef::new(&nodes[0], ())).unwrap();
        let error = nodes[1].connect::<VaultRef>(&uri).await.unwrap().unlock().await.unwrap_err();
        assert!(!format!("{error:?}").contains("swordfish"), "the caller has the panic's message");
    });
}

/// K572.
#[test]
#[should_panic(expected = "the gift has made its recipient dial")]
fn gift_does_not_make_its_recipient_dial_a_private_address() {
    run_simulation(async {
        let (nodes, _) = start_nodes(&create_plan(3), 3).await;
        let std::net::IpAddr::V4(address) = to_address(0).ip() else { panic!("expected an IPv4 address") };
        assert!(address.is_private() || address.is_loopback());
        let gift = give_store(&nodes[1].connect(&publish_store(&nodes[0])).await.unwrap(), &nodes[2]).await;
        assert!(gift.ready().await.is_err(), "the gift has made its recipient dial {address}");
    });
}

/// K572.
#[test]
#[should_panic(expected = "the reference has outlasted gift_lifetime")]
fn reference_that_its_host_has_passed_ends_after_the_default_lifetime() {
    run_simulation(async {
        let config = Config { gift_lifetime: 10 * SECOND, ..Config::default() };
        let (nodes, _) = start_configured_nodes(&create_plan(2), 2, &config).await;
        let store: StoreRef = nodes[1].connect(&publish_store(&nodes[0])).await.unwrap();
        sleep(2 * config.gift_lifetime).await;
        assert!(store.read(1).await.is_err(), "the reference has outlasted gift_lifetime");
    });
}

/// A later version of [`Store`].
#[tercet::interface]
trait RangeStore {
    async fn read(&self, length: usize, offset: Option<usize>) -> Bytes;
}

/// K576.
#[test]
#[should_panic(expected = "the host has ignored offset")]
fn host_refuses_a_call_with_an_argument_that_its_method_lacks() {
    run_simulation(async {
        let (nodes, _) = start_nodes(&create_plan(2), 2).await;
        let store: RangeStoreRef = nodes[1].connect(&publish_store(&nodes[0])).await.unwrap();
        assert!(store.read(8, Some(4)).await.is_err(), "the host has ignored offset");
    });
}

/// K576.
#[test]
#[should_panic(expected = "the stream has mixed two versions")]
fn stream_of_an_immutable_file_fails_after_an_overwrite() {
    const LENGTH: usize = 16 << 20;
    run_simulation(async {
        let mut file = tempfile::NamedTempFile::new().unwrap();
        file.write_all(&vec![1; LENGTH]).unwrap();
        let mut stream = FileOptions::new().immutable(true).open(file.path()).await.unwrap();
        assert_eq!(stream.chunk().await.unwrap().unwrap()[0], 1);
        file.as_file().write_all_at(&vec![2; LENGTH], 0).unwrap();
        let mut is_mixed = false;
        while let Ok(chunk) = stream.chunk().await {
            let Some(chunk) = chunk else { return assert!(!is_mixed, "the stream has mixed two versions") };
            is_mixed |= chunk.contains(&2);
        }
    });
}
