# V145: RESTORE PARTITION was refused after SET NOT NULL

- State: fixed
- Test: `tests/cluster/test_partition_tables.py::test_restore_of_a_partition_checks_a_later_not_null`

It compared the definitions as an exchange does, and failed with 42804 even if no row had a NULL.

**Fix.** It reads the columns whose NOT NULL the former definition does not prove, with the function of `SET NOT NULL`.
