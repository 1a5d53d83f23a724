# On a link whose delay varies, outgoing transfers get less than before (open)

**Found by** the simulator's test of a varying delay, which required 8 Mbit/s of a link of 20 in one seed, and got 7.2.

| Code | Outgoing Mbit/s in ten seeds: mean (range) |
|---|---|
| 6794f40 | 9.1 (7.1–10.2) |
| Before 75328e6 | 7.8 (7.0–8.4) |
| 75328e6, which made the test fail | 8.0 (7.0–8.9) |

No call or gift failed in those runs, and incoming transfers kept about 10 Mbit/s. So an earlier change of the scheduler lowered the rate, and
the test's one seed had passed by chance. The change was not identified.

**Tried.** A longer wait for the dial in 75328e6 changed nothing on average, and one of its runs had six errors.

**Tests.** `varying_delay_fails_no_gift_on_a_full_link` is weaker until this is fixed: it requires 6.5 Mbit/s outgoing instead of 8.
`varying_delay_leaves_most_of_the_unscheduled_rate` requires a mean of 8.8 in ten seeds, and is expected to fail.
