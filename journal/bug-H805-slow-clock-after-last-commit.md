# H805: A slow clock changes AS OF a time after the last commit

Found by a model-run test. A primary whose clock is behind dates its commits early, so `AS OF` or `RESTORE` to an earlier time can include them.

**Cause.** A commit is dated after the last commit, not after the last time that the former primary has served. It is the remainder of H103, and
should be decided together with H802.

**Open.** No fix has been tried. `tests/faults/test_open_bugs.py` has its expected failure.
