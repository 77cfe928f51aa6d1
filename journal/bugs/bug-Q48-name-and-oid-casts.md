# Q48: Casts to name and oid, and the order of two errors

- State: fixed
- Test: `tests/cluster/test_sql_differential.py::test_statements_match_postgres[function_edge_cases]`
- Change: A cast to `name` truncates to 63 bytes, and casts between `integer` and `oid` wrap as in PostgreSQL.

**Found by** a model-run test of queries.

**Symptom.** `::name` kept more than 63 bytes, casts between `integer` and `oid` gave 22003 beyond 2^31, and a
negative LIMIT hid the error of a negative OFFSET.

**Cause.** Input had no rule for `name`, the casts were range-checked, and the limit was checked first.

**Fix.** Input truncates a name at a character boundary, the casts keep the 32 bits, and the offset is checked
first.

**Cost.** None.
