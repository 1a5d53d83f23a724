# Blobs in Python and in the command

**Conclusion.** Both only convert options and errors for `tercet-blob`. Python reports progress by iteration instead of a callback, and
the command reuses `--output` and `--timeout` instead of adding options for blobs. [Measurements](../../measurements/blob-interfaces.md).

The rejected options below were not built.

| Problem | Choice | Rejected |
|---|---|---|
| Progress in Python | `BlobFetch` is an iterator over a `watch` channel, for `for` and `async for`. | A callback: Rust threads never take the GIL, so it needs another thread or a hook in every wait. |
| A cancellation that races with the replacement | The blob's `save` shares `Save` and its flag with the stream's. | A weaker promise for blobs |
| Python's errors | `BlobUnavailableError` covers a failed reference, call or stream, so one `except` decides on a retry. | The existing classes: `OutcomeUnknownError` means nothing for a read. |
| A blob in a result | An `--output` beyond the streams selects a reference that describes itself as `Blob`. That was an error before, so no script changes. | A separate option, with which a script must know how the method sends its bytes |
| The timeout of a call with a `$blob` | The command disables the call's timeout, and watches the bytes that it sends. | The call's own timeout ends a healthy upload after 30 s. None at all hangs on a handler that never fetches. |
| The exit after a `$blob` | It waits until the hosted blob is dropped. | `drain`, which would also wait for the references that the callee keeps in order to serve its copy |
| `--metadata` | An interceptor of the node | Metadata on the target reference, which the fetch's other references lack |
| The name of a hosted file | Its hash | A constant: with one key, an old URI would then give access to every later file. |

With a `$blob`, the streams of the same call have no timeout of their own. The command watches its uploads, but not a stream in the result.

A wrong guess: `host_blob` did not need the Python dispatcher, since the blob is a Rust object. The dispatcher is also what keeps a node running after its
variable is gone, so a published blob vanished with the next garbage collection (`test_node_that_hosts_a_blob_outlives_its_variable`).
