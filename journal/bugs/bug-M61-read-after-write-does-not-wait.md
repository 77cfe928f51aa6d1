# M61: A query in a transaction that had written did not wait for memory

- State: fixed
- Test: `tests/cluster/test_memory_queue.py::test_restarts_read_of_own_changes`
- Change: A query in a transaction that has written waits for memory instead of failing with 53200.

**Found by** a model-run test of clients.

**Symptom.** Of four reports that each fit alone, three failed after `BEGIN; INSERT`.

**Cause.** Such a query starts at its Bind, so that later statements cannot change what it reads. That path
had no restart.

**Fix.** Both the start and the first fetch restart. The fetch does so only if the transaction has not written,
rolled back or ended since the Bind or DECLARE, because another attempt would then read other rows.

**Cost.** One comparison for each fetch.
