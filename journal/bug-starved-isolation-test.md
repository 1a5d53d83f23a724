# An isolation test failed on an overloaded machine

- **Found by:** a model that ran the tests beside other work.
- **Symptom:** `thousands_of_concurrent_streams_on_one_reference_succeed` exceeded its timeout of 55 s. It does so every time beside
  20 busy loops on its core.
- **Cause:** The test, not the system. The timeout detects a hang, but counted the time without a core. Beside those loops all
  8,000 transfers succeed within the memory limit, in 166 s and with 7.9 s of CPU; alone they take 4.5 s.
- **Fix:** The time that the test's thread waits for a core does not count.
