# Q20: AKST is unknown, and the array limit counts a batch

- State: fixed
- Test: `tests/cluster/test_sql_differential.py::test_statements_match_postgres[zone_abbreviations]`
- Change: All North American and European zone abbreviations are known, and the limit on array elements applies to each array.

**Found by** model-run tests of SQL and of stress.

**Symptom.** `AT TIME ZONE 'AKST'` gave 22023. 2,000 arrays of 9,001 elements gave 54000.

**Cause.** The table had 19 abbreviations. The limit was applied to the offset of an array in its batch.

**Fix.** The table has all of PostgreSQL's abbreviations for Europe and North America. The limit applies to
one array, and the memory budget bounds a batch (`test_large_aggregates.py`).

**Cost.** None.
