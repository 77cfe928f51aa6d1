# O11: `cluster up` timed out before a long lease expired

- State: fixed
- Test: `tests/cluster/test_local_cluster.py::test_up_waits_for_long_lease_after_crash`
- Change: `cluster up` waits for the expiry of a long lease after a crash.

**Found by** a model-run review, as a lead.

**Symptom.** After a crash with `--lease-period` above 120 s, every `cluster up` failed.

**Cause.** It waited 120 s for a primary, and each attempt observed the lease anew.

**Fix.** The wait grows with the period of the arguments or the environment. [L60](bug-L60-cluster-up-lease-in-file.md)
adds the `--config` file.

**Cost.** None.
