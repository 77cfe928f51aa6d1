# X121: A test listed the resident data of a replica that had none yet

- State: fixed
- Test: `tests/cluster/test_large_scans.py::test_report_reads_resident_ranges_and_the_second_copies_of_a_dead_owner`

**Found by** a model-run test of the full suite under ASan.

**Symptom.** `FileNotFoundError` for the `resident` directory of one replica.

**Cause.** Two replicas can hold both copies before the third has stored a piece and created that directory.

**Fix.** The test first waits for all three directories. Its assertions are unchanged.

**Cost.** None.
