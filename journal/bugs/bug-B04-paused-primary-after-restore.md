# B04: A primary that was paused through a restore ruined the bucket

- State: fixed
- Test: `tests/faults/test_restores.py::test_paused_servers_of_an_earlier_incarnation_exit_without_writing`

**Found by** a model-run test after release 1.

**Symptom.** It took over, an acknowledged row vanished, and the bucket no longer opened.

**Cause.** The incarnation was checked only at start-up.

**Fix.** `lease` and `checkpoint` name their incarnation, and a server exits with status 3 at another one. A
new incarnation's slots and epochs start far ahead.

**Cost.** Optional fields in both objects.
