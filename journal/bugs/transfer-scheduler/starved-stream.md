# Large results starved the streams of their session

**Found by** a model that tested the transport.

**Symptom.** Eight clients kept calls with results of 200 KiB in flight on a full link. An earlier download of one of them got no byte for 44 s,
and no error.

**Cause.** A session gave its whole allowance from the transfer scheduler to its payloads first, as a sender and as a receiver.

**Fix.** Waiting streams get one byte of the allowance for every seven that payloads take.

**Test.** `give_a_stream_a_part_of_the_grants_of_a_session_that_always_has_payloads` in `stream/tests/scheduling.rs`.
