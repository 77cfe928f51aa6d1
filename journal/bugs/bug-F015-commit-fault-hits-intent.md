# F015: A fault that was meant for a COMMIT slot could hit its INTENT

- State: fixed
- Test: `tests/tools/test_store_emulator.py::test_rule_selects_the_first_slot_with_a_record_type`

Found by CI. `test_commit_that_lands_just_before_the_fence_is_kept` failed in one full run under AddressSanitizer.

**Cause.** `add_commit_fault` predicted the slot as the last one plus 2. A `COLLECTED` record in between shifted it.

**Fix.** A rule of the emulator can select the first slot that has a record of a type, and then keeps that key. All 14 uses select `COMMIT`. One test
of a restore computed the key itself, and now takes it from the rule.
