# A gift outlived its grant while it waited at its giver

Found by the models that tested authority and recorded histories. A gift with a lifetime of 1 s waited 10 s for credit, and then
worked. The recipient chose that delay by not answering an earlier call.

**Cause.** The lifetime started when the certificate was computed, or when the host forked the giver's own object.

**Fix.** A gift records the time with its fence, and its certificate states the rest of the lifetime. That covers placeholders,
calls on promises, backoff and `gift_lifetime`. Each lookup of a publication is still a new gift, with a new lifetime.

**Test.** `count_the_lifetime_of_a_gift_that_waits_at_its_giver_from_when_it_was_made`
