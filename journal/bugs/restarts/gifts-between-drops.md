# A takeover failed valid gifts with `CallDropped`

Found by two models that tested real processes: an unsent gift before a refused call, and a lazy gift between two expired calls.

**Cause.** The holder took any drop for a lost call at position 0, and the handover record merged a reference's drops into one range.

**Fix.** Both keep the exact ranges, in `FailedFences`. The record appends them, so release 0.4.0 still reads the merged one.

**Cost.** A holder keeps 1,024 ranges for a reference. A restart can still fail a gift that has stayed unsent through more drops than that.

**Tests.** `fail_only_the_unsent_gifts_that_require_a_dropped_call`, `refuse_only_the_inherited_certificates_that_require_a_dropped_call`.
