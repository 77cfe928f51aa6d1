# A02: Doubled sums, lost rows, a false comparison, the wrong relation and the wrong zone

- State: fixed
- Test: `tests/cluster/test_sql_differential.py::test_statements_match_postgres[grouping_sets]`
- Change: Correlated grouping sets and recursion, arithmetic at the limit of an integer type, and forward references in `WITH RECURSIVE` give PostgreSQL's answers.

**Found by** an earlier model-run comparison with PostgreSQL.

**Symptom.** A correlated ROLLUP doubled sums (A02, A19). Correlated recursion with arrays lost rows (A03,
A20). `x * -1 > c` was false at the limit of its type (A06, A21). A forward reference in WITH RECURSIVE read a
table of that name (A09). A prepared literal followed a later `SET TimeZone` (A10).

**Cause.** Three rewrites of DuckDB were unsound. WITH items were resolved in textual order, and a change of
the zone parsed the statement again.

**Fix.** DuckDB patches 05, 06 and 10; `with_order.cpp`; and the binder reads each literal once. All seven
reproductions pass. The other tests are `recursive_queries.sql`, `integer_comparisons.sql` and
`test_prepared_literals.py`.

**Cost.** `x + 1 > c` no longer prunes by `x`.
