# H803: RESTORE fails after the loss of the sequence counters

Found by a model-run test. After a recovery point has lost the sequences' positions, `RESTORE` of a table with a sequence can fail with 55000.

**Cause.** A restore reads the position of each former counter, and `check_initial_position` refuses a lost one. `RESTART` gives the sequence another
counter, so nothing can write the former one.

**Open.** No fix has been tried. `tests/faults/test_open_bugs.py` has its expected failure.
