# R14: A candidate replaced a missing `identity`

- State: fixed
- Test: `tests/faults/test_restores.py::test_copy_without_identity_does_not_become_a_new_database`

**Found by** a model-run review of the source.

**Symptom.** It wrote an incarnation that did not match the log.

**Cause.** An absent `identity` meant an empty bucket.

**Fix.** A candidate creates it only if no other key of a database exists.

**Cost.** Three listings when a database is created.
