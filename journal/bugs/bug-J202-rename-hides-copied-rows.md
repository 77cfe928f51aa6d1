# J202: A rename beside ADD PARTITION lets an import double a rebuilt table's rows

- State: fixed
- Test: `tests/cluster/transfer/test_import_proof.py::test_refuses_files_of_a_rebuilt_table`

**Found by** a model-run test.

**Symptom.** A filled table took the name of the target in a transaction that also added a partition. The import
then loaded its files again.

**Cause.** The history had no row for the rename, and the former table's `DROP TABLE` counted as a moment without
rows.

**Fix.** A rename always has a row for the table. `DROP TABLE` proves nothing about the next table of that name.

**Cost.** One more row in `fenceline.history` for such a commit.
