# O04: The write DSN hung behind a frozen primary

- State: fixed
- Test: `tests/cluster/test_local_cluster.py::test_write_dsn_passes_frozen_candidate`
- Change: The write DSN of `cluster status` passes over a frozen candidate.

**Found by** a model-run test of import and export.

**Symptom.** psql waited without limit although a standby had taken over.

**Cause.** The DSN had no `connect_timeout`, and the kernel accepts connections for a stopped
process.

**Fix.** A DSN of several candidates has `connect_timeout=5`.

**Cost.** None.
