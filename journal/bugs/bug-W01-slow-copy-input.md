# W01: A slowly fed COPY ignored its timeout and cancel requests

- State: fixed
- Test: `tests/cluster/test_session_protocol.py::test_timeout_ends_a_slowly_fed_copy`
- Change: `statement_timeout` and cancel requests end a `COPY FROM` whose client sends slowly or not at all.

**Found by** a model-run test of recorded histories.

**Symptom.** The COPY kept its lock for as long as a row arrived every 2 s.

**Cause.** Each message renewed the grace period, and only a full chunk checked for an interruption.

**Fix.** The grace period is fixed at the start, every message is followed by a check, and the wait for input
looks for a cancel request every 200 ms.

**Cost.** One timer for each read of COPY input.
