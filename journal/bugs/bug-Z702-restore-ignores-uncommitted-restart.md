# Z702: RESTORE repeats the values that followed an uncommitted RESTART of its own transaction

- State: fixed
- Test: `tests/cluster/test_restore_sequence_copies.py::test_restore_skips_the_values_after_an_uncommitted_restart`

Found by a model-run review. After `BEGIN; ALTER SEQUENCE ... RESTART 1000` and an `INSERT`, a clone, or a restore after a further `RESTART`, `setval` or `DROP TABLE`, did not skip 1000.

**Cause.** `RESTART` gives the sequence a new counter, and the restore found counters only in committed definitions.

**Fix.** It also reads the counters that the open transaction has given each source, from its write set and from `ReplacedCounters`.

**Limit.** The counters that an earlier transaction has both created and replaced were [Z704](bug-Z704-counter-between-two-restarts.md).

**Cost.** None.
