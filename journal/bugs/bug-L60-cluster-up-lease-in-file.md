# L60: `cluster up` ignored a long lease period in a configuration file

- State: fixed
- Test: `tests/cluster/test_local_cluster.py::test_up_waits_for_long_lease_after_crash`
- Change: After a crash, `cluster up` also waits for a long lease whose period is set in a `--config` file.

**Found by** a model-run review, as a lead.

**Symptom.** After a crash with a period above 120 s in that file, `cluster up` failed.

**Cause.** The fix of O11 read only the arguments and the environment.

**Fix.** `cluster up` reads the period through the same option sources as `serve`.

**Cost.** None.
