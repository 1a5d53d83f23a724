# `--output` destroyed files

**Found by** a model that tested the operator's tools.

**Symptom.** `--output /dev/stdout >> FILE` replaced FILE. A dangling link was replaced instead of followed, a replaced
file lost mode bits, `--output absent/` was refused only after the call, and two names of one file lost a stream.

**Cause.** The command had its own copy of the file replacement, which resolved a descriptor's link and renamed a file
over its target.

**Fix.** It uses `ByteStream::save`, which it runs up to its first read before the call. What that refuses as no regular
file is appended to. A path that is the same file as standard output or error uses that descriptor, since a second
description would have its own offset.

**Tests.** `append_to_the_file_behind_a_descriptor`, `keep_the_mode_of_an_output_and_follow_its_link`,
`match_outputs_to_streams_in_order`.
