# A damaged record was served as a successful result

Found by a model that tested the build cluster. An emptied record was a hit with exit code 0 and no outputs, and a flipped bit
removed an output's executable bit.

**Cause.** A record's file held only the `ActionResult`, and the empty message is valid.

**Fix.** The file has a magic number, a version, and a checksum that also covers the key. A copy that fails the check makes the lookup a
miss, since it could have been the latest. Files of earlier releases are still read, unless they are empty or have unknown fields; other
damage to those cannot be detected.

**Tests.** `every_truncation_and_flipped_bit_is_detected` and `damaged_record_is_a_miss_until_it_is_replaced`.
