# An input tree of 1 MB took 1.2 GB in the gateway

- **Found by:** a model that tested the gateway and the workers on real processes.
- **Cause:** 400 directories shared one link with a target of 1 MB, which the gateway copied for each. Only the worker refused it.
- **Fix:** The gateway refuses a target above `PATH_MAX`.
- **Test:** `long_link_target_is_refused_before_its_tree_is_expanded`.
