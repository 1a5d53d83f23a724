# The end of a stampede stalled a host with a large heap for 0.4 s

- **Symptom:** With 4 GB of heap, of which every second 16 KiB was free, a resident caller's call took 409 ms after 600 sessions had ended, and 85 ms the second time.
- **Cause:** `malloc_trim` ran on a thread of its own, but it locks each arena while it visits every free chunk, the application's too. The driver's next allocation waited.
- **Fix:** Trim only while at most 256 MiB is resident. Each free chunk has a resident header, so that bounds the work. The slowest call now takes 6 ms with 4 GB,
  and 15 ms with a heap of 200 MB, which is still trimmed to 133 MB.
- **Rejected:** `mallinfo2` to count the free chunks first, which walks them under the same lock. Never trimming, which leaves
  [58 MiB instead of 25](../../decisions/streams/stampede-transfers.md) after 5,000 uploads.
- **Cost:** A larger process keeps the pages that its sessions have freed, until it uses them again.
- **Test:** None in CI, since only a clock shows the stall.
