# Three tests that failed under load

| Test | Reproduced | Cause | Replacement |
|---|---|---|---|
| `timeout_is_unknown_and_signals_handler` | 2 of 300 runs, beside 23 other tests on two cores | Its 50 ms passed before the handler started, so the call was rightly dropped | It repeats a dropped call with a longer timeout |
| `reader_that_slows_down_inside_a_chunk_does_not_time_out` | 3 of 8 runs at the lowest priority | Its only thread did not run the nodes for 2 s | One node under paused time. It still fails if the reader reports no progress after its timer. |
| `unread_streams_hold_no_buffers_and_block_nothing` | Most runs, also without load | Its bound of 16.8 MB covered 3,000 streams, and transfers whose peak depends on timing | 14 MiB for the streams, and 6 MiB for the transfers |

The 3,000 streams took 13.0 to 13.2 MB on both nodes at 37435fa3, and take 13.5 to 13.9 MB now. That growth of about 200 bytes a stream was not traced.
