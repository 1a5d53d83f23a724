# Ordering

**Conclusion.** A fence in the certificate and a queue for each gift replace embargoes.

## Problem

Calls that a giver made before a gift must run before the recipient's, although they travel on another session.
The survey of earlier systems lists 13 classes of ordering bugs, most from references that change their route while
calls are in flight.

| Option | Cost | Why not |
|---|---|---|
| Await earlier calls before the gift | One more round trip, and the handlers' time | The main number is 1.5 round trips |
| Deposit on the giver's FIFO channel | A message and an entry a gift | See `journal/decisions/handoffs/deposit-free-certificates.md` |
| Relay, then shorten with an embargo | Two more messages, traffic through the scheduler | The source of most of those bugs |
| A fence in the certificate, a queue for each gift | One integer | Chosen |

The costs are counted from the protocols, not measured.

## Decisions

- **Arrival confirms, execution opens.** If confirmation waited for execution, a slow handler would fail handoffs.
- **A node is its own peer.** Local references use a loopback session that carries the same frames. The alternative was
  separate code for local calls, gifts that return home and gifts to oneself, each with its own ordering proof. The
  price is that a local call is encoded.
- **A call is named by reference and position.** Replies need no call ID, and one number in `Break` proves
  `NotExecuted` for all later calls.
- **A large payload keeps its position.** Its header travels on the message channel and its bytes on a channel of their
  own. It has arrived only when it is complete, and it does not stop at its call's timeout, since that would leave a gap.
- **Calls beyond the credit wait at the caller.** The design refused them at once. Placeholders already need a local
  queue, and `join_all` over 10,000 calls should work, so the refusal comes only at `max_buffered_bytes_per_peer`.
- **Pipelined calls return to the caller** when the callee does not host the result. Positions start at 0 on either
  queue, so a fence taken on the promise stays valid.

## A wrong guess

The first version reported calls as `NotExecuted` when a handoff timed out during the handshake and the calls were not
in the first message. They were in the session's send buffer, though, and another handoff could keep that handshake
alive. Only the end of the session proves that they are never sent.
