# Message streams

Logs and watches needed hand-written framing. `MessageStream` puts length-prefixed frames on a byte stream, so it inherits
back-pressure, timeouts and revocation without a protocol change. Messages that are ready together share a chunk of about 64 KiB,
because each chunk takes the node's lock; none waits for a later one.

One call for each message could carry references, but costs a reply for each; it was not built. Throughput was not measured.
