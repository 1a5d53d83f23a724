# Removing one of a list's directories stopped a gateway's writes

Found by a model that tested the operator's tools. A regression of [bug-resumed-gateway.md](bug-resumed-gateway.md): every upload and miss failed until the gateway restarted.

**Cause.** The directory counted as a new file that cannot be read, so the lease on the list was never renewed.

**Fix.** A directory that is absent leaves the list current, unless its disk is unmounted or the list has no other file. Its nodes stay, as before.

**Test.** `client_confirms_writes_after_one_of_its_list_directories_is_removed`.
