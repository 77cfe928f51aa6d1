# Q72: An untyped IN item beside an outer column was truncated

- State: fixed
- Test: `tests/cluster/sql/correlated_subqueries.sql`

**Found by** a model-run review of recent changes. No release has this regression.

**Symptom.** In a correlated subquery, `d IN ('2026-01-02 06:00', t)` with a date `d` and an outer timestamp `t` matched the date 2026-01-02.

**Cause.** The fix of Q65 excluded every item with a column from the common type of the list. PostgreSQL excludes only items with a column of the current query level.

**Fix.** An item that reads only outer columns counts as a constant.

**Cost.** None.
