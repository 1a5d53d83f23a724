# One action's owner and extended attributes reached another's cached output

- **Found by:** a model that tested the gateway and the workers on real processes.
- **Symptom:** An action ran `chown` and `setxattr` on a large input. The next one archived that input with both.
- **Cause:** The file was kept for the next job if its inode, links and length were unchanged.
- **Fix:** Its owner and the names of its attributes must be unchanged too. The change time would cover them, but can miss a change within one tick of the clock.
- **Test:** `input_with_a_new_extended_attribute_is_not_kept`.
