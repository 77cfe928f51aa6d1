# F403: The whole row of a join in a view exposes an added column

- State: fixed
- Test: `tests/cluster/test_statements.py::test_script_matches_postgres[join_aliases]`
- Change: `to_jsonb(j)` of an aliased join in a view no longer includes columns that were added later.

**Found by** a model-run test.

**Symptom.** A user with `SELECT` on only the view read a new column in the JSON document.

**Cause.** That of F402.

**Fix.** That of F402.

**Cost.** None.
