# Q108: Two equal select items are refused as keys of grouping sets

- State: fixed
- Test: `tests/cluster/test_refused_forms.py::test_gives_the_answer_of_postgresql`
- Change: Two equal select items can be keys of grouping sets if both are plain keys, or are always listed together.

**Found by** a model-run test of the fixes of queries and prepared statements.

**Symptom.** 0A000 since the fix of Q102, although no set separates the keys.

**Cause.** `check_unique_key` ignores the sets.

**Fix.** `check_unique_keys` accepts two items that are both outside `ROLLUP`, `CUBE` and `GROUPING SETS`, or that
every list of keys has both or neither of. The other forms keep the refusal of Q102.

**Cost.** None.
