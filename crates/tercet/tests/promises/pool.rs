//! More peers than connections wait for slots, and none times out.

use futures_util::future::{join_all, try_join_all};
use tercet::{Config, Node};

use crate::peer::publish_store;
use crate::store::{MIB, transfer_streams};

async fn start_nodes(count: usize, max_connections: usize) -> Vec<Node> {
    let builder =
        Node::builder().listen(([127, 0, 0, 1], 0).into()).config(Config { max_connections, ..Config::default() });
    try_join_all((0..count).map(|_| builder.clone().start())).await.unwrap()
}

/// Every worker streams to and from every shard, all at once.
async fn transfer_between(worker_count: usize, shard_count: usize, max_connections: usize) {
    let nodes = start_nodes(worker_count + shard_count, max_connections).await;
    let (workers, shards) = nodes.split_at(worker_count);
    let mut stores = Vec::new();
    for shard in shards {
        let (uri, _) = publish_store(shard);
        stores.extend(try_join_all(workers.iter().map(|worker| worker.connect(&uri))).await.unwrap());
    }
    let transfers = stores.into_iter().map(|store| tokio::spawn(async move { transfer_streams(&store, MIB).await }));
    let assert_pool_sizes = async |transfer: tokio::task::JoinHandle<()>| {
        transfer.await.unwrap();
        assert!([&workers[0], &shards[0]].iter().all(|node| node.statistics().connection_count <= max_connections));
    };
    join_all(transfers.map(assert_pool_sizes)).await;
}

#[tokio::test]
async fn all_transfers_finish_with_few_connections() {
    for (worker_count, shard_count, max_connections) in [(50, 1, 4), (1, 50, 4), (6, 6, 2)] {
        transfer_between(worker_count, shard_count, max_connections).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
#[ignore = "needs --release and over 25,000 descriptors"]
async fn all_transfers_finish_at_full_scale() {
    transfer_between(1, 400, 64).await;
    transfer_between(5000, 1, 256).await;
}
