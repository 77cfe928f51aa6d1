# T120: A later query of the table hid a type change from a binary COPY

- State: fixed
- Test: `tests/cluster/test_lock_handover.py::test_own_statements_do_not_hide_a_replaced_column_from_a_binary_copy`

**Found by** a model-run test of the fix of T103.

**Symptom.** A loader described a table, another transaction replaced a `bigint` column by a `numeric`, and the loader queried
the table again or set `search_path`. Its COPY of `bigint` values was accepted. In PostgreSQL the migration waits for the loader.

**Cause.** `ParseHistory` kept only the latest description, although the client can use any.

**Fix.** It keeps each distinct one, and the COPY fails with 40001 if any has another type for one of its fields. A description
that was rolled back yields to a later one, so a retry from a savepoint before it succeeds. A rolled-back Parse of the same
text likewise ended the check of a prepared statement (`test_rolled_back_parse_of_the_same_text_does_not_end_the_check_of_types`).

**Cost.** A loader that read the table before the migration must retry its transaction, even if it took its types afterwards.

**Superseded** by the rule of [T102](bug-T102-jdbc-retry-declares-old-type.md).
