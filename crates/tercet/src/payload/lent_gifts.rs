//! The gifts of a message whose references belong to other partitions than its sender.

use std::sync::Arc;

use tercet_proto::{Gift, ReferenceId};

use crate::{Node, NodeId, Reference};

/// Each partition is locked once for a message, however many references it has. Dropping this takes the sender's lock.
pub(super) struct LentGifts {
    sender: Node,
    /// The index of each reference in the message, and the reference of `sender` that stands for its gift.
    substitutes: Vec<(usize, ReferenceId)>,
}

impl LentGifts {
    /// Returns `None` if the partition of `sender` has all `references`.
    pub fn new(
        references: &[Reference],
        sender: &Node,
        find_recipient: impl FnOnce() -> Option<NodeId>,
    ) -> Option<Self> {
        let get_partition = |index: usize| references[index].node().shared();
        let mut indexes =
            Vec::from_iter((0..references.len()).filter(|&index| !Arc::ptr_eq(get_partition(index), sender.shared())));
        if indexes.is_empty() {
            return None;
        }
        indexes.sort_by_key(|&index| get_partition(index).mailbox.partition_index);
        let (recipient, mut gifts) = (find_recipient(), Vec::with_capacity(indexes.len()));
        for group in indexes.chunk_by(|&left, &right| Arc::ptr_eq(get_partition(left), get_partition(right))) {
            get_partition(group[0]).update(|state| {
                gifts.extend(
                    group.iter().map(|&index| state.endpoint.lend_gift(references[index].to_gift(), recipient)),
                );
            });
        }
        let mut state = sender.shared().lock();
        let substitutes =
            indexes.into_iter().zip(gifts.into_iter().map(|gift| state.endpoint.adopt_gift(gift))).collect();
        Some(Self { sender: sender.clone(), substitutes })
    }

    pub fn substitute_gifts(&self, gifts: &mut [Gift]) {
        self.substitutes.iter().for_each(|&(index, id)| gifts[index] = id.into());
    }
}

impl Drop for LentGifts {
    fn drop(&mut self) {
        let ids = self.substitutes.iter().map(|&(_, id)| id);
        self.sender.shared().update(|state| ids.for_each(|id| state.endpoint.reference(id).release()));
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use crate::{Node, NodeKey, Remote};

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
}
