# P703: Multi-row statements filled the record of parameter types

- State: fixed
- Test: `tests/cluster/test_migrated_types.py::test_wide_statements_do_not_prevent_a_new_description`

**Found by** a model-run test of the fix of [Z901](bug-Z901-type-between-two-migrations.md), which caused it. No release has it.

**Symptom.** After 400 multi-row INSERT texts, every statement behind a pooler failed with 0A000 after a type change, as before the fix of H202.

**Cause.** All statements shared 8 MiB, and a recorded one was discarded when its new types did not fit.

**Fix.** Statements with more than 64 parameters have their own 8 MiB, and each part reserves 2 MiB for the new types of recorded statements.

**Rejected.** Eviction would forget a type that a client still encodes.

**Cost.** Up to 20 MiB. A text that arrives after its part is full still needs a new Parse after a type change; the manual states that limit.
