# V111: a clone shares the counter of a fully reserved sequence

- State: fixed
- Test: `tests/cluster/test_restored_sequences.py::test_clone_of_a_fully_reserved_sequence_has_its_own_counter`

Fixed. After one insert into an identity column with `MAXVALUE 20`, `RESTORE TABLE ... INTO clone` and
`setval('clone_id_seq', 1, false)`, the source table generates 1 a second time.

`copy_sequence` in `src/sql/ddl/sequence_restore.cpp` keeps the source's `counter_id` if the stored position is the
sequence's limit. That position is the end of the reserved range, so the sequence need not be exhausted.

The copy now always has its own counter. Its first value may exceed the limit, which keeps it exhausted, since reserved values count as used.
