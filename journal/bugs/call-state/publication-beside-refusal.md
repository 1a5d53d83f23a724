# A lookup overtook the calls before its publication

- **Found by:** a model that tested the core on real processes.
- **Symptom:** A client's call ran before the host's earlier detached call, if the host had published while it held an unread refusal.
- **Cause:** The publication took the position of the failed fence, which is 0.
- **Fix:** It ignores unread refusals when it takes its fence.
- **Test:** `order_a_publication_behind_earlier_calls_although_a_refusal_is_unread`.
