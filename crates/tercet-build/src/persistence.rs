//! The persistent objects of a shard. References to them survive its crash, restart or takeover.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tercet::{Node, NodeBuilder, ObjectKey, Reference, Remote};
use tokio::sync::SetOnce;

use crate::{
    BuildError, Digest, JobId, Result,
    shard::{DiskShard, OutputRef, ShardRef},
};

/// Names a persistent object. Its JSON is the [`ObjectKey`] in the holders' tokens, so later releases must decode it.
#[derive(Serialize, Deserialize)]
pub enum ObjectName {
    Shard,
    Output(JobId),
    /// The second field is the file's inode, so that an upload that replaces a corrupt file also replaces its object.
    Blob(Digest, u64),
}

impl ObjectName {
    /// Returns the persistent reference to use in place of `object`. Without a state directory, that is `object`.
    pub fn host_object<R: Remote>(&self, node: &Node, object: R) -> R {
        let key = serde_json::to_vec(self).ok().and_then(|json| ObjectKey::new(json).ok());
        node.host_persistent(key.expect("a name has at most 255 bytes"), object.clone()).unwrap_or(object)
    }
}

/// Makes the node of `builder` restore references from `shard`, which may be opened only after the node has started.
pub fn add_loader(builder: NodeBuilder, shard: Arc<SetOnce<Arc<DiskShard>>>) -> NodeBuilder {
    builder.object_loader(move |node, key| {
        let shard = shard.clone();
        async move { load_object(&node, shard.wait().await, &key).await }
    })
}

async fn load_object(node: &Node, shard: &Arc<DiskShard>, key: &ObjectKey) -> Result<Option<Reference>> {
    let Ok(name) = serde_json::from_slice(key.as_bytes()) else { return Ok(None) };
    Ok(Some(match name {
        ObjectName::Shard => ShardRef::new(node, shard.clone()).as_reference().clone(),
        ObjectName::Output(job_id) => OutputRef::new(node, shard.create_output(job_id)).as_reference().clone(),
        ObjectName::Blob(digest, _) => match shard.large_blobs.load_blob(node, &shard.store, digest).await {
            Err(BuildError::Missing(_)) => return Ok(None),
            blob => blob?.as_reference().clone(),
        },
    }))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::HashFunction;

    #[test]
    fn stored_keys_are_decoded_and_the_longest_fits() {
        assert!(matches!(serde_json::from_str(r#""Shard""#), Ok(ObjectName::Shard)));
        assert!(matches!(serde_json::from_str(r#"{"Output":7}"#), Ok(ObjectName::Output(7))));
        let digest = Digest { function: HashFunction::Sha256, hash: [255; 32], size: u64::MAX };
        ObjectKey::new(serde_json::to_vec(&ObjectName::Blob(digest, u64::MAX)).unwrap()).unwrap();
    }
}
