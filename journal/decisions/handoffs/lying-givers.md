# A giver that lies about a promise

**Conclusion.** Only a callee's proof lets a recipient send a call again.

## Problem

The recipient of a promise sends its first calls to the callee, and keeps them in case the result is hosted elsewhere. It took
them back on the giver's word. A giver that resolved the placeholder with a second placeholder made a call run twice. A review
of the other transitions found the same for a certificate of another host, and for an object of the giver. The model had
assumed that a giver names another host only truthfully.

## Options

A recipient cannot tell a callee that is unreachable from one that has run the call and whose answers are lost.

| Option | Cost |
|---|---|
| Send again only on the callee's proof | A gift fails if the callee is unreachable and does not host the result |
| Also hold calls until the callee has answered | A first contact takes four one-way trips instead of three |
| The giver relays a proof under the static keys of callee and recipient | A new cryptographic composition, and an agreement on request. Not built. |
| The first option, and the giver names the callee only if it expects it to be the host (chosen) | One bit in `Confirm`. A gift still fails if an unreachable callee departs from that expectation. |

The giver's answer is now a hidden reference, whose target replaces the callee's once that has refused, or while no call was
sent. One path thus serves certificates, hosted references and errors.

## Evidence

`tercet-sim run --lying-givers` passed 1,500 seeds with 124 lies. With the giver's word trusted again, 5 of 1,000 seeds report a
duplicate run or a false `NotExecuted`. The simulator also found that one path leaked the hidden reference.
