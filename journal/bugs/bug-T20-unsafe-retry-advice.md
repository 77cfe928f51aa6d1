# T20: The documented retries could apply a change twice

- State: fixed
- Test: `tests/cluster/test_getting_started.py::test_hourly_job_takes_effect_once_if_repeated_during_and_after_its_commit`
- Change: The documented hourly job takes effect once however often it is repeated, and refuses a file without rows; Guarantees has a safe retry for any transaction.

**Found by** a model-run comparison of the documents.

**Symptom.** The guide advised reading `fenceline.partitions` after 08007 and called an exchange safe to
repeat, and the pages on restarts and load balancing advised a retry after any closed connection. A file with
only a header emptied the month.

**Cause.** A read does not decide an unknown outcome, and a second EXCHANGE swaps the old rows back.

**Fix.** Each transaction inserts a key that is the same for all its attempts. The lock of that table orders
the attempts, and the primary key lets one commit. The job stores its row count in a NOT NULL column, as NULL
if it is 0. The tests run both procedures as printed.

**Cost.** One more small table in each commit of the job.
