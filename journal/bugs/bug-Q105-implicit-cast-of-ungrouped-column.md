# Q105: An implicit cast of an ungrouped column does not match a key

- State: fixed
- Test: `tests/cluster/test_sql_differential.py::test_accepts_ungrouped_column_whose_implicit_cast_is_a_key`
- Change: An implicit cast matches a group key, as in `SELECT id + 1.5 ... GROUP BY id::numeric`.

**Found by** random queries that checked the fix of Q104. It is older than that fix.

**Symptom.** A false 42803, with or without grouping sets. No rows are wrong.

**Cause.** The binder records an ungrouped column before it adds the implicit cast. It compensates only for the cast
of `varchar` to `text`.

**Fix.** Before it reports 42803, the binder matches the implicit casts to the keys, and looks for ungrouped columns
again. A query that was accepted before never reaches this step.

**Cost.** None.
