# F817: A restore removed U+FEFF from a table's first value

- State: fixed
- Test: `tests/cluster/test_dump_fidelity.py::test_restore_keeps_a_leading_byte_order_mark`

Found by a model-run test. The key then no longer joined.

**Cause.** `COPY` ignores a leading byte order mark, and PostgreSQL's text format does not escape that character.

**Fix.** The text format keeps it while `check_function_bodies` is off, which the preamble of every dump sets.

**Rejected.** Always keeping it, as PostgreSQL does, would silently put the mark of a file saved on Windows into its first key, against the manual.

**Cost.** None.
