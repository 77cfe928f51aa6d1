# I48: SIGHUP ends `nohup fenceline cluster up`

- State: fixed
- Test: `tests/cluster/test_local_cluster.py::test_up_ignores_sighup_under_nohup`

**Found by** a model-run test of import and export.

**Symptom.** Closing the terminal during the start stopped the cluster.

**Cause.** The fix of O06 blocks the stop signals, and Linux keeps a blocked signal pending even if
it is ignored.

**Fix.** An ignored signal is not blocked. Without `--detach` that applies only to SIGHUP, because a
shell starts a background job with SIGINT ignored, and that signal stopped it in release 1.

**Cost.** None.
