# M63: An idle cursor kept the reservation for a long row that it had sent

- State: fixed
- Test: `tests/faults/test_long_rows.py::test_suspended_portal_releases_the_memory_of_a_sent_row`

**Found by** a model-run review of recent changes. No release has this regression.

**Symptom.** After `FETCH 1` of a 10 MB row, a cursor held 33 MiB, and five such cursors made other lookups fail with 53200.

**Cause.** The grant for the encoding of long rows was released only at the end of the result.

**Fix.** When FETCH, MOVE or Execute reaches its row limit and the portal holds no unsent rows, the grant shrinks to what the execution needs.

**Cost.** Long rows of later batches of that portal reserve their memory when they are encoded, and cannot wait for it.
