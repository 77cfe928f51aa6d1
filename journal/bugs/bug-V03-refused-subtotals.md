# V03: Subtotals by prefixes or by age were refused

- State: fixed
- Test: `tests/cluster/test_sql_differential.py::test_statements_match_postgres[subtotal_reports]`

**Found by** a model-run comparison with PostgreSQL and release 2.

**Symptom.** `ROLLUP (substr(code, 1, 1), substr(code, 1, 2))`, two calls of `split_part`, and
`ROLLUP (due < current_date - 30, due < current_date - 60)` failed with 0A000. Release 2 answered them correctly.

**Cause.** [The comparison of keys](../grouping-set-keys.md) treated arguments as sets, any expression without a column as any
constant, and every `rtrim` as a cast.

**Fix.** Equally many arguments are compared by position, and two also swapped, as PostgreSQL inlines `1 + day`. A call that reads
the transaction's time is never folded, so it is compared by its structure. The first attempt did that only if both sides read the
time, and the swapped comparison then took `current_date` for 30.

**Still refused.** Keys that differ only in a parameter, a folded expression, an omitted argument or the inside of a subquery.
