# L87: A replica with another endpoint can refuse cached reads in a store outage

- State: open
- Test: `tests/faults/test_staleness.py::test_replica_with_another_endpoint_answers_in_a_store_outage`
- Known issue: If the store fails just after a commit, a server whose `--endpoint` differs from the primary's, or whose primary is of release 1, refuses reads after `--max-staleness` until the store returns. Give all servers the same `--endpoint`.

**Found by** a model-run test of the fix of R54, which causes it.

**Symptom.** Cached reads failed with 40001 although every candidate answered.

**Cause.** Such a server applies a slot only after it has read it from its own store, so it stays behind the
position that the candidates report.

**Fix.** None attempted. Without the store, the server cannot tell the same bucket from a mirror, and applying the
slots would bring back the wrong answers of R54. Answering without them would exceed `--max-staleness`.

**Cost.** None.
