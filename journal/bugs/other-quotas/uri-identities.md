# Invented identities took every reference

Found by the model that tested authority. One process connected through a URI with 8 keys and took all of `max_references`. No gift of
another giver worked.

**Cause.** Each node ID that looked a URI up had its own branch under the root, and could take 64/65 of what was free.

**Fix.** A publication has a branch, so all holders of one URI together get what one had: references, sessions and bytes. That protects
the holders of other URIs. Among those of one URI, only age tells an honest key from an invented one. So they leave an eighth of their
references free, from which the k-th oldest can take up to `max_references` / 128 k. Later identities cannot reduce that.

A steeper threshold was rejected: each further identity still takes a fixed fraction of what is left.

**Cost.** The holders of one URI and their recipients get 8/9 of `max_references`, and 128/129 of `max_sessions`.

**Test.** `keep_a_givers_share_of_references_among_invented_identities`
