# F212: A computed bpchar value lost its trailing spaces

- State: fixed
- Test: `tests/cluster/test_statements.py::test_script_matches_postgres[stored_values]`

**Found by** a model-run test.

**Symptom.** `ALTER COLUMN TYPE bpchar`, an added generated column and an added default stored values without their
padding.

**Cause.** `format_cast_type` cast through `text`, to avoid the truncation of a cast to `char(n)`.

**Fix.** It casts to `bpchar` without a length.

**Cost.** None.
