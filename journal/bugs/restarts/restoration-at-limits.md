# A takeover within the limits broke references with `Limit`

Found by two models that tested real processes. At 55% of the default `max_references`, 173,000 of 1.1 million references broke. A second takeover broke 4,200 of
10,000 at 80% of `max_sessions`.

**Cause.** A restoration had two permits until its object was loaded. A holder dialled once for each generation of its tokens. It repeated only `LoadFailed`.

**Fix.** The export has the only permit, and remains until its request is answered. One session restores all generations. `Limit` is repeated like `LoadFailed`.

K460 remains: the shares of the tree of gifts apply to restorations in their new order. The token of a released reference stays valid, so an exemption would let one holder fill its
successor. Only stored counts of each branch could tell the two apart, and the host writes nothing for a handoff.

**Tests.** `count_a_restoration_once_and_until_its_load_has_ended`, `repeat_a_restoration_that_exceeds_max_references`,
`restore_the_tokens_of_several_generations_in_one_session`.
