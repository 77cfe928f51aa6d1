# Q11: CREATE INDEX breaks a prepared sum

- State: fixed
- Test: `tests/cluster/test_extended_protocol.py::test_prepared_aggregate_survives_a_change_of_its_access_path`
- Change: Creating or dropping an index no longer makes a prepared `sum` or `max` fail with 0A000.

**Found by** a model-run test of the clients.

**Symptom.** Each execution failed with "cached plan must not change result type".

**Cause.** Result columns were compared with their internal precision, which differs between the lookup path
and the general engine.

**Fix.** Two result columns are equal if their RowDescription is.

**Cost.** None.
