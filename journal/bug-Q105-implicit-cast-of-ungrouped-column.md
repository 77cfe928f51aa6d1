# Q105: An implicit cast of an ungrouped column does not match a key

- State: open
- Test: `tests/cluster/test_sql_differential.py::test_accepts_ungrouped_column_whose_implicit_cast_is_a_key`
- Known issue: If a query groups only by a cast of a column, and an expression casts the column implicitly, as in `SELECT id + 1.5 ... GROUP BY id::numeric`, it fails with 42803, where PostgreSQL answers. Write the cast in the expression too.

**Found by** random queries that checked the fix of Q104. It is older than that fix.

**Symptom.** A false 42803, with or without grouping sets. No rows are wrong.

**Cause.** The binder records an ungrouped column before it adds the implicit cast. It compensates only for the cast
of `varchar` to `text`.

**Fix.** None was tried. The check would have to move after binding, for every grouped query.

**Cost.** None.
