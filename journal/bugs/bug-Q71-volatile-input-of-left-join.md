# Q71: A LEFT JOIN evaluates volatile calls too often or too rarely

- State: fixed
- Test: `tests/cluster/test_sql_differential.py::test_statements_match_postgres[volatile_subqueries]`
- Change: An uncorrelated volatile subquery runs once as the input of a `LEFT JOIN` with a subquery in its condition, or in a row comparison. A volatile condition of `LEFT JOIN LATERAL` runs for each pair of rows.

**Found by** a model-run test of the fixes for refused forms.

**Symptom.** `gen_random_uuid()` in the right input gave one value for each left row, not for each right row.
Running volatile subqueries for each outer row had extended this to further conditions.
`LEFT JOIN LATERAL (SELECT 1) s ON random() < 0.5` matched all rows or none.

**Cause.** The printer moves such a condition into a filter on the right input. If that makes the input
correlated, DuckDB evaluates its topmost projection for each outer row. If not, the filter runs once.

**Fix.** Each uncorrelated volatile FROM item or compared subquery gets a further projection on top. A volatile
condition stays in the join unless it or the right input reads a left column.

**Cost.** None.
