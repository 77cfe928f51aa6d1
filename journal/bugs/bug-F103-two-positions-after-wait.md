# F103: An UPDATE that had waited mixed two positions

- State: fixed
- Test: `tests/cluster/test_statement_restarts.py::test_statement_with_another_table_has_the_result_of_one_position`, `test_volatile_condition_is_applied_once`, `test_new_key_is_not_a_row_to_check_again`

**Found by** a model-run test.

**Symptom.** `UPDATE prices SET tax = rate FROM settings` took the new rate, but only the old rows. `SET id = id + 10` renumbered a concurrently inserted row 11, and `WHERE random() < 0.3` was applied twice.

**Cause.** The fix of V148 counted the dependencies that need `SELECT`, and a target whose columns are not read has none. The keys of the first run also included the new keys of its rows.

**Fix.** The rule of F101.

**Cost.** None.
