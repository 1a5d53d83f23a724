# An optimized incremental build turned an absent deadline into one in the past

**Found by** a model that compared the simulator's traces of two builds of one commit.

**Symptom.** One seed of a cluster gave different results with `CARGO_INCREMENTAL=0` and `1`. At the first difference, a host had armed a timer to
cancel a handler with a stream, which has no deadline.

**Cause.** Rust 1.95 (LLVM 22.1.2) miscompiles `option.map(|time| time.min(limit))` for a wrapper of `NonZeroU64`, as `Time` was. For `None`, which is 0,
the minimum is 0 too, so the check is removed, and later code assumes that the result is not 0. With `-O -C incremental`, `is_some()` of that expression
is true for `None`. The project had the pattern in three places, two of them on the timers of acknowledgements and retransmissions. Small examples failed only in
incremental builds, also with a nightly 1.97, but nothing guarantees that.

**Fix.** `Time` stores its nanoseconds XOR a constant, so `None` is neither the least nor the greatest value, and `min` and `max` do not act on the stored bits.
A plain `u64` would have enlarged every link and export.

**Cost.** One more instruction in each comparison or sum. It was not measured.

**Test.** `absent_deadline_stays_absent_in_optimized_code` in `tercet-sim`. It failed in the default, incremental test build.
