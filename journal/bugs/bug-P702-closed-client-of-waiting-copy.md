# P702: The closed client of a waiting COPY kept its locks for 6 s

- State: fixed
- Test: `tests/cluster/test_client_connection.py::test_stalled_copy_sends_only_notices_and_detects_a_closed_client`

**Found by** a model-run test of the fix of [P202](bug-P202-parameter-status-during-copy.md), which caused it. No release has it.

**Cause.** A stalled COPY was probed every 5 s, and the manual promises 2 s.

**Fix.** It is probed every second, and the next check ends it without a further interval.

**Cost.** psql shows one notice for each second in which a COPY reads no input.
