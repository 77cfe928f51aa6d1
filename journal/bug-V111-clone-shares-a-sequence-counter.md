# V111: a clone shares the counter of a fully reserved sequence

Open. After one insert into an identity column with `MAXVALUE 20`, `RESTORE TABLE ... INTO clone` and
`setval('clone_id_seq', 1, false)`, the source table generates 1 a second time.

`copy_sequence` in `src/sql/ddl/sequence_restore.cpp` keeps the source's `counter_id` if the stored position is the
sequence's limit. That position is the end of the reserved range, so the sequence need not be exhausted.

Proposed fix, not tried: always generate a `counter_id`, and store the position under it if no next value exists.
