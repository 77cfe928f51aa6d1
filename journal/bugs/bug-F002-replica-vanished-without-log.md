# F002: One of 40 replicas vanished, and its log was lost

- State: fixed
- Test: `tests/cluster/test_cluster_supervisor.py::test_reports_any_other_exit`

**Found by** a model-run benchmark ([month-end-full-size.md](../month-end-full-size.md)).

**Symptom.** A replica was missing after a warm-up. The run passed, because clients retry elsewhere, and its directory was deleted.

**Cause.** Unknown. That build lacked the fixes of two crashes. `cluster up --detach` leaves its servers without a parent, so no script could learn an exit status.

**Fix.** `tests/support/cluster_supervisor.py` adopts the servers, records each exit with its time, and fails with the status and the log unless the run has announced that kill.
`demo`, `benchmark-archive` and the `benchmark_` scripts for targets, shapes, pool CPU time and the stream use it. The others use `Cluster` or `Deployment`, which
already checked the statuses, and now copy the logs out of the temporary directory when they fail. A script that announces a kill accepts only SIGKILL, once for each such server.

**Runs under AddressSanitizer and UndefinedBehaviorSanitizer.** Each had 40 replicas in 3 zones, a primary, a standby and the emulator, on about 6 cores, with a quarantine of 48 MB. The first took 18 GB of memory. The client was not instrumented.

| Run | Load | Fault | Outcome |
|---|---|---|---|
| `benchmark_targets.py`, `kill-1`, 4 million rows | A warm-up of 100,000 queries, then 300 to 900 a second, with corrections, reports, exports and two jobs | The primary's zone is killed, and returns after 30 s with empty disks | 208,881 queries, none wrong. 15 exits by the fault, and 43 with status 0 |
| The demo's job, 3 million rows | 500 queries a second, and 1,200 partition changes | The primary is killed | 84,851 queries, none wrong. One exit by the fault, and 42 with status 0 |

No sanitizer wrote a report. These runs have under 1% of the data and 3% of the base rate of the original one, so they do not exclude a defect that needs its size, or a kill for lack of memory.

**Cost.** `scripts/demo` needs Python.

**Limit.** Only the loss of the evidence is fixed. The exit did not repeat.
