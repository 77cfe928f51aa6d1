# Q104: Grouping sets confuse a column with its cast

- State: open
- Test: `tests/cluster/test_sql_differential.py::test_grouping_sets_distinguish_a_column_from_its_cast`
- Known issue: If a query groups by a column or its table's primary key, and by a cast of that column in only some sets, as in `GROUP BY name, ROLLUP (name::text)`, other uses of the column can be NULL in different subtotals than in PostgreSQL, or fail with 42803. Compute the cast in a subquery in `FROM`.

**Found by** random queries that checked the fix of Q102. It is older than that fix.

**Symptom.** With those keys, `upper(name)` keeps its value in the subtotal, where PostgreSQL gives NULL. With
`GROUP BY id, ROLLUP (name::text)`, the `varchar` column `name` is NULL there, where PostgreSQL keeps its value.

**Cause.** PostgreSQL matches keys after it adds implicit casts. The binder matches them before, and compensates
only by matching an ungrouped `varchar` column to its cast to `text`.

**Fix.** None. Treating the column as determined by the primary key made `upper(name)` wrong beside `id` too, so
the fix of Q102 excludes such columns. Matching keys at every implicit cast was not tried.

**Cost.** None.
