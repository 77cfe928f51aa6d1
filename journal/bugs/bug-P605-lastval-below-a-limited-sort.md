# P605: lastval runs before a sort with LIMIT

- State: fixed
- Test: `tests/cluster/test_sequence_calls.py::test_read_whose_value_changes_between_rows_is_refused`

**Found by** a model-run test of the fix of P402.

**Symptom.** `lastval()` in a query with `ORDER BY` and `LIMIT` missed the write for an earlier row of its consumer.

**Cause.** It ran below the sort, which counted as one that PostgreSQL also completes first.

**Fix.** A select list with `currval` or `lastval` follows the sort and the limit, as one with `nextval` does. That replaces the condition of Z802. The report had a second form, a `WITH` query that a subquery reads after a serial default. There the plan of PostgreSQL decides, and docs/tables.md states the order.

**Cost.** With two rows the statement fails with 0A000. `LIMIT 1` still works.
