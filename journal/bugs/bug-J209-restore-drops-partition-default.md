# J209: A restore silently dropped a partition's own default

- State: fixed
- Test: `tests/cluster/test_dumped_defaults.py::test_restore_keeps_the_default_of_one_partition`

Found by a model-run test. It had to use an owned sequence. New rows of that partition then got NULL, or the parent's default.

**Cause.** The fix of H703 let `ATTACH` discard a default with any owned sequence, because a dump can set the parent's only afterwards. Its notice is
hidden in a restore.

**Fix.** `ATTACH` cannot know which default follows, so it discards none. The parent's column takes the expression with `default_partitions`, the
partitions to which alone it applies. The dump's later `SET DEFAULT` extends the same expression to the table, and fails with 0A000 for another one, as does
a partition with a second expression. If none follows, the partitions keep theirs. Since the expression stays in `default_expression`, renames, drops
and restores of its sequence need no new case.

**Failed attempts.** A warning, with the loss. Letting the parent adopt the default for all rows would change the other partitions.

**Cost.** A new field in format 4, which lists the partitions between their `ATTACH` and the `SET DEFAULT` of a restore.

**Test.** `tests/cluster/test_dumped_defaults.py::test_restore_keeps_the_default_of_one_partition`, `test_restore_refuses_another_default_from_the_same_sequence`
