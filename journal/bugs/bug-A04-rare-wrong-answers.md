# A04: Rarer wrong answers and false errors

- State: fixed
- Test: `tests/cluster/test_sql_differential.py::test_statements_match_postgres[function_edge_cases]`
- Change: Several rare forms of subqueries, windows, grouping sets and functions give PostgreSQL's answer, or 0A000, instead of another answer.

**Found by** an earlier model-run comparison with PostgreSQL.

**Symptom.** Fifteen differences from PostgreSQL (A04, A05, A07, A08, A11 to A17, A22 to A25): stars and
column names of subqueries, the order of set-returning functions, repeated empty grouping sets, `ntile`, frame
offsets, `substring`, `to_char`, the largest interval, nested joins, -0, `coalesce`, and literals that look
like other syntax.

**Cause.** The analyzer compared and searched SQL text, and passed some forms to DuckDB whose meaning differs
there.

**Fix.** The binder compares trees, and the printer emits an equivalent form or 0A000. All fifteen
reproductions pass. The other tests are `select_lists.sql`, `window_arguments.sql`, `nested_joins.sql`,
`negative_zeros.sql` and `repeated_expressions.sql`.

**Cost.** An argument of `ntile` that varies within a partition is refused.
