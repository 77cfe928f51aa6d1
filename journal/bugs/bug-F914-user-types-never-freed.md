# F914: Versions of enum types and domains were never freed

- State: fixed
- Test: `tests/cluster/test_type_lifetime.py::test_versions_that_are_rolled_back_are_freed`, `test_statements_and_cursors_outlive_their_type`

**Found by** a model-run test.

**Symptom.** 600 rounds of `CREATE TYPE` with 2,000 labels and `ROLLBACK` kept 189 MiB, outside each budget.

**Cause.** `intern_user_type` kept each version for the life of the process, so that `DataType` could hold a plain pointer.

**Fix.** `DataType`, columns and definitions hold a `UserTypePointer`, which counts references, and the last one removes the version. Prepared statements, plans and cursors thus own the types of their parameters and results.

**Rejected.** Freeing a version with its last definition leaves those pointers dangling. A limit on the total would refuse `CREATE TYPE` until a restart.

**Cost.** `DataType` is no longer trivially copyable: a copy tests one pointer, and a bound expression takes 24 more bytes.
