# L87: If the store fails just after a commit, a server with another `--endpoint` than the primary's stops answering from its cache after `--max-staleness`

- State: open
- Test: `tests/faults/test_staleness.py::test_replica_with_another_endpoint_answers_in_a_store_outage`
- Priority: 3
- Workaround: Give all servers the same `--endpoint`.

**Found by** a model-run test of the fix of R54, which causes it.

**Symptom.** Cached reads failed with 40001 although every candidate answered.

**Cause.** Such a server applies a slot only after it has read it from its own store, so it stays behind the
position that the candidates report.

**Fix.** None; a prototype failed. Once eight consecutive reads had found the streamed slot in the server's own store,
it also applied slots whose read failed. Cached reads then continued through the outage. But a mirror that was refreshed
faster than the server read it gave the same evidence. When that mirror failed, its replica applied a `DROP TABLE` that
its bucket lacked, which is R54, and exited with status 3 when the mirror returned.

No read can tell the same bucket from a mirror that is fast enough. Only a write through the server's own endpoint could,
and replicas never write. Answering without the slots would exceed `--max-staleness`, and a primary that awaited each
server's read would let a replica delay commits.

**Cost.** None.
