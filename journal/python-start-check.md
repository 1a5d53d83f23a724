# The start check of Python methods

The core counted a call as started once Python had it, so it could get a thread after its deadline or a revocation. The
dispatcher now calls `Context::check_start` just before the method.

In an overloaded FIFO queue, a check of the deadline alone starts each call too late to finish. So a call must have twice its
method's mean duration plus 50 ms left, but never more than it has waited. These constants were not tuned.

A concurrent method has already released its queue, so it is refused only after a revocation. Holding the queue instead would
cost a switch between threads for each call; that was not built.
