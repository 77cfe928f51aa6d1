# Z401: A driver's retry of a binary COPY stored wrong values

- State: fixed
- Test: `tests/cluster/test_migrated_types.py::test_binary_copy_that_repeats_a_cached_description_ends_the_connection`

**Found by** a model-run test with asyncpg 0.27.

**Symptom.** After `bigint` became `float8`, `copy_records_to_table` got 40001, and its retry stored 9.876e-321 for 1999.
An unrelated DDL statement, or another query of the column, suppressed even the 40001.

**Cause.** That driver caches the description of `SELECT columns FROM table` for the whole connection, and no error of a COPY
discards it. `DescribedTables` forgets a definition once it has reported it ([T102](bug-T102-jdbc-retry-declares-old-type.md)).

**Fix.** `CopyDescriptions` keeps the types of each query that was described and not executed. If the latest one for the columns of a
binary COPY is outdated, the COPY ends the connection with 57P01. The first attempt still gets 40001, after which asyncpg 0.31 describes again.

**Rejected.** Repeating the 40001 would make that driver's retry endless.

**Cost.** While such a description exists, each Bind hashes its text. A connection keeps at most 2,048 of them, about 130 KiB.
Types that a program holds by itself, or learned on another connection, stay undetectable, as in PostgreSQL.
