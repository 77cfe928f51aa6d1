# P401: A purge misses received files that move while it waits for their lock

- State: fixed
- Test: `tests/cluster/test_purge_receivers.py::test_purge_rewrites_received_files_that_move_meanwhile`

**Found by** a model-run test.

**Symptom.** A job exchanged the receiver's content, or replaced its partition, during the rewrites of a purge. The
purge succeeded, and the value stayed at the new location.

**Cause.** The purge looked for stale partitions again only if one had been absent ([Y706](bug-Y706-purge-fails-for-absent-partition.md)).

**Fix.** Every plan of a purge looks for them, and the purge commits only a plan without any. A partition that only the history
names is visited once, since it can be empty or absent. One that has a purged table among its
[source tables](bug-Z103-deleted-value-in-moved-partition.md) counts every time.

**Cost.** One more plan for each round in which received files have moved.
