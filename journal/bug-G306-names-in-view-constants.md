# G306: A name in a constant of a view does not follow a rename

Found by a model-run test. A `regtype` constant or the argument of `pg_relation_size` in a view does not follow a rename.

**Cause.** The view stores the constant as text, which each execution resolves.

**Open.** No fix has been tried. `tests/faults/test_open_bugs.py` has its expected failure.
