# An output of the wrong type was cached

Found by a model that tested the build cluster. A directory at an entry of `output_files` succeeded; the API requires
`FAILED_PRECONDITION`.

**Cause.** The gateway merged `output_files` and `output_directories` into one list of paths.

**Fix.** It compares each output with its declared type, and a link by its target, which the worker now reports.

The same model suspected three needless refusals, which all reproduced: an output such as `../out` inside the action's directory, an
output behind an input link, and an `UpdateActionResult` or `WriteRequest` over 4 MiB. They are now accepted.

**Tests.** `output_must_have_its_declared_type`, `output_can_be_above_the_working_directory`, `output_can_be_behind_an_input_link` and
`requests_can_exceed_the_default_limit_of_grpc`.
