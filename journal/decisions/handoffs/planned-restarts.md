# The protocol of a planned restart

**Conclusion.** Holders withhold their calls, the host stops all partitions in one step, and its successor inherits the certificate keys, tickets and clock.
A holder with a call waits for no timer and does no public-key work. The simulator found no wrong answer, but five ways to fail a gift without a fault.

## Choices

| Question | Chosen | Rejected |
|---|---|---|
| How do partitions stop? | All at once, under their locks. Sessions close before any export breaks, so no frame follows the record. | One after another, then emptying the mailboxes, as in the model. A running partition could then refuse a certificate whose giver's partition had stopped. Its holder takes that as proof, while a copy of its first message runs at the successor. |
| Which sessions enter the record? | Those whose answer says that they have issued a certificate or have an unsent gift. The others send placeholders for the length of the pause. | All. Any holder can give, so the record would have every reference of every worker. A holder now adds only its ticket, about 70 bytes. |
| How does a holder know that a session accepts an earlier incarnation's certificate? | The successor has accepted a credential of that incarnation in it. | A frame with the list of predecessors. It arrives after the waiting certificates have chosen a session, and each would start a full handshake. |
| When does a certificate dial? | It waits for the restoration's handshake, which starts first. | By itself. A holder has one ticket, so one of the two handshakes would be full. |
| How is an inherited certificate checked against the log? | As a token of its giver, with the certificate's revokers added. | A second set of rules for horizons and dropped entries. |
| Who hurries the last acknowledgements? | The holder, while its host restarts. They otherwise wait 15 ms, most of the pause. | A ping from the host, which does not exist on a connection. |
| How does the host know that it is ready? | A scan of the sessions that ends at the first busy one. | Counters in each session's load, which every call of every node would update. |
| What if the loader fails? | The holder presents its token again, after 0.1 to 5 s, until that expires. | Repeating the load in the host. It would need a limit on time, since it cannot see that the holder has left, and the reference would then break after all. |

Without a record, only lookups get `Retry`. The host waits for the certificates, and those can wait for a restoration's handshake.

`Restore` does not travel in the first message. That would save one of the three round trips, and was not tried.

## What the simulator found

In the odd seeds of `restarts`, most of a host's faults are planned restarts. In 4,000 seeds with 18,797 of them, kills hit a restart 2,200 times, isolations 1,303 and pauses 486, each at every step.
All failures were in the seeds without other faults, where every operation must succeed.

| Seeds | Defect | Fix |
|---|---|---|
| 5 of 200 | The gift of a restored reference was never confirmed, unless its giver made another call. The successor knew the position of the previous gift, and no `Skip` followed. This also happened after a crash, where no check required a gift to succeed. | A restoration counts as a gap in the positions. |
| 4 of 200, then 1 of 2,000 | A gift of a reference that was revoked just before the restart failed with `HostRestarted`. | The record has the errors of broken references, and of those whose revocation is still in a mailbox. |
| 2 of 800 | After a pause of 1 s, one holder was silent for 3 s, which outlasted the next suspension. Its handshake had waited in the kernel, and became its first round trip. One lost packet then cost three times that. | A handshake of over 250 ms gives no sample. |
| 1 of 1,000 | Without a record, the certificates of a holder without UDP waited for its restoration's handshake, which got `Retry` while the host waited for those certificates. | Only lookups get `Retry` then. |
| 1 of 4,000 | One refused certificate failed all that waited for its handshake and named the same incarnation. That inference was right only before certificates were inherited. | It needs the same issuing session and the right recipient. |

Another of those 4,000 seeds, 11735, still fails calls. At 1% loss, a payload of 100 KiB stalled for 1.4 s from before the restart, and outlasted the suspension. The stall is [K370](../../bugs/paths-liveness/discarded-burst.md).

**A wrong guess.** The third looked like a wedged message channel, since the host had confirmed the session and never read a frame of it.

The simulator itself first deadlocked: a power loss dropped the stored port, and with it a connection, under the network's lock. It also let a process without a state directory bind
the address of a predecessor that still served. Its `Reset` then ended a handoff whose calls ran later. A real `bind` fails.

Three runs of 20 s on real processes passed, with 23 planned restarts. Two had no other fault, and none of their 25,550 operations failed.

Of 42 mutations, the simulator catches 14 and unit tests the others. Dropping the inherited sessions from the next record was first not caught in 600 seeds, because no
certificate lived through two restarts. Recipients now keep some for up to 8 s.

## Cost without restarts

Three runs each of `cargo bench -p tercet --bench instructions`, just before and after the protocol was added, show no difference beyond the noise of a busy machine.

| Instructions | Before | After |
|---|---|---|
| Call | 56,303 to 57,132 | 55,199 to 55,217 |
| Handoff | 163,759 to 164,806 | 160,541 to 160,970 |
| First contact | 2,554,396 to 2,569,141 | 2,524,565 to 2,576,473 |

A session gains no field outside the box that only named nodes and hosts with a state directory allocate. A held reference gains four fields.
