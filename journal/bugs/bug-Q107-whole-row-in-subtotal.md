# Q107: A whole row lost a field in a subtotal

- State: fixed
- Test: `tests/cluster/test_refused_forms.py::test_refuses_a_whole_row_with_an_omitted_key`

**Found by** a model-run test of the fixes of queries and prepared statements.

**Symptom.** `row_to_json(t) ... GROUP BY id, ROLLUP (k)` had a NULL `k`. Before the fix of Q102 it
gave 42803.

**Cause.** The row is built from the grouped columns.

**Fix.** A whole row with a column that some set omits gives 0A000.

**Cost.** None.
