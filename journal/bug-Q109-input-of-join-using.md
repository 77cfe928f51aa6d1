# Q109: JOIN USING of two types reads another input than PostgreSQL

- State: open
- Test: `tests/cluster/test_refused_forms.py::test_gives_the_values_of_postgresql`
- Known issue: The column of an inner `JOIN USING` of two types can have other trailing zeros than in PostgreSQL, or give 42803 as a group key. Qualify it.

**Found by** a model-run test of the fixes of queries and prepared statements.

**Symptom.** 2.50 instead of 2.5000, or a false 42803.

**Cause.** PostgreSQL prefers the input without a cast. `merge_columns` does so only with grouping
sets.

**Fix.** None attempted.

**Cost.** None.
