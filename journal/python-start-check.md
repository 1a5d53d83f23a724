A concurrent method at first released its queue when Python received it, so it could not be refused for its deadline. With a
blocked event loop it started late, and a later `def` method could overtake it (`[3, 5, 4]` in the test). It now holds the queue
until its check, as a Rust handler does until its first poll (`DynamicObject::DEFERS_START`). That costs a switch between threads
for each call: with 64 in flight on one reference, 33,000 echoes a second (28,000–48,000) instead of 53,000 (43,000–70,000), in
three alternating runs on a busy machine. Refusing without holding the queue was rejected: later calls would already have started
behind one whose caller may have detached it.

A detached call and one that a gift waits for still start after their deadline, as in Rust, because later calls rely on them. A
revocation refuses every kind.
