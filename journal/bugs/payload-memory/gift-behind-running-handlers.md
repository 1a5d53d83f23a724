# A gift waited too long for its giver's handlers, or lifted their limit

Found by the models that tested ordering and authority. Behind 4,200 long polls on another reference, of which one ended every 1.5 s,
a gift waited 15.5 s and not 2 s. And a caller that gave a reference to itself ran 15,000 handlers, not 4,096 (`handler-count`).

**Cause.** The 2 s counted from the last moment at which any call of the session could start. After that, nothing was limited.

**Fix.** The 2 s count while gifts wait. The calls before a gift may then use twice the session's limits on handlers and replies,
since its recipient could use as much in a session of its own. A gift within the same session lifts nothing, since its own calls
would wait for the same limits. Results are still discarded only for a giver that acknowledges nothing.

A handler that ends is first replaced by a call that a gift waits for. So both rules hold whenever the calls before the gift can pass
through the handlers that end within 2 s.

**No design keeps both rules in every case.** Let 4,097 long polls precede the gift on its reference. Order requires that all start
before the gift's first call. Then either 4,097 handlers run, or the gift waits for ever, or it fails although its recipient has seen
`ready()`. A reserve inside the limit only moves that case, and would stall a caller with exactly 4,096 long polls. The excess costs the host
no more than the recipient's session could. A gift behind more than 8,192 running handlers waits for some to end, as it would for any earlier call.

**Test.** `open_a_gift_while_its_givers_other_handlers_finish_slowly`, `give_a_free_handler_to_the_calls_before_a_gift_first` and
`limit_the_handlers_that_a_gift_can_start`. `keep_the_limit_on_handlers_while_another_sessions_gift_waits` is expected to fail.
