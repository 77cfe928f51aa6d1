# J203: The deletion of a partition's or a parent's entry leaves the other one

- State: fixed
- Test: `tests/cluster/transfer/test_import_proof.py::test_corrected_file_loads_after_the_deletion_of_either_entry`

**Found by** a model-run test.

**Symptom.** A corrected file was refused, as one of another table or as a changed one.

**Cause.** An import deleted only the unpaired entries of its own target (H507).

**Fix.** It deletes both kinds, for its partition or for all partitions of its table.

**Cost.** One more query for each import.
