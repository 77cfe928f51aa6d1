# G401: Frequent purges stop the clock of the history

- State: fixed
- Test: `tests/cluster/test_purge_scope.py::test_purge_erases_the_objects_of_a_lost_history_segment`

**Found by** a model-run test.

**Symptom.** After the loss of a history segment, a client that repeated `PURGE HISTORY` more than once a
second never succeeded.

**Cause.** Each request restarted the keeper's wait, and only a completed wait counts toward the damage
timeout and the expiry.

**Fix.** The wait keeps its deadline across requests.

**Cost.** None.
