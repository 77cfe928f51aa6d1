# J801: The check of J401 refuses statements that had the right answer

- State: partly fixed
- Test: `tests/cluster/test_sequence_calls.py::test_subquery_reads_a_sequence_in_the_order_of_postgresql`

**Found by** a model-run test of the fix of J401.

**Symptom.** 0A000 for `(SELECT currval(...))` in `HAVING`, beside a limited `WITH` query with `nextval`, and in a
branch of `CASE`, `MERGE` or `ON CONFLICT` that no row takes.

**Cause.** `HAVING` ranked after the select list. The subquery overtook the `WITH` query that G201 inlines. DuckDB runs
a subquery even if its branch is not taken.

**Fix.** `HAVING` has the rank of the start of the select list, and no query is inlined beside a volatile subquery.
Exempting branches was rejected: a row that takes the branch would store the previous value again.

**Cost.** A subquery in an unused branch still fails with 0A000 if its statement advances the same sequence earlier in
the row.
