# G304: An IN list in a CHECK changes its meaning with char(n)

Found by a model-run test. After a type change from or to `char(n)`, an `IN` list in a `CHECK` treats trailing spaces unlike PostgreSQL.

**Cause.** Probably that the fix of F404 does not keep the comparison of `char(n)` in such a list.

**Open.** No fix has been tried. `tests/faults/test_open_bugs.py` has its expected failure.
