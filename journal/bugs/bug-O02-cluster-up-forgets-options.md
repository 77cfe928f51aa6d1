# O02: A second `cluster up` forgot its options

- State: fixed
- Test: `tests/cluster/test_local_cluster.py::test_up_keeps_store_and_server_options`
- Change: A later `cluster up` keeps the store and the options of `serve`.
- Upgrade: To return a local cluster to the default options of `serve`, pass any one of them to `cluster up`. To return it to the emulator, pass `--store-endpoint ''`.

**Found by** a model-run test of the operator's tools.

**Symptom.** Without `--store-endpoint`, a second `up` started an empty database. It also returned
to the default `--retention`.

**Cause.** The layout was made from the command line alone.

**Fix.** `up` inherits the endpoint, the profile and the options of `serve`. New options of `serve`
replace the old ones, which it prints: merging was rejected, because a flag could then never be
removed. A failed start restores the previous options, so that a mistyped one is not inherited.
`cluster.json`, which has the only copy of the password, and its directory are now synchronized.
`test_layout_durability.py` makes each `fdatasync` fail; no test cuts the power.

**Cost.** None.
