# Y309: The promotion of a backup overwrote the checkpoint of the backup that followed it

- State: fixed
- Test: `tests/faults/test_backup_damage.py::test_copy_of_a_backup_is_unchanged_by_the_promotion_of_its_source`

Found by a model-run test. In a chain database, first, second, a pass of the second backup fell between the swaps of `checkpoint` and of `lease` in the first.
The second then had the new incarnation's snapshot under the old `lease`, failed `verify`, and lost a table that only the first had given up.

**Cause.** The pass took the incarnation from the source's `lease`, and the state from its `checkpoint`. `check_continuation` compared only epochs and fences, which a reincarnation keeps.

**Fix.** `check_continuation`, which sees each state that comes from a snapshot, refuses another incarnation. That includes a first copy.

**Test.** `tests/faults/test_backup_damage.py::test_copy_of_a_backup_is_unchanged_by_the_promotion_of_its_source`.
