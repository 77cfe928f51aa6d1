# F910: Held cursors could take all file descriptors

- State: fixed
- Test: `tests/cluster/test_held_cursors.py::test_cursors_of_a_session_share_one_file`

Found by a model-run test. Each `WITH HOLD` cursor of over 1 MiB kept a file, so 20 connections could stop a server from accepting any other.

**Cause.** Nothing limited the files below 1,000 for each connection.

**Fix.** The cursors of a session share one file, and a closed cursor frees its ranges.
