# C02: A timeout or cancel request waited for a stalled store

- State: fixed
- Test: `tests/cluster/test_cancellation.py::test_interrupts_a_commit_whose_upload_stalls`
- Change: `statement_timeout` and cancel requests also roll back a commit whose upload stalls.

**Found by** a model-run test after release 1.

**Symptom.** The statement outlasted its timeout, and an INSERT still committed.

**Cause.** Waits for reads and uploads did not check for an interruption.

**Fix.** They check every 50 ms, and leave a shared read running. That missed a small INSERT, which is
proposed while its upload runs. The log appends no COMMIT before the uploads are reported, so an interrupted
commit now reports them as failed and returns 57014.

**Cost.** A withdrawn proposal fails the transactions that build on it with 40001, so it is withdrawn only
after 1 s. The first version also withdrew the commit of a lost client, which failed the write with which that
client resolved the outcome; such a commit now runs to its end.
