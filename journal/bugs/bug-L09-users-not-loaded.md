# L09: A store outage stopped a replica that had not read the users

- State: fixed
- Test: `tests/cluster/test_store_outages.py::test_idle_replica_reads_changed_users_before_an_outage`, `test_server_is_not_ready_until_it_has_read_the_users`
- Change: A server is ready only once it has read the users, and reads their changes at once, so that cached reads continue in a later store outage.

**Found by** model-run tests of histories and of the operator's tools.

**Symptom.** After a user change, an idle replica answered nothing once the store failed. A replica
that could not read the users had `/ready` 200 while every login failed.

**Cause.** The users were read by the first statement or login that needed them.

**Fix.** A server reads them before it becomes ready, and a task reads each change after it is
replayed, without delaying the replay. An outage that begins between the replay and that read still
gives 40001, because the old users must not be used.

**Cost.** One read of the users on each server for each change of users or schemas.
