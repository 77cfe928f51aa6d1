# R100: One damaged table made `reincarnate` ignore every later snapshot

- State: fixed
- Test: `tests/faults/test_restores.py::test_later_snapshot_replaces_a_lost_slot_although_a_new_table_is_damaged`

**Found by** a model-run test of the fix of R95, which caused it. No release has it.

**Symptom.** With a lost slot and one lost block, `reincarnate` waited 10 s for each later snapshot. It then offered to give
up all commits after the gap, or to drop tables that a snapshot had intact.

**Cause.** It required a snapshot without any damage, although the log before the gap could be worse. Each attempt started
the listing delay again.

**Fix.** If no snapshot leads to intact tables, it takes the one with the fewest damaged tables among those that add no
damage to a table of the log before the gap. The listing delay counts from the start of the command.

**Cost.** One more check of the objects. They are still checked once for each later snapshot.
