# A detached call was discarded while the call ahead was within its deadline

Found by the model that tested ordering. Detached calls broke their reference after 130 s behind an upload that had just ended,
behind a call whose timeout was raised after its start, and behind a giver's call of 600 s.

**Cause.** The host computed the deadline of the call ahead once, at its start, and a fork had none. For calls that it had not
sent, the holder guessed by itself.

**Fix.** The host derives that deadline from the running call: from its present timeout or, with streams, from its caller's
`Expire`. A fork asks its parent before it breaks. Telling the forks of each change was rejected, since it costs a message for
each call and fork. A holder no longer decides: it asks the host to apply the same rule to its first unsent call.

**Test.** `rpc/tests/retention.rs`
