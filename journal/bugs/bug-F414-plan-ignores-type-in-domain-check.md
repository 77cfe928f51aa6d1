# F414: A plan ignores the enum in a domain's CHECK

- State: fixed
- Test: `tests/cluster/test_statements.py::test_script_matches_postgres[stored_literals]`
- Change: A prepared cast to a domain follows `ADD VALUE` of an enum that its `CHECK` names.

**Found by** a model-run test.

**Symptom.** The cast kept refusing the new label.

**Cause.** The binder discarded the type references of the constraint, because their positions are not in the statement.

**Fix.** It keeps them as dependencies, without a position.

**Cost.** None.
