# H607: RESTORE misses more expressions over a recreated enum

- State: fixed
- Test: `tests/cluster/test_restore_meaning.py::test_expression_that_names_a_recreated_enum_is_validated`

**Found by** a model-run test.

**Symptom.** A restored partition violated a constraint or a generation expression, and a restored table the
constraint of a domain.

**Cause.** `check_replaced_types` ran only for a whole table, and ignored domains.

**Fix.** It runs for a partition too, and validates the constraints of domains.

**Cost.** In that case the restore of a partition reads the whole table.
