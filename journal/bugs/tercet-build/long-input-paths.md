# 48,000 inputs with long paths were refused

Found by a model that tested the clients. The documented limit is 50,000 inputs, but the job exceeded `max_message_bytes`.

**Cause.** The flattened list of inputs travelled in the job's messages.

**Fix.** A list of over 8 MiB is stored as a blob, which the worker reads with its other inputs. Raising the message limit was rejected:
every scheduler would hold up to 200 MB for each queued job.

**Cost.** Each distinct such list stays on a shard.

**Test.** `list_of_inputs_can_exceed_the_message_limit`.
