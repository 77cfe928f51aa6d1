# P301: A backup of a copy takes the original's objects for its own

- State: fixed
- Test: `tests/faults/test_backup_damage.py::test_objects_of_an_interrupted_run_are_not_taken_for_those_of_a_copy`

**Found by** a model-run test.

**Symptom.** A run of `backup` was interrupted. The database continued on an earlier copy with `--store-relation=copy`.
The next run, from that copy to the same target, exited with 0, and `verify` found the backup damaged.

**Cause.** Both databases have one incarnation and take the same next epoch, so their object IDs repeat. The check of the
log covers only the published position, and a pass accepted any object that had at least the expected size.

**Fix.** A pass verifies the checksum of each object that it finds beyond the backup's position. It fails, and names the
key, if that differs.

**Rejected.** Replacing the object: a run for the other database may publish a position that needs it. A marker for the
writer of each epoch: it needs a new kind of key, and does not cover the objects that are already there.

**Cost.** A run that resumes reads the root of each tree that it finds once, including the blocks without a copied manifest.
