# J711: A purge leaves the blocks of a manifest that reads as corrupt only in its plan

- State: fixed
- Test: `tests/cluster/test_purge_orphans.py::test_corrupt_reads_leave_no_erased_value`

**Found by** a model-run test.

**Symptom.** The purge deleted the manifest and kept its blocks. The first fix of J307 caused it.

**Cause.** The search for orphans read the manifest correctly, and retained its children.

**Fix.** The search takes the plan's damaged objects as childless, and keeps `has_orphans` if it meets damage
itself.

**Cost.** None.
