# K305: A generated key name repeats that of another constraint

- State: fixed
- Test: `tests/cluster/test_statements.py::test_script_matches_postgres[generated_key_names]`

**Found by** a model-run test.

**Symptom.** `ADD UNIQUE`, `ADD PRIMARY KEY` and `RESTORE ... INTO` gave a key the name of a `CHECK`, a foreign key
or a `NOT NULL` constraint, as in H311.

**Cause.** A generated name was compared only with those of relations.

**Fix.** `TableEditor::reserve_name` also skips the names of the table's constraints.

**Cost.** None.
