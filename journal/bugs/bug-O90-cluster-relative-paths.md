# O90: `cluster` saved relative paths of server options

- State: fixed
- Test: `tests/cluster/test_local_cluster.py::test_relative_path_works_in_another_directory`
- Change: `cluster up` saves the paths in server options as absolute paths.

**Found by** a model-run test of the operator's tools.

**Symptom.** After `cluster up -- --config server.toml`, `start-node` failed in another working
directory.

**Cause.** The layout kept the options as they were written.

**Fix.** `up` makes the values of the five path options absolute. Paths inside the configuration
file stay relative to the working directory, as for `serve`.

**Cost.** None.
