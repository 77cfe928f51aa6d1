# Z904: A default lost its trailing spaces after changes from `text` to `char(n)` and back

- State: fixed
- Test: `tests/cluster/test_statements.py::test_script_matches_postgres[stored_literals]`

**Found by** a model-run test.

**Cause.** The first change left the literal untyped, so the second one took it for a `character` value, whose cast to `text` trims it.

**Fix.** The literal stays untyped only between `text` and `varchar`.

**Cost.** None.
