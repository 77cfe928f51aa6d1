# B03: An incomplete copy was accepted

- State: partly fixed
- Test: `tests/faults/test_restores.py::test_copy_that_lacks_only_commits_after_the_last_renewal_is_refused`
- Known issue: On a store whose listings lag, a live copy that ignores the documented order can lack the commits of the last quarter of a lease period (0.5 s) before it began, and `verify` accepts it. Copy in the order that operations.md gives, or stop the servers first.

**Found by** a model-run test after release 1.

**Symptom.** A key-by-key copy lacked commits that were acknowledged before it began, and `verify` and
`reincarnate` accepted it.

**Cause.** Its listing omitted the newest slots, and no object recorded the end of the log.

**Fix.** Each renewal records the next slot in `lease` (`test_log_with_missing_slots_is_refused`). The first
slot after an idle time causes a renewal at once, so that a delayed listing conflicts with the lease
(`test_first_commit_after_an_idle_time_renews_the_lease`). What remains is a listing that has every slot up to
the copied renewal, but omits a later one. Closing that needs a write of `lease` between each COMMIT slot and
its acknowledgment, which is a third serial round trip for every commit; it was not built.

**Cost.** Up to four more PUTs for each lease period. To keep the takeover time, a standby omits its last read
of the lease, and reads ahead while it reads the log's end.
