# A receiver that needed a connection was not polled

**Symptom.** With debug assertions, a busy host stopped with "a quiescent link has work". Without them, its request for a connection waited for its next acknowledgement.

**Cause.** Two changes crossed. `Link::needs_poll` skips a link that has nothing to send, and a receiver whose CPU is the bottleneck now asks for a connection by itself.

**Fix.** A link with an incoming stream is always polled.

**Test.** `request_a_connection_as_soon_as_received_bytes_exceed_the_tokens`. It delivers one datagram at a time, since the last one of each write makes an acknowledgement due.
