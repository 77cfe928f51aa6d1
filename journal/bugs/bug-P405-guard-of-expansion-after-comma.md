# P405: WHERE does not guard a JSON expansion after a comma in a correlated query

- State: fixed
- Test: `tests/cluster/test_function_rows.py::test_conditions_guard_an_expansion_after_a_comma`

**Found by** a model-run test.

**Symptom.** The 22023 of Y505 with `FROM documents d, jsonb_array_elements(d.body)`, in a correlated subquery, with a
locking clause, in `UPDATE`, or if the call was an input of a later join.

**Cause.** Only `print_join` filtered the input of an expansion that stays in its lateral join.

**Fix.** `print_from` filters each item that precedes such an expansion.

**Not changed.** The nullable input of an outer join is [Z501](bug-Z501-guard-of-expansion-in-outer-join.md).

**Cost.** None.
