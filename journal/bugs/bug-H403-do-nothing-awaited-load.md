# H403: `DO NOTHING` waited for a load of other rows

- State: fixed
- Test: `tests/cluster/test_upsert_locks.py::test_interleaving_equals_postgres`

**Found by** a model-run test.

**Symptom.** Two loads of disjoint partitions deadlocked when each proposed an old row of the other. The fix of F105 caused it. No release has it.

**Cause.** It awaited each exclusive holder of the partition.

**Fix.** A statement that updates or deletes under a partition lock takes a `kRowChange` lock for the partition, and `DO NOTHING` awaits only that.

**Cost.** None.
