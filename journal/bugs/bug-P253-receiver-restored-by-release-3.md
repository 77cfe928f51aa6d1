# P253: A purge missed a detached partition that release 3 had restored, once that history had expired

- State: fixed
- Test: `tests/unit/history/received_rows_test.cpp::a_restored_receiver_is_a_possible_one`
- Change: A purge reaches a detached partition that release 3 has restored.

**Found by** a model-run test. Its script was lost, so this description is a reconstruction.

**Cause.** `removes_all_rows` counts each restore of release 3 as an emptying, which ended the table's sources.

**Fix.** They become possible sources, which a restore brings back; see [P903](bug-P903-indirect-receivers-of-release-3.md), also for the limits.

**Cost.** The purge also rewrites a receiver that was restored to a version before the transfer, and ends its history.
