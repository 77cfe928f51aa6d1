# F409: A default resolves its sequence at each INSERT

- State: fixed
- Test: `tests/cluster/test_statements.py::test_script_matches_postgres[stored_literals]`
- Change: A default keeps its sequence with every spelling of the `regclass` constant.

**Found by** a model-run test.

**Symptom.** With `nextval(CAST('s' AS regclass))`, an `INSERT` could use the sequence of another schema, and `RENAME`
missed the default.

**Cause.** The search for sequence names knew two spellings, and the binder more.

**Fix.** The search accepts a string within any parentheses and casts to `regclass`, as the binder does. Any other
`regclass` constant in a default, `CHECK`, generation expression or view fails with 0A000.

**Cost.** A default that release 3 stored with such a spelling has no schema, and must be set again.
