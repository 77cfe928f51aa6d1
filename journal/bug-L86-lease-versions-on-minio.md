# L86: On a versioned MinIO bucket, each commit makes later commits slower

- State: open
- Test: `tests/faults/test_commit_confirmation.py::test_commits_do_not_add_versions_of_the_lease`
- Known issue: On a MinIO bucket with versioning or Object Lock, each commit adds a version of `lease` and slows later commits: from 21 ms to 59 ms after 14,000 commits. With far more versions, renewals can time out. Use an unversioned bucket on MinIO.

**Found by** a model-run test of the fix of B03, which causes it.

**Symptom.** One writer added 15 to 45 versions of `lease` a second instead of 2. By extrapolation, a renewal exceeds
its timeout at about 250,000 versions; that was not observed.

**Cause.** Each commit writes `lease`. MinIO keeps all versions of a key in one file, which each PUT rewrites, and the
lifecycle rule expires them only after a day.

**Fix.** None attempted. Without the write, an accepted copy can lack acknowledged commits, which is worse. A new key
for each commit would be found only by a listing, which can omit it. Deleting replaced versions needs a further
permission, and fails under Object Lock.

**Cost.** None.
