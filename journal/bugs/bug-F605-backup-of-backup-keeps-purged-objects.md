# F605: The backup of a backup keeps purged objects

- State: fixed
- Test: `tests/cluster/test_backup_erasure.py::test_sweep_deletes_what_a_backup_as_source_has_yet_to_sweep`

**Found by** a model-run test.

**Symptom.** The second backup swept before the first, and kept the erased value for ever.

**Cause.** A sweep kept and forgot each object that its source still had.

**Fix.** A sweep keeps an unreferenced object only if a later deletion will reach it: from a first batch of
the garbage queue, or from an unused tree of the history. It deletes the others, whatever the source has.

**Rejected.** Keeping `needs_sweep` would repeat the sweep for ever if the source has an orphan.

**Cost.** A sweep also reads the metadata of the queued garbage, and no longer probes the source for each
object.
