# Q106: BETWEEN and IN did not match some keys of grouping sets

- State: fixed
- Test: `tests/cluster/test_sql_differential.py::test_refuses_condition_that_resembles_a_grouping_set_key`
- Change: `BETWEEN`, `IN` and row equality no longer give wrong subtotals when one of their comparisons is a key of grouping sets.

**Found by** queries that checked the fix of Q104. It is older than that fix.

**Symptom.** That select item kept its value in the subtotal, where PostgreSQL reads NULL for `id >= 2`. An `IN` list
with an outer column did not match the same list as a key, if that column was a key too.

**Cause.** PostgreSQL expands these predicates to comparisons before it matches keys. The binder treated an outer
column as local once it was a key, and so built a different tree for the list.

**Fix.** The first form was refused, since the bound tree did not distinguish `x NOT BETWEEN` from `NOT x BETWEEN`,
which match different keys. The second is answered, and tested in `grouping_sets.sql`.

**Cost.** None since the fix of Q110, which answers the first form too.

**Superseded** by [the rules for keys of grouping sets](../grouping-set-keys.md), which refuse more of these forms.
