# F609: A purge misses a detach that happened without a history

- State: fixed
- Test: `tests/cluster/test_merged_index.py::test_purge_finds_the_former_parent_after_the_detach_and_the_segments_have_expired`

**Found by** a model-run test.

**Symptom.** The former parent's merged index kept the key after the retention was raised from 0. This is the
rest of V132.

**Cause.** A commit that skips the history recorded no transfer.

**Fix.** Its record has `TableLink`s, which the log's state keeps as in F608.

**Rejected.** Treating every table as connected after an upgrade would end unrelated histories, so a detach by
an earlier release without a history needs a purge of the former parent.

**Cost.** See F608.
