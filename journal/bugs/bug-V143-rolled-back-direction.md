# V143: A rolled-back ALTER SEQUENCE made values repeat

- State: fixed
- Test: `tests/cluster/test_sequences.py::test_rolled_back_options_repeat_no_value`

`BEGIN; ALTER SEQUENCE s INCREMENT -1; SELECT nextval('s'); ROLLBACK` moved the shared counter backward, as did a new `CYCLE`.

**Fix.** Such a transaction cannot use the sequence (0A000).

**Rejected.** A new counter, as for RESTART. ALTER SEQUENCE blocks no `nextval`, so its commit would repeat the values
that other sessions had taken meanwhile. `setval` still always commits.
