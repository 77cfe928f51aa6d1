# J701: RESTORE ignores the setval that followed the load of the restored rows

- State: fixed
- Test: `tests/cluster/test_restore_meaning.py::test_restore_skips_a_set_position_below_the_limit`

**Found by** a model-run test.

**Symptom.** The sequence repeated the restored IDs. The second fix of H605 caused it.

**Cause.** A position of `setval` counted only after a write of the table since the restored position.

**Fix.** Each position of `setval` counts, unless it exhausts the sequence.

**Cost.** A restore skips to a corrected `setval` below the limit. Another `setval` undoes that.
