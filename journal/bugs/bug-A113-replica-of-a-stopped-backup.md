# A113: A replica of a stopped backup stays ready

- State: fixed
- Test: `tests/faults/test_backup_staleness.py`
- Change: `src/log/backup_confirmations.cpp`, `ReplicationNode::follow_backup_confirmations`

**Found by** a model-run test.

**Symptom.** After `backup --follow` had died, the replica accepted a dropped user and answered with former rows, without a bound.

**Cause.** It took the end of the backup's log for a confirmation, and the backup recorded no time.

**Fix.** The backup records when it had every commit, and only that confirms its replicas. See [the staleness of a backup](../backup-staleness.md).

**Cost.** A stopped backup needs `--max-staleness=0`.
