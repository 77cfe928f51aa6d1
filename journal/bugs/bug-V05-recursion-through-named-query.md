# V05: EXISTS does not end a recursion that it reads through a query with two references

- State: fixed
- Test: `tests/cluster/test_refused_forms.py::test_exists_ends_a_recursion_through_another_named_query`

**Found by** a model-run comparison with PostgreSQL and release 2.

**Symptom.** Two `EXISTS` over `s AS (SELECT n * 2 FROM r)` run until the timeout if `r` is unbounded, as in release 2.

**Cause.** The fix of [N08](bug-N08-exists-over-unbounded-recursion.md) copies a recursive query only for a direct reference. DuckDB
computes all rows of `s`.

**Fix.** A query that only filters or projects a recursion is copied with it, for each reference that can end early. One that
joins, groups, sorts or limits is still computed once and whole, since two copies could differ or repeat much work.
