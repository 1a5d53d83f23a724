# The calls of a caller that has ended

**Conclusion.** A callee stops the first reference's queue while detached pipelined calls move to a third node, and truncates it if the caller ends
first. A detached call passes an expired one only by its caller's decision, which is now sent in advance.

## Pipelined calls whose result is hosted elsewhere

| Option | Result |
|---|---|
| The callee forwards them | Relays calls, and a caller that is only silent would send them a second time |
| The caller withholds later calls until the promise resolves | Costs every pipeline a round trip, also on one host |
| The callee waits until the caller has the reply | The caller can still end during its handshake with the third node |
| The callee waits for the results of the pipelined calls | A long poll on the pipelined reference would stop the first one |
| The callee waits for the promise's `Release`, which follows the third node's acknowledgement (chosen) | Needs no new frame. An earlier release sends it with the third option's timing. |

The two references still have no order. A call that a confirmed gift awaits does not stop, since that gift must not depend on its giver. If the
handoff fails while the caller lives, the pipelined reference breaks and the first one continues, as after a refusal on one host. The callee knows nothing of a
pipelined call that its caller has not sent (K491); only the second option covers that.

## An expired call before a detached one

Suppose that the program holds an unpolled `Call`, and is then cut off. It may drop that `Call` before the end of the session or keep it, and the host receives the same bytes.

| The host | Breaks |
|---|---|
| Skips the expired call | The order, if it was dropped: a call runs behind a detached one that never ran |
| Runs it late | Its deadline, if it was kept |
| Runs neither (chosen, K490) | Nothing that was confirmed; the detached call is lost |

A polled call differs, because dropping it stops only the calls that are made afterwards.
