# Q96: A guard that calls a function runs after the condition that it guards

- State: fixed
- Test: `tests/cluster/test_refused_forms.py::test_outer_condition_stays_outside_materialized_query`
- Change: A guard that calls a function runs before the conditions written after it, as in `trim(paid) <> '' AND paid::date > due`.

**Found by** a model-run test of queries. Release 1 has it.

**Symptom.** A false 22007, 22012 or 22P02, as for `abs(quantity) > 0 AND amount / quantity > cap`. No wrong rows.

**Cause.** DuckDB's filter pushdown puts comparisons with constants last, in hash order. Fenceline moved only
the conditions that cannot fail to the front, and each of its functions counts as fallible. The parser
discards `MATERIALIZED`.

**Fix.** A patch keeps fallible conditions in their order (`guarded_conditions.sql`). Of 490 random queries with a
leading guard, 50 failed before and none after. The patch alone broke 11 of 210 queries with a trailing guard,
which PostgreSQL moves forward by its cost. So pattern matches, `trim`, `lower`, `abs` and a few similar functions
run before other fallible conditions. Other trailing guards can fail where PostgreSQL answers: 12 of those
queries do, and 30 did before.

A second patch kept conditions on fallible columns out of materialized queries. It had no effect, because DuckDB
inlines these, and was dropped. Passing the keyword on would make queries that now stream store their rows, and
was not tried. Instead, the printer hides each output of such a query that can fail from the pushdown. Conditions on its
other outputs still reach the scans.

**Cost.** A guard that is written after the condition that it guards, and calls another function, may have run
first by chance, and no longer does.
