# P904: An import skipped the files of a partition that was dropped while its table had a temporary name

- State: fixed
- Test: `tests/cluster/transfer/test_import_ledger.py::test_refuses_the_entries_of_a_partition_dropped_under_a_temporary_name`

**Found by** a model-run test of the fix of [P201](bug-P201-partition-replaced-in-one-transaction.md).

**Cause.** Import searched the history only under the parent's names that the ledger knew.

**Fix.** It searches only by the partition's name, which the view now applies while it reads.

**Rejected.** Ignoring the names that other tables have now would miss a parent that swapped names with one. The view shows no table ID.

**Cost.** If another table of the schema drops an `ADD PARTITION` with the name of the target, the next import asks for the printed confirmation.
