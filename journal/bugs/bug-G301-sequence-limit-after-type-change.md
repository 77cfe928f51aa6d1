# G301: NO MAXVALUE with a new type fails on a descending sequence

- State: fixed
- Test: `tests/cluster/test_statements.py::test_script_matches_postgres[combined_actions]`
- Change: `ALTER SEQUENCE ... AS type NO MAXVALUE` or `NO MINVALUE` gives the limit of the new type if the sequence had that of the former.

**Found by** a model-run test.

**Symptom.** The statement failed with a false 22023.

**Cause.** The option always chose the default for the direction.

**Fix.** It follows PostgreSQL's rule.

**Cost.** None.
