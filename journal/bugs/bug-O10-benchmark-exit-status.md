# O10: The benchmark passes without a job or a report

- State: fixed
- Test: `tests/cluster/test_bench_exit_status.py::test_fails_if_it_cannot_do_what_an_option_requests`
- Change: The benchmark exits with 2 if `--changes` is no multiple of 3, `--fault-command` would not run or the report cannot be written, and with 1 for a wrong answer in the `archive` profile too.

**Found by** a model-run test of import, export and the tools.

**Symptom.** `--changes 2` and `--output /dev/full` gave exit status 0.

**Cause.** The count was rounded down, and the stream was not checked after the write.

**Fix.** Both are checked. The `archive` profile's wrong answer has its own error code; no test
provokes one.

**Cost.** None.
