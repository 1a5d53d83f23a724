# `writable()` missed its wake-up

Found by the model that tested the client helpers. A reference with one long call was never woken when other references freed the
peer's capacity.

**Cause.** A reference with any call waited only for its own calls.

**Fix.** It waits for its own calls only if those alone leave no capacity.

**Test.** `wake_a_reference_with_a_long_call_when_other_references_free_their_capacity`
