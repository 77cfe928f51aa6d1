# J209: A restore silently dropped a partition's own default

Found by a model-run test. It had to use an owned sequence. New rows of that partition then got NULL, or the parent's default.

**Cause.** The fix of H703 let `ATTACH` discard a default with any owned sequence, because a dump can set the parent's only afterwards. Its notice is
hidden in a restore.

**Fix.** That exception needs an owner with the parent's columns, as only then a dump postpones the default. The loss of an expression, or of a
`CHECK` on the partition column, is a warning, which a restore shows.

**Open.** A partition's default that differs from the parent's, but uses the parent's own sequence, is still replaced, with that warning. `ATTACH`
cannot know which default follows. Letting the parent adopt the default was rejected: outside a restore, it would change the other partitions.

**Test.** `tests/cluster/test_dumped_defaults.py::test_restore_refuses_a_default_from_the_sequence_of_another_table`
