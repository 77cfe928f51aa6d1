# J402: A type change validated keys and generated columns that its statement drops

- State: fixed
- Test: `tests/cluster/test_statements.py::test_script_matches_postgres[combined_actions]`

**Found by** a model-run test.

**Symptom.** `ALTER paid TYPE bigint USING total, DROP total` violated `UNIQUE (paid, total)`, a foreign key, or a
`CHECK` of a generated column that `CASCADE` drops.

**Cause.** The fix of H705 removed only the `CHECK` constraints of the dropped column early.

**Fix.** Everything that the drop removes goes before the type change, except for the columns that `USING` reads.

**Cost.** None.
