# A short pause of a caller lost its large calls at a full host

**Found by** a model that tested the core.

**Symptom.** 80 callers detached calls of 16 MB, and twelve were paused for 6 s. Four to six references then broke with `Limit`, and
their calls never ran. A node with many hosts lost large results in the same way.

**Cause.** A node that is short of memory frees the unfilled part of a suspect peer's payloads, so that dead peers do not hold it. It
cannot take back their credit, so it failed a payload whose bytes arrived when others had that memory. It even granted credit to
peers that were already suspect, and freed that memory at once. And it withdrew unused extra credit after 2 s, so a payload that a paused
caller began before it had read the withdrawal needed free memory too. That third cause showed only after the others were fixed.

**Fix.** Such a node grants no payload to a suspect peer. The arguments of a detached call keep their memory, unless the caller's port is
closed. Any other payload may take its memory back from the reserve. Withdrawn extra credit stays valid, and counts as promised, until the peer has answered.

**Open.** If the reserve is used up too, an awaited call is `NotExecuted`, and a result is lost as `OutcomeUnknown`. Taking the memory anyway would
let peers that fall silent in turns exceed the limit without a bound, and never freeing it lets dead peers stop every large call.

**Cost.** A caller that falls silent during a detached call's transfer holds that memory until its lease ends. A silent peer's extra credit
narrows the windows of other streams for as long. With 75 such callers of 16 MB, a model that tested the fix saw healthy calls of that size refused for
a minute. That is kept, since those are `NotExecuted` and can be repeated, while freeing the memory loses detached calls.

Payloads within extra credit are admitted unchecked. After a pause of 70 callers, that model measured 1,504 MB against a limit of 1,074 MB; before, all
70 references broke. Beside 100 paused callers, an upload of 50 MB took 2.5 to 2.8 s instead of 0.35 s.

**Tests.** `rpc/tests/memory_waits.rs`. `complete_the_freed_arguments_of_a_suspect_caller_without_a_reserve`,
`keep_a_payload_within_the_limit_that_uses_withdrawn_credit` and `serve_a_healthy_caller_beside_the_detached_call_of_a_silent_one` are expected to fail.

**Later.** [Memory pools](../../decisions/streams/memory-pools.md) replaced this mechanism, and closed what was open between nodes of the new release.
