# G201: nextval under an outer LIMIT skips values

Found by a model-run test. `nextval` in a subquery under an outer `LIMIT` skips values.

**Cause.** Probably that of G103.

**Open.** No fix has been tried. `tests/faults/test_open_bugs.py` has its expected failure.
