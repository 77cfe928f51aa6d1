# X90: Fixes weakened five checks

- State: fixed
- Test: `tests/unit/simulator/paused_writer_test.cpp::ResumesAfterTruncation`

**Found by** a model-run review of the changes to tests.

**Symptom.** The checks below covered less than before, or passed on very few seeds.

**Cause.** Each was adapted to a fix that changed its schedule or its workload.

**Fix.**

| Check | Weakness | Now |
|---|---|---|
| `DetectsCommitAcknowledgedAfterRestore` | Its defect hid three objects instead of one, and 1 of 1,000 seeds detected it | It hides `checkpoint` and `lease`, and 35 of 400 seeds detect it. Since B03 the check of either one prevents the acknowledgment, and the test requires that. Another test detects the original defect by a wrong `latest` read |
| `PausedWriterResumesAfterTruncation` | 600 seeds gave 28 late writes. It passed without the writer's or the reader's check of a late TAKEOVER | An additional, scripted test has that write in every seed. Without either check, over 20 of its 30 seeds fail |
| The simulated stream | It was never closed, and no server had an alias of the bucket | A follower has at most one stream, and a test gives servers aliases. 20,000 seeds with aliases passed |
| L59 | The timeout and the latency were scaled by five | That test also asserts the default. A second one uses the default and 100 ms, and waits for three consecutive reads to succeed. Without the fix that did not happen in 60 s |
| S04 | The tests made two writes | Three more cases commit continuously, and during each held read. Without the fix they get 55P03 |

With closed streams, none of the 499 random seeds detected the planted defect `DeletesFenceSlots`. It now has a
scenario with long pauses, in which 114 do.

The tests of R63, R64, R83, R84, Q64 to Q67 and Q69 to Q71 fail on builds that precede their fixes, each with its bug's
symptom. So does the test of R82 with its fix disabled. Each new unit test of the log, the lease and the staleness
tracker fails with a mutation of the code that it covers.

**Cost.** About 40 s of tests.
