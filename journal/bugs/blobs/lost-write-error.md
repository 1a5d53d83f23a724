# A blob's `save` returned `Ok` for a corrupt file after one failed write

- **Found by:** a model that tested blobs on a faulty device.
- **Symptom:** Beside five peers, or while the host restarted, 128 KiB to 8 MiB of a confirmed file were wrong on the disk.
- **Cause:** The read task that awaited `fdatasync` owned its handle. Aborting that task discarded the error, which the kernel reports only once.
- **Fix:** [The file keeps its first error](../../decisions/streams/one-file-module.md), and refuses its commit. A save whose file has failed removes it.
- **Test:** `tests/disk_faults`: `failed_synchronization_is_reported_although_the_read_that_awaited_it_was_aborted`, and the four `save_of_…_reports_each_failure`.
