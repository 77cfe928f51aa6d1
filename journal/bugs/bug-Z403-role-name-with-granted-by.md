# Z403: The documented copy of roles lost the membership of a name with ` GRANTED BY `

- State: fixed
- Test: `tests/cluster/test_pg_dump.py::test_documented_copy_of_roles_keeps_a_name_with_keywords`

**Found by** a model-run test.

**Cause.** The `sed` command cut each `GRANT` at the first occurrence of those words, also inside a quoted name.

**Fix.** It matches them only before exactly one identifier at the end of the line.

**Cost.** None.
