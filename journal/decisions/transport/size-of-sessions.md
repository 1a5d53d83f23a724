# The sizes of exports, sessions and links

**Conclusion.** Moving rarely used fields returned exports and sessions to their allocation classes; a link stays 16 bytes above its own.

Fixes had grown three records beyond their allocation classes.

| Record | 0.2.0 | After the fixes | Now | Change |
|---|---|---|---|---|
| `Export` | 224 | 248 | 224 | Two times that matter only while calls exist moved into the allocation of those calls, and one flag into padding. |
| `Session` | 640 | 648 | 640 | Four counters have 32 bits. |
| `Link` | 640 | 656 | 656 | None. |

A link's new fields are in use on every path, and its padding is spread over eight components. It would need 16 bytes less to gain anything.
The cost is 16 bytes a session with glibc, and 128 with an allocator whose next class is 768. A held reference and an outgoing call have grown by
16 bytes each, for the end of their wormholes and for the interruption of callbacks.
