# F702: Late writes of `checkpoint` and of a slot forked the log before acknowledged commits

- State: fixed
- Test: `tests/faults/test_late_checkpoint.py::test_outcomes_stay_true_after_a_late_slot_and_a_late_checkpoint`

Found by a model-run test. The successor had acknowledged five commits. After both late writes it exited, and no candidate could start.

**Cause.** That of [F701](bug-F701-late-checkpoint-revives-commit.md): the late pointer preceded the replaced fence, and hid the successor's snapshot.

**Fix.** That of F701. The model shows that the wait for the renewal is needed too: without it, a crash between the checkpoint and the renewal forks
the log in a single takeover.

**Cost.** See F701.

**Test.** `tests/faults/test_late_checkpoint.py::test_outcomes_stay_true_after_a_late_slot_and_a_late_checkpoint`.
