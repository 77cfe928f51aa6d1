# L86: On a MinIO bucket with versioning or Object Lock, each commit slows later ones, until lease renewals can time out

- State: open
- Test: `tests/faults/test_commit_confirmation.py::test_commits_do_not_add_versions_of_the_lease`
- Priority: 3
- Workaround: Use an unversioned bucket, or [exclude `lease`](../../docs/deployment.md#bucket-settings) from versioning.

**Found by** a model-run test of the fix of B03, which causes it.

**Symptom.** One writer added 15 to 45 versions of `lease` a second instead of 2. By extrapolation, a renewal exceeds
its timeout at about 250,000 versions; that was not observed.

**Cause.** Each commit writes `lease`. MinIO keeps all versions of a key in one file, which each PUT rewrites, and the
lifecycle rule expires them only after a day.

**Fix.** None; one was built and undone. In it, the primary deleted each replaced version by its ID in the background,
except the latest 128 and one for each minute. Each option ran once, for 14,000 serial commits, on a loaded machine with
MinIO 2025-01-20 on one drive and the shipped candidate policy. The restore copied each key's version as of commit 300.

| Option | `lease/xl.meta` | Median of the last 2,000 commits | Restore |
|---|---|---|---|
| No change | 8.1 MB | 57.5 ms | Accepted |
| Deletion | 85 KB | 33.2 ms | Accepted |
| `lease` among MinIO's excluded prefixes | 565 bytes | 30.6 ms | Needs `--accept-loss-at-lsn`, because it lacks `lease` |

The deletion brought back B03 for such restores, whose `lease` was then up to a minute too old. In a model-run test, one
that lacked its last 20 slots was accepted, with 15 of 25 rows. Keeping no old version would not prevent that, since a
crash or a failed deletion leaves some. Under Object Lock, MinIO refuses the deletion and the exclusion with status 400.
Omitting the write would bring back B03 entirely, and a new key for each commit would be found only by a listing.

**Cost.** None.
