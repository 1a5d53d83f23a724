# The action cache ignored `root_directory_digest`

Found by a model that tested the build cluster. A result with only that field was never found, and one whose root `Directory` was
lost was a hit.

**Cause.** The check of a result's blobs followed only `tree_digest`.

**Fix.** It follows whichever of the two fields is set.

**Test.** `result_with_a_root_directory_is_found_while_its_directories_exist`.
