# M21: ORDER BY with 100,000 keys ignored the timeout

- State: fixed
- Test: `tests/cluster/test_limits.py::test_refuses_statement_beyond_limit`
- Change: `ORDER BY` with more than 1,664 keys gives 54011, as in PostgreSQL.
- Upgrade: Reduce an `ORDER BY` to at most 1,664 keys.

**Found by** a model-run test of a lead.

**Symptom.** A core stayed busy for 6 s after 57014, with 3 GB resident.

**Cause.** DuckDB builds its sort's vectors for all keys without a checkpoint, and their number had
no limit.

**Fix.** Repeated keys of a query are omitted, and the others are limited like the columns of a
result.

**Cost.** None.
