# P901: A volatile query that sorts by unnest is refused after a nextval

- State: fixed
- Test: `tests/cluster/test_sequence_calls.py::test_query_after_nextval_can_sort_by_a_set_returning_call`

**Found by** a model-run test. No release has it: the fix of Z802 caused it.

**Symptom.** `SELECT unnest(...) a, random() FROM w ORDER BY a` failed with 0A000 if `w` called `nextval`.

**Cause.** Any volatile select list after a sequence call was deferred past the sort, which a set-returning key cannot precede.

**Fix.** That of [P605](bug-P605-lastval-below-a-limited-sort.md): only `currval` and `lastval` are deferred, and not beside a set-returning call.

**Cost.** None.
