# H313: A dump omitted release 1's indexes until their rebuild had ended

- State: fixed
- Test: `tests/cluster/test_concurrent_index.py::test_dump_has_an_unfinished_index`

Found by a model-run test. The status was 0.

**Cause.** pg_dump skips an index with `indisvalid = false`, which in PostgreSQL can be the remains of a failed build. Here it means only that a partition lacks an index of the present format, and the background always finishes that.

**Fix.** In a session with `row_security = off`, which pg_dump sets, `pg_index` shows each index as valid.

**Rejected.** A partition map does not tell an index of format 1 from a missing one, and operators and tests read `indisvalid` to follow the rebuild.

**Cost.** A dump during `CREATE INDEX CONCURRENTLY` has that index, unlike in PostgreSQL. Such a session computes `pg_index` for each query.
