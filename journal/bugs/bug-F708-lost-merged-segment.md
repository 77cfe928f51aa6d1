# F708: A lost merged index segment outlasted TRUNCATE, and failed every purge

- State: fixed
- Test: `tests/faults/test_accepted_losses.py::test_lost_merged_segment_is_replaced`

Found by a model-run test. Lookups of new rows, `verify`, `backup` and the purge of unrelated tables kept failing.

**Cause.** The merge job had to read a merged segment to release it, and a purge read those of every table.

**Fix.** A merged segment only repeats the partitions' segments. The merge job releases a damaged one and merges again, without any TRUNCATE, and a
purge drops it.

**Cost.** The shards of the lost segment stay as orphans.

**Test.** `tests/faults/test_accepted_losses.py::test_lost_merged_segment_is_replaced`.
