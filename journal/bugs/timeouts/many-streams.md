# Streams timed out while they waited for each other on a slow link

**Found by** a model that tested the transport.

**Symptom.** Of 4,000 downloads of 24,000 bytes that one client read at once over 10 Mbit/s, about 1,830 failed with `Timeout` at offset 0.
Large results that had credit were exposed in the same way.

**Cause.** A stream stopped sharing the progress of its reference's other streams at its reader's first poll, and only a wait for a transfer
scheduler suspended a timeout. A single session never waits for a scheduler.

**Fix.** The sender reports each channel that waits for its turn on a working link ([suspended-timeout](suspended-timeout.md)). Letting a
stream share the progress of others until its first byte would not do: its later turns can be as far apart.

**Test.** `keep_the_channels_that_wait_for_their_turn_on_a_slow_link` in `stream/tests/waiting.rs`.
