# L86: On a versioned MinIO bucket, each commit makes later commits slower

- State: partly fixed
- Test: `tests/faults/test_lease_versions.py::test_replaced_versions_of_the_lease_are_deleted`
- Change: On a versioned MinIO bucket, the primary deletes the versions of `lease` that it has replaced, except the latest 128 and one for each minute.
- Known issue: On a MinIO bucket with an Object Lock retention, each commit adds a version of `lease` that cannot be deleted, and slows later commits: from about 20 ms to 58 ms after 14,000 commits. With far more versions, renewals can time out. Lock a backup instead.

**Found by** a model-run test of the fix of B03, which causes it.

**Symptom.** One writer added 15 to 45 versions of `lease` a second instead of 2. By extrapolation, a renewal exceeds
its timeout at about 250,000 versions; that was not observed.

**Cause.** Each commit writes `lease`. MinIO keeps all versions of a key in one file, which each PUT rewrites, and the
lifecycle rule expires them only after a day.

**Fix.** With `--endpoint`, the primary deletes, by version ID and in the background, each version that its own
compare-and-swap has replaced. It keeps the latest 128, which a copying tool may request by ID, and one for each minute.
Each option ran once, for 14,000 serial commits, on a loaded machine with MinIO 2025-01-20 on one drive and the shipped
candidate policy. The restore copied each key's version as of commit 300.

| Option | `lease/xl.meta` | Median of the last 2,000 commits | Restore |
|---|---|---|---|
| Before | 8.1 MB | 57.5 ms | Accepted |
| Deletion (chosen) | 85 KB | 33.2 ms | Accepted, with all 300 commits |
| `lease` among MinIO's excluded prefixes | 565 bytes | 30.6 ms | Refused, because it lacks `lease` |

Both took 19 ms while the machine was less busy. Under Object Lock, MinIO refuses the deletion and the exclusion with
status 400; the test's case `object_lock` is the expected failure, and the known issue has the figures of "Before".
Omitting the write would bring back B03, and a new key for each commit would be found only by a listing.

**Cost.** One DELETE for each write of `lease`, on such buckets only. A restore to an earlier time gets a `lease` that
is up to a minute older, which does not prove the slots of that minute to be complete.
