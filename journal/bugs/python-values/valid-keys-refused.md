# Python refused keys with two references to one object

**Found by** a model that tested the fixes of the Python package.

**Symptom.** `{(first, 1): 1, (second, 1): 2}` raised that the keys would arrive equal.

**Cause.** The new check for equal keys compared their `Debug` text, which has only the object's ID.

**Fix.** A key with a reference or stream is not compared.

**Test.** `test_keys_with_different_references_to_one_object_stay_distinct`.
