# J805: USING could not read a generated column whose input its statement drops

- State: fixed
- Test: `tests/cluster/test_statements.py::test_script_matches_postgres[combined_actions]`

**Found by** a model-run test of the fix of J402.

**Symptom.** `ALTER paid TYPE bigint USING doubled, DROP total CASCADE` failed with 42703 if `doubled` is generated from
`total`.

**Cause.** A drop waited for the type change only if `USING` named the dropped column itself.

**Fix.** It also waits if `USING` names a column that is generated from it.

**Cost.** None.
