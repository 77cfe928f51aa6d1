# U90: A waiting write ran after its user was dropped

- State: fixed
- Test: `tests/cluster/test_lock_handover.py::test_next_writer_sees_a_change_of_its_user`
- Change: A write that waits for a transaction that drops or demotes its user fails, also if that transaction changed the table's rows.

**Found by** a model-run test of histories, in the fix of U02.

**Symptom.** A superuser's `DELETE` waited behind `INSERT; DROP USER; COMMIT`, and then committed.

**Cause.** Users are a row of a hidden table, so that commit counted as a change of rows, and released its locks at the
proposal. The waiter then read the users from a snapshot without it.

**Fix.** A transaction that stores users or schemas keeps all its locks until its decision, as DDL does.

**Cost.** The writers behind such a transaction do not share its log slots.
