# A read with `read_limit` returned damaged bytes with OK

- **Found by:** a model that read the code, and one that showed it on real processes.
- **Symptom:** A blob was overwritten during a limited `ByteStream.Read`, which ended with OK.
- **Cause:** The gateway dropped the shard's stream at the limit, and only that stream's end verifies it.
- **Fix:** The gateway reads the stream to its end, and sends only the bytes within the limit.
- **Cost:** The rest of the blob travels from the shard to the gateway. The shard already hashed all of it for each read.
- **Test:** `limited_read_fails_if_its_blob_is_damaged_meanwhile`.
