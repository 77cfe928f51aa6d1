# Q53: A character parameter in an IN list matches other rows

- State: fixed
- Test: `tests/cluster/test_sql_differential.py::test_statements_match_postgres[parameter_types]`

**Found by** a model-run test of SQL answers.

**Symptom.** `code IN ($1, ...)` ignored the padding of the wrong operands, and a cast of `character[]` gave
0A000.

**Cause.** The fix of Q02 decided once for the whole list, and refused the cast.

**Fix.** Such a list gives its constants a common type and compares each column by itself. The cast and
`nullif` remove the padding. `min` and `max` have no overload for `character`, and return text without it.

**Cost.** None.
