# Q08: An upsert gives a false 21000, and skips a NOT NULL check

- State: fixed
- Test: `tests/cluster/test_sql_differential.py::test_statements_match_postgres[conflict_conditions]`
- Change: `ON CONFLICT` checks `NOT NULL` on the proposed row, even if that conflicts.
- Upgrade: Give each `NOT NULL` column without a default a value in an upsert, also if the row exists.

**Found by** model-run tests of SQL and of storage.

**Symptom.** Duplicate keys failed although `WHERE` rejected the first. A conflicting row with NULL in a NOT
NULL column updated the stored row.

**Cause.** Duplicates were counted before the condition, and only written rows were checked for NULL.

**Fix.** The count starts at the first row that passes the condition. The generated query checks every
proposed row before it joins the table.

**Cost.** One test for each NOT NULL column of a proposed row. Its error does not quote the row.
