//! The gifts of a message that are made before its sender's partition is locked.

use std::cell::LazyCell;
use std::sync::Arc;

use tercet_proto::{ForeignGift, OutgoingMessage};

use crate::{Node, NodeId, Reference};

/// The gifts that come from a gift source or from another partition. Each partition is locked at most once for a
/// message. Dropping unsent gifts takes the sender's lock.
pub(super) struct LentGifts {
    sender: Node,
    /// With the index of each reference in the message, in ascending order.
    gifts: Vec<(usize, ForeignGift)>,
}

impl LentGifts {
    /// Returns `None` if the partition of `sender` is to make all gifts.
    pub fn new(
        references: &[Reference],
        sender: &Node,
        find_recipient: impl FnOnce() -> Option<NodeId>,
    ) -> Option<Self> {
        let get_partition = |index: usize| references[index].node().shared();
        let (sender_index, now) =
            (sender.shared().mailbox.partition_index, LazyCell::new(|| sender.shared().runtime.now()));
        let (mut gifts, mut foreign_indexes) = (Vec::new(), Vec::new());
        for (index, reference) in references.iter().enumerate() {
            let source = reference.find_gift_source();
            if let Some(gift) = source.and_then(|source| source.lend_gift(reference.to_gift(), sender_index, *now)) {
                gifts.reserve_exact(references.len() - index);
                gifts.push((index, gift));
            } else if !Arc::ptr_eq(get_partition(index), sender.shared()) {
                foreign_indexes.push(index);
            }
        }
        if !foreign_indexes.is_empty() {
            foreign_indexes.sort_by_key(|&index| get_partition(index).mailbox.partition_index);
            let recipient = find_recipient();
            for group in
                foreign_indexes.chunk_by(|&left, &right| Arc::ptr_eq(get_partition(left), get_partition(right)))
            {
                get_partition(group[0]).update(|state| {
                    let lend_gift =
                        |&index: &usize| (index, state.endpoint.lend_gift(references[index].to_gift(), recipient));
                    gifts.extend(group.iter().map(lend_gift));
                });
            }
            gifts.sort_unstable_by_key(|&(index, _)| index);
        }
        (!gifts.is_empty()).then(|| Self { sender: sender.clone(), gifts })
    }
}

/// Moves the `lent` gifts to `message`, and adds those of the other `references`.
pub(super) fn add_gifts(message: &mut OutgoingMessage, references: &[Reference], lent: Option<&mut LentGifts>) {
    message.lent_gifts = lent.map(|lent| std::mem::take(&mut lent.gifts)).unwrap_or_default();
    let mut lent_indexes = message.lent_gifts.iter().map(|&(index, _)| index).peekable();
    let own_indexes = (0..references.len()).filter(|index| lent_indexes.next_if_eq(index).is_none());
    message.references = Vec::with_capacity(references.len() - message.lent_gifts.len());
    message.references.extend(own_indexes.map(|index| references[index].to_gift()));
}

impl Drop for LentGifts {
    fn drop(&mut self) {
        if !self.gifts.is_empty() {
            let gifts = self.gifts.drain(..);
            self.sender.shared().update(|state| gifts.for_each(|(_, gift)| state.endpoint.release_gift(gift)));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;
    use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
    use std::time::Duration;

    use crate::{Node, NodeKey, Remote};

    const TASK_COUNT: usize = 4;

    #[crate::interface]
    trait Inspector {
        async fn list_objects(&self, references: Vec<InspectorRef>) -> Vec<String>;
    }

    struct Object;

    impl Inspector for Object {
        async fn list_objects(&self, references: Vec<InspectorRef>) -> Vec<String> {
            for reference in &references {
                reference.ready().await.unwrap();
            }
            references.iter().map(describe_object).collect()
        }
    }

    fn describe_object(reference: &InspectorRef) -> String {
        format!("{:?}", reference.object_id().expect("the reference is confirmed"))
    }

    #[tokio::test(flavor = "multi_thread", worker_threads = 4)]
    async fn dial_from_several_partitions_and_keep_the_order_of_their_gifts() {
        let giver = Node::bind("127.0.0.1:0").await.unwrap();
        let (mut hosts, mut references) = (Vec::new(), vec![InspectorRef::new(&giver, Object)]);
        for index in 0..12 {
            let builder = Node::builder().key(NodeKey::from_bytes([index; 32])).listen(([127, 0, 0, 1], 0).into());
            let host = builder.start().await.unwrap();
            let uri = host.publish("inspector", &InspectorRef::new(&host, Object)).unwrap();
            references.push(giver.connect(&uri).await.unwrap());
            hosts.push((host, uri));
        }
        for (_, uri) in &hosts {
            giver.connect::<InspectorRef>(uri).await.unwrap();
        }
        assert_eq!(giver.statistics().session_count, hosts.len());
        let get_partition = |reference: &InspectorRef| reference.as_reference().node().shared().mailbox.partition_index;
        let partitions = BTreeSet::from_iter(references.iter().map(get_partition));
        assert!(partitions.len() > 1 || giver.supervisor().partitions.len() == 1, "partitions={partitions:?}");
        let expected = Vec::from_iter(references.iter().map(describe_object));
        for recipient in &references {
            assert_eq!(recipient.list_objects(references.clone()).await.unwrap(), expected);
        }
    }

    #[crate::interface]
    trait Counter {
        async fn increment(&self, index: usize);
        async fn read(&self, index: usize) -> u64;
        #[concurrent]
        async fn read_gift(&self, gift: CounterRef, index: usize) -> u64;
    }

    #[derive(Default)]
    struct Counts([AtomicU64; TASK_COUNT]);

    impl Counter for Counts {
        async fn increment(&self, index: usize) {
            // A gift with an outdated fence would overtake this call.
            tokio::time::sleep(Duration::from_millis(2)).await;
            self.0[index].fetch_add(1, Relaxed);
        }

        async fn read(&self, index: usize) -> u64 {
            self.0[index].load(Relaxed)
        }

        async fn read_gift(&self, gift: CounterRef, index: usize) -> u64 {
            gift.read(index).await.unwrap()
        }
    }

    #[tokio::test(flavor = "multi_thread", worker_threads = 4)]
    async fn keep_gift_order_while_several_threads_call_and_give_one_reference() {
        let (giver, mut nodes, mut references) = (Node::bind("127.0.0.1:0").await.unwrap(), Vec::new(), Vec::new());
        for index in 0..=TASK_COUNT as u8 {
            let builder = Node::builder().key(NodeKey::from_bytes([index; 32])).listen(([127, 0, 0, 1], 0).into());
            let node = builder.start().await.unwrap();
            let uri = node.publish("counter", &CounterRef::new(&node, Counts::default())).unwrap();
            references.push(giver.connect::<CounterRef>(&uri).await.unwrap());
            nodes.push(node);
        }
        let (shared, mut tasks) = (references.pop().unwrap(), tokio::task::JoinSet::new());
        for (index, recipient) in references.into_iter().enumerate() {
            let shared = shared.clone();
            tasks.spawn(async move {
                for expected in 1..=10 {
                    shared.increment(index).detach().unwrap();
                    for _ in 0..10 {
                        assert_eq!(recipient.read_gift(shared.clone(), index).await.unwrap(), expected);
                    }
                }
            });
        }
        tasks.join_all().await;
    }
}
