# Q18: An invalid default is accepted

- State: fixed
- Test: `tests/cluster/test_sql_differential.py::test_statements_match_postgres[column_defaults]`
- Change: A default of the wrong type, or with an aggregate or window function, fails in the DDL statement.

**Found by** a model-run test of leads from a review.

**Symptom.** After `boolean DEFAULT 0` or `DEFAULT count(*)`, every INSERT that omitted the column failed.

**Cause.** DDL checked the default with an explicit cast in a select list, and INSERT uses an assignment cast.

**Fix.** DDL binds it as an item of VALUES, and requires an assignment cast.

**Cost.** None.
