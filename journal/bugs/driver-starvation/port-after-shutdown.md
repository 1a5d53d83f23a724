# A node's port could stay bound after `shutdown` had returned

**Symptom.** On a busy machine, a node that started on the port of one that had just shut down got "Address already in use".

**Cause.** The watchdog replaces a driver that the kernel has preempted for 50 ms. If that driver was in a send, it still held the socket
when its successor ended, and the shutdown did not wait for it. An offload thread can hold the socket in the same way.

**Fix.** A partition ends only when the last owner of its socket has dropped it. Neither owner runs user code while it holds the socket.

**Test.** `uri_survives_restart_and_references_do_not::multi_thread`, 800 times with 40 copies on two cores: 132 failures before, and none after.
No test forces the preemption.
