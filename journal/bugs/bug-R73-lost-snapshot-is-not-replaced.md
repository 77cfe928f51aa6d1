# R73: An idle primary did not replace a lost or damaged snapshot

- State: fixed
- Test: `tests/faults/test_log_reads.py::test_idle_primary_replaces_its_snapshot`
- Change: The primary replaces a lost or damaged snapshot without waiting for further commits, and truncates the log only behind a readable one.

**Found by** a model-run review of checkpoints.

**Symptom.** The primary kept running and truncating the log. Once it had stopped, no server could start.

**Cause.** Nothing read the snapshot before the next start, and only 64 more slots caused a new one.

**Fix.** The primary compares the snapshot with its checksum before each truncation that does not directly follow
its write, and every five lease periods plus 10 s per MB. If it is absent or differs, a checkpoint follows. A loss
within that interval before the last candidate stops still needs a backup.

**Cost.** One GET of the snapshot for each truncation, and at most one every 10 s otherwise.
