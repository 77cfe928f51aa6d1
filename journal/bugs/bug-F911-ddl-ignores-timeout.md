# F911: A long DDL statement ignores its timeout and blocks other connections

- State: fixed
- Test: `tests/cluster/test_long_definitions.py::test_table_has_a_limit_of_indexes`
- Change: DDL with thousands of clauses honors `statement_timeout` and lets other connections run.

**Found by** a model-run test.

**Symptom.** `CREATE TABLE` with 8,000 `UNIQUE` constraints occupied an I/O thread for 12 s, as did a `TRUNCATE` that
repeated one name.

**Cause.** The loops over clauses neither yielded nor checked for interrupts, and each index costs time in proportion to
the earlier ones.

**Fix.** Those loops call `Environment::begin_step`, which does both. A table has at most 1,000 indexes, and `TRUNCATE`
changes each table once.

**Cost.** A table of release 3 with more indexes works, but cannot get another or be copied with `LIKE`.
