# A paced grant of a light class lasted minutes

**Conclusion.** A partition's [paced grant](../../decisions/streams/kernel-pacing.md) had its weight's share of the rate, and at least 32 KiB. With weights of 10,000 to 1 at 100 Mbit/s, simulated grants
lasted 235 and 335 s. The partition's long transfers wait for that end unless a refund shortens it, and the controller's rounds last as long. A grant now has at least a sixteenth of the free rate.

The classes keep their shares, since those follow from the number of grants. Eight simulated batch downloads that one interactive download interrupted took 1.33 times what the link needs, instead
of 1.63. The remainder includes a pause of 370 ms in the last stream, which was not traced.

**Test.** `limit_the_duration_of_the_paced_grant_of_a_light_class`.
