# J205: A dump did not restore if a partition's default replaced that of a domain

- State: fixed
- Test: `tests/cluster/test_dump_fidelity.py::test_restore_accepts_a_partition_whose_default_replaces_that_of_a_domain`

Found by a model-run test. `ATTACH` failed with 0A000. The fixes of F415 and H703 caused it.

**Cause.** The check took the default that the parent's column has from its domain for one of its own.

**Fix.** It compares the parent's default with the domain's, as it does for the partition.
