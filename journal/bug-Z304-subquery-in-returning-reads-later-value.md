# Z304: A correlated subquery in RETURNING reads the nextval of a later row

- State: open
- Test: `tests/faults/test_open_bugs.py::test_script_has_the_outcome_of_postgresql[Z304]` (expected failure)

**Found by** a model-run comparison with PostgreSQL of the fix of [Z303](bug-Z303-sequence-calls-run-by-chunk.md). It was the one wrong answer among 1,152 generated statements.

**Symptom.** Only row 3 calls `nextval`, and `RETURNING (SELECT currval('s') WHERE id > 0)` gives rows 1 and 2 its value.

**Cause.** A correlated subquery is a join, which reads all outer rows first. The refusal of `currval` needs a write for several rows.

**Fix.** None has been built. Refusing a correlated read above a conditional write is left to try.
