# `tercet call` refused the fields of a flattened parameter

**Found by** a model that tested the clients.

**Symptom.** The command exited with 2 for every field of a `#[serde(flatten)]` parameter.

**Cause.** The description gives such a parameter an empty name, and the check of argument names took that literally.

**Fix.** The names of such a method are not checked. The same model reported two documented behaviors, which the manual
now states where a user meets them: a pipelined `--then` call shares the time of the first, and a 65th command with one
key ends the session of an earlier one.

**Tests.** `pass_the_fields_of_a_flattened_parameter`.
