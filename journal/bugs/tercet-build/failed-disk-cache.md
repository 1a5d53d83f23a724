# One shard with a failed disk turned off the action cache

Found by a model that tested the operator's tools. Confirmed results were `NOT_FOUND`, although two shards had them.

**Cause.** A damaged copy makes a lookup miss, and that shard could neither replace nor remove its copy.

**Fix.** Once a record is confirmed, the client tells each shard that failed to store it to discard its copy. One that cannot remove it
reports it as absent until its next start.

**Test.** `damaged_copy_that_cannot_be_replaced_does_not_hide_a_later_record`.
