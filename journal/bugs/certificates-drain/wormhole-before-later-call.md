# Later calls and other frames removed a gift's wormhole

Found by the models that tested the core and recorded histories. With the giver's link cut, a gift behind a call of one byte timed
out if a call of 2 KB directly followed the gift, or if 500 releases preceded the call.

**Cause.** The wormhole ended at the reference's last sent call, not at the fence. And every frame counted against `max_wormhole_bytes`.

**Fix.** Each sent call records where the frames before it end. A session keeps an upper bound on the unacknowledged bytes of its calls,
and only those count. Other frames travel with them, up to 64 KiB in all.

The calls on other references of that host still count. The host reads the channel in order, so the wormhole must hold them, and a burst
of gifts would otherwise take quadratic space. Only 64 gifts of a message have a wormhole, which keeps its frame within its limit.

**Failed attempt.** At first every certificate carried those frames. A model that reviewed the fix made 5,000 gifts behind 50 KB of replies, which
took 215 MB and filled the recipient. A session now sends eight such wormholes, and then four a second. The first that arrives serves every gift behind it.

**Open.** If calls and gifts alternate behind such frames, each gift needs a longer wormhole, and the ninth of a burst has none. It then needs the giver's link.
Exempting those would allow 40 copies of 64 KiB in each round trip. `carry_the_calls_between_many_gifts_behind_other_frames` is expected to fail.

**Cost.** Up to 256 KiB a second in a session that gives behind unacknowledged releases or replies.

**Test.** `rpc/tests/wormholes.rs`
