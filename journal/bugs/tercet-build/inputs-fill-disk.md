# Actions failed because their inputs together filled a worker's disk

- **Found by:** a model that tested the gateway and the workers on real processes.
- **Symptom:** 12 of 12 actions with 200 MB of inputs failed on a disk of 400 MB. An input that fitted nowhere was `UNAVAILABLE` after 125 s.
- **Cause:** A disk that filled before the command started was not the job's interruption, so the job never stated its size or ran alone.
- **Fix:** A failure of the disk during the downloads is an interruption, whose size is at least that of the inputs.
- **Cost:** Space is still not reserved, so such jobs can fail three times before they run alone.
- **Test:** `input_that_fills_the_disk_interrupts_its_job_with_its_size`.
