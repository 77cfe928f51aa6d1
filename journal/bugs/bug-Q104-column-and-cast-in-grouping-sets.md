# Q104: Grouping sets confused a column with its cast

- State: fixed
- Test: `tests/cluster/test_sql_differential.py::test_refuses_queries_that_duckdb_answers_wrongly_or_cannot_plan`
- Change: Grouping sets over a cast, as in `GROUP BY name, ROLLUP (name::text)`, give NULL in the same subtotals as PostgreSQL.
- Upgrade: A few uses of a cast that is a key of grouping sets fail with 0A000, such as `ROLLUP (id::text) HAVING id || 'x' = ...`, or the cast of an outer column: compute the cast in a subquery in `FROM`. As in PostgreSQL, `ROLLUP (credit::numeric + 1)` does not match the select item `credit + 1`: write both alike.

**Found by** random queries that checked the fix of Q102. It is older than that fix.

**Symptom.** With `GROUP BY name, ROLLUP (name::text)`, `upper(name)` kept its value in the subtotal, where PostgreSQL
gives NULL. With `GROUP BY id, ROLLUP (name::text)`, the `varchar` column `name` was NULL there, where PostgreSQL keeps
its value.

**Cause.** PostgreSQL matches keys after it adds implicit casts, and again after its planner simplifies them. The binder
matched them before. DuckDB then matched whatever printed alike, including casts that PostgreSQL does not add.

**Fix.** `match_cast_keys` repeats both matches for a query with grouping sets, and refuses the forms whose result
depends on PostgreSQL's plan. Expression keys are projected below the grouping, so DuckDB matches none itself.
A first attempt with a single match made `length(name)` wrong beside the key `length(name::varchar)`.
With grouping sets, a column of `JOIN USING` between two types also reads the input that PostgreSQL chooses.
Of 63,771 random queries, 3,493 had different rows before, and 13 afterwards: the rounding of a float sum, `1` or `1.00`
from `DISTINCT`, and two in which PostgreSQL contradicts its own answer for the same grouping in a subquery.
Of those that had matched, 92 are refused and none is wrong.
`grouping_sets.sql` has a statement for each class. See also Q105.

**Cost.** One more projection for grouping sets over expressions, and the refusals.

**Superseded** by [the rules for keys of grouping sets](../grouping-set-keys.md), which refuse more of these forms.
