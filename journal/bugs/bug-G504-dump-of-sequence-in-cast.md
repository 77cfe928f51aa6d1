# G504: A default `nextval(CAST('name' AS regclass))` was dumped without its schema

- State: fixed
- Test: `tests/cluster/test_dump_fidelity.py::test_dump_qualifies_a_sequence_in_a_cast`

Found by a model-run test. PostgreSQL refused the dump.

**Cause.** Only a literal with `::regclass`, or without a cast, was recognized as the name of a sequence.

**Fix.** `replace_sequence_names` recognizes `CAST` too.

**Cost.** None.
