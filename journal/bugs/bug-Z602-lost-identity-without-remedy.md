# Z602: `verify` names no remedy for a lost `identity`

- State: fixed
- Test: `tests/faults/test_restores.py::test_verify_names_the_remedy_for_a_lost_identity`

**Found by** a model-run test.

**Symptom.** `verify` printed only the store's 404. If the database had no `checkpoint` either, `reincarnate` failed likewise.

**Cause.** Both took the incarnation from those two objects alone.

**Fix.** If the prefix has other keys of a database, `verify` names `reincarnate`, and lists the recovery points if more is lost.
`lease` gives the incarnation if the two others do not.

**Cost.** None.
