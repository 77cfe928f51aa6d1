# Q124: An IN list of one item does not match an equality key

- State: fixed
- Test: `tests/cluster/test_refused_forms.py::test_gives_the_values_of_postgresql`

**Found by** a model-run test of queries.

**Symptom.** An error where PostgreSQL answers. No rows are wrong.

**Cause.** The binder turns a list of one item into a comparison only with grouping sets.

**Fix.** A list of one item is always a comparison, as in PostgreSQL.

**Cost.** None.
