# F503: RESTORE PARTITION installs values from before a rewrite

- State: fixed
- Test: `tests/cluster/test_restore_meaning.py::test_partition_from_before_a_rewrite_is_refused`

**Found by** a model-run test.

**Symptom.** After `ALTER amount TYPE numeric(14,2) USING amount * 100`, a restored partition had 5 beside
500.

**Cause.** `project_definition` inferred a rewrite from the two types.

**Fix.** Each rewrite gives the column a random `rewrite_id`, also in an empty table, and a restore compares
it. A copy by `RESTORE` keeps it. For commits of release 3, `check_unrecorded_rewrites` refuses if an `ALTER
TABLE` has changed a partition's rows, or a type of an empty table.

**Rejected.** A counter repeats its values after a whole-table restore.

**Cost.** 9 bytes for a rewritten column. A restore of a partition reads the history's next segment. A rewrite
by release 3 of an empty table that kept the type remains undetectable.
