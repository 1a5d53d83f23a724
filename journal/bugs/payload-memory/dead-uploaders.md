# Peers that stopped during their large calls stalled every other large call

Found by a model that tested the core. Four seconds after 200 callers had stopped during calls of 2 MB, healthy calls of 4 MB took 37 to
62 s, and gifts behind them timed out.

**Cause.** The sessions of the stopped peers still asked for allowances. Their remainders were the shortest, so they got nearly every grant and
delivered nothing. Only the sender of a stream checked for a suspect peer.

**Fix.** While the link is contended, a suspect peer's session takes no allowance in either direction, and asks again once the peer answers. In the simulator, a call of 2 MB
beside 50 stopped peers took 28 s incoming and 1.4 s outgoing, and now takes 0.24 s, as it does without them.

**Test.** `peers_that_stop_during_large_calls_do_not_delay_a_healthy_one`
