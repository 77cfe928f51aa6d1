# M07: operator new threw inside DuckDB

- State: fixed
- Test: `tests/cluster/test_planning_limits.py::test_refuses_planning_beyond_budget`

**Found by** reading the journal.

**Symptom.** None observed in 112,000 statements; a crash was possible.

**Cause.** Release 1 ended planning by throwing from `operator new`, at points where DuckDB is not
exception-safe.

**Fix.** `operator new` only counts. Planning ends at explicit checkpoints; see
[duckdb-source-build.md](../duckdb-source-build.md).

**Cost.** The limit can be exceeded by what is allocated between two checkpoints.
