# Cache misses of a wide job

**Conclusion.** Prefetching a session's records takes about 8% from a job with 400 references, and writing calls while the program still makes them about 10% from
one with 4,000.
