# Feature negotiation

**Conclusion.** The protocol stays 5, and each addition has a bit that only senders consult. It adds 8 bytes to each handshake message.

**Problem.** `docs/protocol.md` promised rolling upgrades, but the negotiated version was discarded, every parameter and field was
required, and an unknown descriptor or call update ended the session. Each release had to be deployed to all nodes at once.

| Option | Result |
|---|---|
| Protocol 6, with the range 5 to 6 | Not built. One number orders all additions, so none can be tested or withdrawn alone. |
| Feature names in the handshake | Not built. Ten names take about 100 bytes of a first message, which carries calls in the rest of its 1,232. |
| A bit for each feature, and three integers for the release | 3 and 5 bytes, and one more for each 7 features. Chosen. |

Both messages grow by the same amount, so the amplification of a response does not rise.

**First messages.** The first guess was to use the features that a ticket remembers. That is wrong after a rollback: the host rejects
the ticket, the initiator sends the same payload in a full handshake, and 0.3.0 skips the new frames in silence. The ticket therefore
also stores the host's incarnation, and counts only if the credential is a certificate of that incarnation, which no other process
accepts. References that survive a restart will need another proof.

**Where the set is stored.** In `Link` it took that structure from 656 to 664 bytes, beyond the bound of its size test. `SessionLink` had padding.

**An unknown call update** breaks its reference. Skipping it would be simpler, but a later update may forbid a call to run.
