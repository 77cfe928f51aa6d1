# Q110: NOT IN matches the key IN of a grouping set

- State: fixed
- Test: `tests/cluster/test_sql_differential.py::test_refuses_condition_that_resembles_a_grouping_set_key`
- Change: `IN`, `BETWEEN`, row equality and their negations are NULL in the same subtotals of grouping sets as in PostgreSQL.
- Upgrade: As in PostgreSQL, the grouping set key `k IN (1, 2)` does not match `k NOT IN (1, 2)`, nor the key `a OR b` the start of `(a OR b) OR c`. If the columns are not grouped, these fail with 42803: write `NOT k IN (1, 2)` or `c OR (a OR b)`. The same holds for `BETWEEN` and `AND`.

**Found by** a model-run test of the fixes of queries and prepared statements.

**Symptom.** `k NOT IN (1, 2)` is NULL in the subtotal of `k, ROLLUP (k IN (1, 2))`. PostgreSQL also
merges the keys `k IN (1)` and `k = 1`.

**Cause.** `NOT IN` is bound as the negation of `IN`.

**Fix.** With grouping sets, the binder builds PostgreSQL's tree for `IN`, `NOT IN`, `NOT BETWEEN` and a leading nested
`AND` or `OR`, so the refusal of Q106 is gone. `match_cast_keys` matches once more after it has moved each `NOT` inward,
as PostgreSQL's planner does. `test_condition_matches_the_grouping_set_keys_of_postgres` has a case for each class.

Random queries on PostgreSQL and on the old and new code found two regressions of the first attempt. The select items
`k IN (1)` and `k = 1` became equal, and were refused as two keys; they now stay separate. Among keys that are equal once
simplified, PostgreSQL reads the first in the select list, not in `GROUP BY`; `EqualKeyResolver` does the same.

**Cost.** Two more passes over the outputs when a query with grouping sets is bound.

**Superseded** by [the rules for keys of grouping sets](../grouping-set-keys.md), which refuse more of these forms.
