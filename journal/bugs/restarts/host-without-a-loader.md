# A host without a loader breaks the references that arrive before its `host_persistent`

- **Found by:** a model that tested the operator's tools.
- **Cause:** A missing loader counted as a loader that had returned `None`.
- **Fix:** It counts as a failed load, so holders try again. An unredeemed gift that arrives that early still fails.
- **Test:** `reference_waits_for_a_host_without_a_loader_to_host_its_key`
