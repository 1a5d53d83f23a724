# `--then` timed out beside a flowing upload, `--recipient` printed an expired certificate, and `ping` failed for a live host

**Found by** a model that tested the clients.

**Symptom.** (1) The `--then` call timed out behind a first call with 10 MB of JSON on a slow link, and (2) while it
waited for the upload of a first call that had returned. (3) A result with a reference and a stream of 35 s printed a
certificate that had expired, with status 0. (4) `ping` exited with 3 if an interceptor refused `$describe`.

**Cause.** (1) Only `$file` and `$messages` counted as uploads. (2) The second call's timeout ignored the first call's
uploads. (3) Certificates were issued beside the downloads, and printed after them. (4) Only `NotGranted` counted as a
reply.

**Fix.** (1) A first call with more than 16 KiB is awaited. (3) Certificates are issued after all transfers. Doing the same
for object IDs failed a complete download whose host shut down meanwhile, so those are still read at once. (4) A refusal
is a reply.

**Open: (2).** Extending the second call's timeout while the uploads last was tried and undone. An explicit timeout is not
restarted by a large result, which then failed, and the call's streams kept the extended value. Waiting for the uploads
first would hang a method that starts to read them.

**Tests.** `start_the_timeout_of_the_second_call_after_the_large_arguments_of_the_first`,
`issue_a_certificate_after_the_transfers_of_its_call`, `print_a_reference_that_breaks_during_the_transfers_of_its_call` and
`reach_a_host_that_requires_a_key_and_metadata`. `keep_a_second_call_that_waits_for_the_upload_of_the_first` is expected to fail.
