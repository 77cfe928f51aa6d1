# W02: A pipeline whose client stopped reading kept its locks

- State: fixed
- Test: `tests/cluster/test_session_protocol.py::test_timeout_releases_the_lock_of_a_pipeline_that_is_not_read`
- Change: The timeouts also end a transaction whose client stalls between the statements of a pipeline.

**Found by** a model-run test of stress.

**Symptom.** With both timeouts at 1 s, another writer still waited after 30 s.

**Cause.** The flushes between statements had no deadline.

**Fix.** In an open transaction, each ends 2 s after the smaller of `statement_timeout` and the idle timeout.
The idle timeout also covers the wait for the rest of a pipeline.

**Cost.** None.
