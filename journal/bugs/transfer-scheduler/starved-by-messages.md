# Pipelined calls starved a stream of their session

**Found by** a model that tested the transport.

**Symptom.** Beside 64 calls with results of 50 KB in flight on a link of 100 Mbit/s, a download or a large result got no byte, and failed after 30 s.

**Cause.** Messages had strict priority over all other channels, on the connection and in datagrams.

**Fix.** Streams and payloads get one byte for every seven that messages take on their path, once 56 KiB of messages have overtaken them. Such a
turn is given only to a channel whose announcement has been sent.

**Cost.** Calls that fill a link give up an eighth of it to the streams of their session. The download above got 12 Mbit/s.

**Test.** `give_a_stream_a_part_of_a_path_that_messages_fill` in `rpc/tests/links/paths.rs`.
