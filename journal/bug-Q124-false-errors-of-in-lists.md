# Q124: An IN list of one item does not match an equality key

- State: open
- Test: `tests/cluster/test_refused_forms.py::test_gives_the_answer_of_postgresql`
- Known issue: `SELECT v IN ('a') ... GROUP BY v = 'a'` fails with 42803: repeat the key as written.

**Found by** a model-run test of queries.

**Symptom.** An error where PostgreSQL answers. No rows are wrong.

**Cause.** The binder turns a list of one item into a comparison only with grouping sets.

**Fix.** None attempted.

**Cost.** None.
