# J801: The check of J401 refuses statements that had the right answer

- State: fixed
- Test: `tests/cluster/test_sequence_calls.py::test_subquery_in_an_unused_branch_does_not_fail`

**Found by** a model-run test of the fix of J401.

**Symptom.** 0A000 for `(SELECT currval(...))` in `HAVING`, beside a limited `WITH` query with `nextval`, and in a
branch of `CASE`, `MERGE` or `ON CONFLICT` that no row takes.

**Cause.** `HAVING` ranked after the select list. The subquery overtook the `WITH` query that G201 inlines. DuckDB runs
a subquery even if its branch is not taken.

**Fix.** `HAVING` has the rank of the start of the select list, and no query is inlined beside a volatile subquery.
A subquery in the result or the written row has a guard, which runs when a row uses its value. The errors of its reads
wait for that guard, which also fails if the sequence has been written since the read. That found a wrong value beside
`LIMIT` or `ORDER BY`, where the subquery was computed with the sorted rows. A subquery without `FROM` is replaced by its
output if all writes of the statement precede it in every row.

**Rejected.** Exempting branches: a row that takes one would store the previous value. Inlining every subquery without
`FROM`: PostgreSQL keeps its first value, which a later conditional write would change.

**Cost.** A row that uses an overtaken subquery still gets 0A000. So does a separate output of a sorted query, for which
PostgreSQL's plan decides the order. Subqueries in `WHERE`, in `FROM` and under `DISTINCT` have no guard. Of 1,152 generated
statements, 110 had another result than in PostgreSQL, and now one has (Z303).
