# Q102: Grouping sets merged two keys, and ignored a primary key

- State: fixed
- Test: `tests/cluster/test_sql_differential.py::test_statements_match_postgres[grouping_sets]`
- Change: Grouping sets accept the columns of a table whose primary key is in every set, and no longer merge keys that PostgreSQL keeps separate.
- Upgrade: `SELECT a x, a y ... GROUP BY ROLLUP (a, y)`, whose subtotals were wrong, fails with 0A000: select the items in a subquery in `FROM`. As in PostgreSQL, the key `day::timestamp > ts` does not match the select item `day > ts`: write both alike.

**Found by** a model-run test of query plans.

**Symptom.** Wrong subtotals for `ROLLUP (day::timestamp > ts, day > ts)` and for
`SELECT a x, a y ... GROUP BY ROLLUP (a, y)`. A false 42803 for `SELECT name ... GROUP BY id, ROLLUP (day)`.

**Cause.** The comparison of expressions ignored the function of a cast. The refusal of two select items with one
expression counted only those named by position or alias. The binder sought dependent columns only for a single set.

**Fix.** Casts with different functions differ. The refusal also covers the item that an expression key matches,
so that form is not answered. A primary key that is in every set determines the other columns, except as in Q104.
The tests include outer joins, windows, correlated subqueries and a primary key that one set omits.

**Cost.** None.
