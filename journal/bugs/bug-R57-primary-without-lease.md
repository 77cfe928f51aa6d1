# R57: Without `lease`, `reincarnate` neither detected nor fenced a primary

- State: fixed
- Test: `tests/faults/test_restores.py::test_reincarnation_without_a_lease_fences_a_running_primary`

**Found by** a model-run test of restores and replication.

**Symptom.** With `lease` missing or damaged, the command succeeded at once although a primary ran.

**Cause.** It watched the lease for the period that the lease names, which was then zero. It also treated the
log as incomplete, so its fence did not occupy the next slot.

**Fix.** It refuses if a lease is written during the 10 s of the listing delay. A primary with a longer period
is not detected, but the fence occupies its next slot, so it cannot commit.

**Cost.** None beyond that of R52.
