# Health checks waited for Python's handler threads

**Found by** a model that tested the fixes of the Python package.

**Symptom.** With any interceptor, `tercet health` and `evict` timed out while 64 `def` methods ran.

**Cause.** The fix of [interceptor-bypass](../python-values/interceptor-bypass.md) ran the interceptors of built-in calls in the pool
of the methods.

**Fix.** They have a pool of their own.

**Test.** `test_intercepted_health_check_needs_no_handler_thread`.
