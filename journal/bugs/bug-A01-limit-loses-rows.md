# A01: LIMIT over GROUP BY, DISTINCT or UNION loses its rows

- State: fixed
- Test: `tests/cluster/test_sql_differential.py::test_statements_match_postgres[subquery_limits]`
- Change: A `LIMIT` over `GROUP BY`, `DISTINCT` or `UNION` no longer loses its rows when a filter or join follows.

**Found by** an earlier model-run comparison with PostgreSQL.

**Symptom.** A subquery with `LIMIT` and no `ORDER BY` returned no rows if a filter or join followed, so a
write of such a batch changed nothing. A18 is the same bug.

**Cause.** A filter or join of DuckDB buffers small chunks, and a streaming limit ended the pipeline without
flushing them.

**Fix.** DuckDB patch 03 turns that buffer off after a streaming limit. The reproductions of A01 and A18 pass.

**Cost.** Smaller chunks after a limit.
