# H309: Beside another run, `backup` said that the source was restored

- State: fixed
- Test: `tests/faults/test_backup_damage.py::test_run_continues_after_another_has_overtaken_it`

Found by a model-run test. The other run had published a later commit between this one's reads of the source and of the target.

**Cause.** The source's `lease` was read before the target's log.

**Fix.** It is read again after the target has been opened.

**Test.** `tests/faults/test_backup_damage.py::test_run_continues_after_another_has_overtaken_it`.
