# V02: An IN list with a float column compared exact numbers as floats

- State: fixed
- Test: `tests/cluster/test_sql_differential.py::test_statements_match_postgres[in_lists]`

**Found by** a model-run comparison with PostgreSQL and release 2.

**Symptom.** `total IN (123456789012345.678902, score)` matched the total 123456789012345.678901, also in release 2.

**Cause.** `compare_with_list` gave the whole list the type of `score`. PostgreSQL compares each item with a column by itself.

**Fix.** Such a list is divided whenever its type differs from the operand's. That needs no list of the casts that lose digits.
All 2,322 combinations of 13 numeric and 5 date and time values then gave PostgreSQL's result.
