# Y505: WHERE does not guard a JSON expansion in a correlated or locking query

- State: fixed
- Test: `tests/cluster/test_function_rows.py::test_conditions_guard_an_expansion_that_stays_in_its_join`

**Found by** a model-run test.

**Symptom.** The 22023 of Y402, in a correlated subquery and with `FOR UPDATE`.

**Cause.** One function decided both whether the call can move, and whether its input is filtered.

**Fix.** The filter applies wherever the lateral join remains.

**Cost.** With a locking clause, a left input that is itself a join has no filter, because that would hide its row IDs.
