# V112: a copied sequence misses a later RESTART

- State: fixed
- Test: `tests/cluster/test_restored_sequences.py::test_restored_sequence_continues_after_a_later_restart`

Fixed. `docs/history.md` says that copied sequences continue after their last values. After `RESTART 1000` and an
insert, a clone of a version before the restart generates 33, so it later repeats values that the source has returned.
The restore of a dropped table uses the same function.

`copy_sequence` in `src/sql/ddl/sequence_restore.cpp` reads the counter that the past definition names.

It now also reads the counter of the sequence's last definition, which for a dropped one comes from the history, and continues after the further position.
