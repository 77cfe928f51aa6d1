# Q13: A date compared with an instant in a repeated midnight hour

- State: fixed
- Test: `tests/cluster/test_sql_differential.py::test_statements_match_postgres[date_comparisons]`
- Change: A date compares correctly with an instant on a day whose midnight is repeated or skipped.

**Found by** a model-run test of SQL.

**Symptom.** In Atlantic/Azores, `due_on <= '2025-10-26 00:30+00'` included 26 October.

**Cause.** The comparison is rewritten to one of dates so that it prunes. That assumed that a day's midnight
precedes all its instants.

**Fix.** Two functions compute the enclosing dates from the converted midnights. That also covers the day that
Pacific/Apia skipped. The lookup path uses wider bounds and rechecks each row.

**Cost.** None.
