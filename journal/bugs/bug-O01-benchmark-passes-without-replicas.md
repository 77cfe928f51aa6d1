# O01: The benchmark passes after every replica has died

- State: fixed
- Test: `tests/cluster/test_bench_exit_status.py::test_fails_if_the_replicas_die_after_the_job`
- Change: The benchmark fails for refusals in any phase after the warm-up and for a change that no replica showed, and the demo fails if a replica dies.

**Found by** a model-run test of import, export and the tools.

**Symptom.** PASSED with 1,401 of 2,183 queries refused.

**Cause.** Only the refusals of `job` and `after_job` counted.

**Fix.** The limit also applies to all queries after the warm-up, and each read of a changed
partition must be answered. The demo compares its replicas before and after
(`test_demo_exit_status.py`).

**Cost.** A `--step-rates` run that overloads the replicas until they refuse queries exits with 1.
Its report is complete.
