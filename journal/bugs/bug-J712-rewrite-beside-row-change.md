# J712: RESTORE PARTITION misses a rewrite by release 3 beside a TRUNCATE or a first INSERT

- State: fixed
- Test: `tests/cluster/test_release_3_history.py::test_rewrite_beside_a_truncation_is_noticed`

**Found by** a model-run test.

**Symptom.** A partition in the former unit was installed.

**Cause.** The commit had no row for the table, and none for a partition with rows before and after it.

**Fix.** Such a commit counts if the table was empty before or after it, and it has changed a type, or nothing else
that is visible.

**Cost.** That of J306.
