# E06: Concurrent wide lookups took gigabytes outside the budget

- State: fixed
- Test: `tests/cluster/test_wide_lookups.py::test_bounds_memory_of_concurrent_wide_lookups`

**Found by** a model-run test of release 1.

**Symptom.** 1,000 lookups over 2,000 partitions took 1.9 GiB with a budget of 64 MiB.

**Cause.** A lookup read all its partitions in one step, without a reservation.

**Fix.** It reads in rounds, and `LookupAdmission` queues lookups of over 64 reads.

**Cost.** Wide lookups wait for each other.
