# J207: After a dump, an import skips the files of a dropped table of the same name

- State: fixed
- Test: `tests/cluster/transfer/test_import_proof.py::test_refuses_the_entries_of_a_namesake_in_another_database`

**Found by** a model-run test.

**Symptom.** The restored table had the OID of its dropped predecessor, and a file was skipped with status 0.

**Cause.** An entry of another database counted if its OID and name matched.

**Fix.** Such entries are checked like those of release 3: import asks for a confirmation if the table is younger
than they are, or if a later table had its name.

**Cost.** A restored dump needs that confirmation even if its OIDs are the same. Without the history and without an
entry of the later table, nothing shows the difference.
