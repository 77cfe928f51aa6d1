# B11: Other local users could read and delete a local cluster

- State: fixed
- Test: `tests/cluster/test_local_privacy.py::test_cluster_writes_only_private_files`, `test_only_the_owner_gets_the_secrets_of_the_store`

**Found by** a model-run test after release 1.

**Symptom.** The files of `cluster up` had mode 644, and the emulator accepted fixed secrets.

**Cause.** The programs used the default umask and the emulator's default keys.

**Fix.** Files are private, secrets are random, and loopback HTTP checks `Host`; see [local
privacy](../local-privacy.md). The original reproduction, which fails on release 1, passes.

**Cost.** Scripts must read the secrets from `cluster status --json`.
