# Limits that no fix can remove

**Conclusion.** Snapshots, a suspect caller's results, leaked URIs and idle holders have limits that no fix removes.

Models that tested the project listed four limits that the manual states. Each was examined for a fix.

## A restored snapshot runs a call twice

Take a snapshot while a call is in a host's queue, let the host run it, and restore the snapshot. The restored process has the same
memory as one that was only paused, and needs no further input to start the call. A paused process must start it, so nothing inside
the process can tell the two apart. A question to the caller does not help either: it may be cut off or dead, and a gift must work
without its giver. Only a counter outside the snapshot, written before each call, would. That is storage that the library does not have.

## A suspect caller loses results beyond its share

A caller sends more calls than its share of the host's memory has room to answer, and falls silent. The host can keep the results,
leave their handlers unpolled, or discard the results. Keeping them lets any dead peer hold unbounded memory for a lease. Unpolled
handlers keep the application's locks, and the gifts behind them, for a lease. A discarded result is reported as `OutcomeUnknown`,
which is true. So the host discards, and only beyond the share. The manual had said of `Suspect` that nothing is lost yet; it now
says that the reference is not broken.

## A leaked URI needs a new name

A URI's secret is a function of the key and the name, so that URIs survive a restart without stored state. Another secret therefore
needs another name or key. No restart is needed if the published reference is revocable:
`revoking_a_published_reference_ends_its_lookups_and_their_gifts`. `unpublish` itself keeps the references that were obtained,
because programs use it to admit no further clients.

## A holder that only renews its lease keeps an object

To a host, such a holder is the same as a worker with a long job that has not called yet. Only the application knows which it is,
and says so with a lifetime, a revoker or `evict`. A gift has `gift_lifetime` by default, and
`gift_lifetime_ends_everything_that_a_recipient_has_obtained_through_the_gift` checks that the recipient cannot extend it: by
results, pipelined results, streams, a gift to itself, or a trip through the host. A reference that the host itself passes has no
default lifetime, since a scheduler's references to its shards would then break daily. A session has at most `max_references_per_peer`.
