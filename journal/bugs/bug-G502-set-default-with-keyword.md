# G502: `SET DEFAULT` refused `IS NULL`, `NOT LIKE` and `COLLATE`

- State: fixed
- Test: `tests/cluster/test_dump_fidelity.py::test_dump_restores_defaults_with_keyword_operators`

Found by a model-run test. Each was a syntax error.

**Cause.** The expression ended at any word that can begin a column constraint, as in `CREATE TABLE`.

**Fix.** It ends at the comma before the next action.

**Cost.** None.
