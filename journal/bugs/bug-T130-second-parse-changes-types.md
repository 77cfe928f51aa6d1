# T130: asyncpg without a statement cache stored and read wrong values during a migration

- State: fixed
- Test: `tests/cluster/test_lock_handover.py::test_second_parse_does_not_change_the_described_types`
- Change: An unnamed statement fails with 40001 if concurrent DDL has changed it since its transaction described it. asyncpg with `statement_cache_size=0` could store or read wrong values.

**Found by** a model-run test of clients.

**Symptom.** While a column changed between `bigint` and `float8`, an INSERT of 1000 stored 4652007308841189376 or 0.

**Cause.** The driver parses the statement again after its Describe, and keeps that description. In PostgreSQL the first Parse locks the table.

**Fix.** Bind compares an unnamed statement with the transaction's last description of the same text, declared types and
`search_path`. The transaction's own DDL discards the descriptions, as does reaching 1,024 of them.

**Cost.** A transaction that describes an unnamed statement hashes the text at that Describe and at each unnamed Bind.

**Superseded** by the rule of [T102](bug-T102-jdbc-retry-declares-old-type.md).
