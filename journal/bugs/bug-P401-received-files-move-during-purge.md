# P401: A purge misses received files that move while it waits for their lock

- State: fixed
- Test: `tests/cluster/test_purge_receivers.py::test_purge_rewrites_received_files_that_move_meanwhile`

**Found by** a model-run test.

**Symptom.** A job exchanged the receiver's content, or replaced its partition, during the rewrites of a purge. The
purge succeeded, and the value stayed at the new location.

**Cause.** The purge looked for stale partitions again only if one had been absent ([Y706](bug-Y706-purge-fails-for-absent-partition.md)).

**Fix.** It looks again if any named partition had, at its rewrite, another content than before the plan.

**Failed attempt.** Committing only a plan without stale partitions caused [P801](bug-P801-purge-follows-every-new-transfer.md).

**Cost.** One more plan for each round in which a receiver has changed.
