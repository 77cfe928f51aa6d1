# H106: A cursor on the past does not defer the garbage of an expiry

- State: fixed
- Test: `tests/cluster/test_past_reads.py::test_cursor_on_the_past_defers_the_garbage_of_an_expiry`

**Found by** a model-run test.

**Symptom.** On an idle database, the cursor failed with 40001.

**Cause.** That garbage has the position of the last commit, which the statement had pinned, and only later
garbage waits.

**Fix.** A read of the past pins the position before the present one.

**Cost.** None.
