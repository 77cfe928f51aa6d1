# I06: Import misreports its commit, and a retry doubles the rows

- State: fixed
- Test: `tests/cluster/transfer/test_transfer_outcome.py::test_reports_an_unknown_outcome_after_a_signal_in_the_commit`
- Change: Import reports an unknown outcome after Ctrl-C in its commit, says how to check before a retry, and exits with 0 once it has committed.

**Found by** a model-run test of import, export and the tools.

**Symptom.** Rows were loaded twice after the advised query showed none, after a silent Ctrl-C, and
after exit status 1 with a closed terminal.

**Cause.** The advice omitted the commit that orders the query after a pending one. There was no
signal handler. `fmt::println` throws if the write fails.

**Fix.** `SqlClient::commit` has one message for a lost connection and for a signal, and ignores
termination signals after success. The summaries of import and export, and the progress bar, use
calls that do not throw.

**Cost.** None.
