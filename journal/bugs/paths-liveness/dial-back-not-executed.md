# A call that had run was `NotExecuted` after its host had dialled back

Found by simulator seed 3483347. A host without a usable address [dialled the recipient](nat-without-udp.md), ran the two calls of its first
message, and crashed. Both ended as `NotExecuted(NoUsableAddress)`.

**Cause.** That error proves that no call was sent. The handshake still reported it once the host's connection had ended.

**Fix.** A handshake that has sealed its first message fails as `PortClosed`, so the calls in that message are `OutcomeUnknown`.

**Test.** `prove_nothing_by_a_lack_of_addresses_once_a_dial_back_can_have_carried_the_first_message`. The seed itself no longer reaches
that state.
