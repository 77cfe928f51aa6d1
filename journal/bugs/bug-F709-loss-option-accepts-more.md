# F709: An `--accept-loss-at-lsn` value accepted a further loss of history

- State: fixed
- Test: `tests/faults/test_accepted_losses.py::test_option_of_a_point_accepts_no_further_loss_of_history`

Found by a model-run test. After a block of a former version went missing, the earlier option still ended the history of all tables.

**Cause.** The value was the bare LSN unless a current table was damaged.

**Fix.** It now has a hash of every missing or damaged object, and of the position at which the history would begin.

**Test.** `tests/faults/test_accepted_losses.py::test_option_of_a_point_accepts_no_further_loss_of_history`.
