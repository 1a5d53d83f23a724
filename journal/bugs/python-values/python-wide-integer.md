# Python could not send an integer that it had received

- **Found by:** a model that compared the documents.
- **Symptom:** An integer beyond 64 bits arrived in Python, and raised `OverflowError` when it was sent on.
- **Cause:** The conversion predated the encoding of 128 bits.
- **Fix:** Python sends the range of `i128`, as `Value` does.
- **Test:** `crates/tercet-python/tests/test_values.py`: `test_integer_of_128_bits_round_trips`.
