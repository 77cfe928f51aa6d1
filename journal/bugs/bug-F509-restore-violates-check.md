# F509: RESTORE installs rows that violate a validated CHECK

- State: fixed
- Test: `tests/cluster/test_restore_meaning.py::test_order_of_a_recreated_enum_is_validated`

**Found by** a model-run test.

**Symptom.** The rows violated a constraint after an enum was created again in another order, or `smallint`
became `integer`.

**Cause.** Equal text counted as a proof.

**Fix.** A former constraint proves nothing for a partition if a type of its columns differs, or if it may
name a type. `check_replaced_types` validates the constraints and generated columns of a whole table that use
a recreated type.

**Rejected.** Refusing another order of labels would block restores to which the order does not matter.

**Cost.** Those restores read the rows.
