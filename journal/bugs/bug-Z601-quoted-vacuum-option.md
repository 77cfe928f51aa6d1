# Z601: `VACUUM` ignores a quoted or misspelled `FULL`

- State: fixed
- Test: `tests/cluster/test_history.py::test_vacuum_reads_quoted_options`

**Found by** a model-run test.

**Symptom.** `VACUUM ("full")` and `VACUUM (FUL)` succeeded without a rewrite, so an erasure kept its value. `FULL 'true'` was a syntax error.

**Cause.** The grammar matched only the keyword, and accepted any other word as an option without an effect.

**Fix.** Names and values are decoded as in PostgreSQL. An unknown option, or a value of `FULL` that is not Boolean, fails with 42601.

**Cost.** None.
