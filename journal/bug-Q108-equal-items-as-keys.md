# Q108: Two equal select items are refused as keys of grouping sets

- State: open
- Test: `tests/cluster/test_refused_forms.py::test_gives_the_answer_of_postgresql`
- Known issue: `SELECT k, k x ... GROUP BY k, x, ROLLUP (id)` gives 0A000. Name the key once.

**Found by** a model-run test of the fixes of queries and prepared statements.

**Symptom.** 0A000 since the fix of Q102, although no set separates the keys.

**Cause.** `check_unique_key` ignores the sets.

**Fix.** None attempted.

**Cost.** None.
