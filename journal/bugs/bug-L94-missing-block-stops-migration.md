# L94: One missing block stopped a table's migration, which repeated its work for ever

- State: fixed
- Test: `tests/cluster/test_released_formats.py::test_missing_block_stops_only_the_migration_of_its_partition`

**Found by** a model-run test of the operator's tools. No release has it.

**Symptom.** None of 11 intact partitions was migrated, and the idle primary uploaded 24 MB of their indexes each minute.

**Cause.** One failed build aborted the step, and each round selected the same partitions.

**Fix.** A partition whose build has failed is retried after the others, in a step of its own. The delay doubles with
each failure, from `--migration-interval` to one hour.

**Cost.** After a block is restored, its partition can wait an hour for its migration, or until the next primary starts.
