# A caller of the class `default` got another's class

- **Found by:** a model that tested authority and shared resources on real processes.
- **Symptom:** A host returned a reference to its own object that a scheduler had passed as `interactive`, and the result kept that class.
- **Cause:** `default` was stored as no selection, so the stored reference's class was inherited.
- **Fix:** A result and a lookup select their class, even the default one.
- **Test:** `returned_reference_has_the_default_class_of_the_called_one`.
