# H801: A backup of a backup with a lost slot lacks the later commits

Found by a model-run test. A backup of a backup that has lost a log slot succeeds, and lacks the later commits.

**Cause.** `fetch_log` reads a source that is a backup up to its first absent slot, and ignores its `ends/`. It is the remainder of H301.

**Open.** No fix has been tried. `tests/faults/test_open_bugs.py` has its expected failure.
