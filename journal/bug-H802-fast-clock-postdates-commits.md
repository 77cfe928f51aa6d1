# H802: One commit under a fast clock postdates the later ones

Found by a model-run test. After a commit under a clock that is ahead by up to an hour, later commits are dated in the future, so `AS OF` or `RESTORE`
to a time omits them.

**Cause.** The fix of H103 dates each commit after the last one. That fix stays, because without it any skew at a switchover can make a commit's own
`committed_at` select a later commit, whereas this needs a time that is no commit's. One idea is to record the raw clock too, and to refuse a time for
which the two select different commits.

**Open.** No fix has been tried. `tests/faults/test_open_bugs.py` has its expected failure.
