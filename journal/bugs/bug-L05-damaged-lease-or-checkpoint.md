# L05: A damaged `lease` or `checkpoint` left no primary and no message

- State: fixed
- Test: `tests/faults/test_log_reads.py::test_primary_repairs_a_damaged_checkpoint`
- Change: Running candidates report and repair a damaged `lease` or `checkpoint`.

**Found by** a model-run test of the log.

**Symptom.** Candidates stayed standbys, or truncation stopped, without a log line.

**Cause.** Decoding errors were retried silently.

**Fix.** Every server logs them. Running candidates replace a damaged lease like a deleted one. The primary
replaces a damaged `checkpoint` at its next checkpoint, after reading that no successor has fenced it; the
Spin model checks that rule. Otherwise `serve` and `verify` name the object, and `reincarnate` recovers the
database. An unknown format version is never overwritten.

**Cost.** None.
