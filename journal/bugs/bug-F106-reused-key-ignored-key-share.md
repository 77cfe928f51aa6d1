# F106: A key that passed to another row did not await `FOR KEY SHARE`

- State: fixed
- Test: `tests/cluster/test_lock_waits.py::test_key_that_passes_to_another_row_awaits_its_references`

**Found by** a model-run test.

**Symptom.** After `UPDATE invoices SET id = id - 1`, a concurrent payment of one customer's invoice belonged to another's.

**Cause.** A key counted as kept if it had an old and a new row, although they could be different rows.

**Fix.** `RowChanges::delete_row` receives the index of the row that replaces it. A key is kept only if that row has it. The same pairing replaces the heuristic that detected changes of keys.

**Cost.** None.
