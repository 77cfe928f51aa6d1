# L59: `latest` times out on a replica with slow store reads under steady commits

- State: open
- Test: `tests/faults/test_log_reads.py::test_latest_read_meets_the_default_timeout_under_continuous_commits`
- Known issue: On a replica whose store requests take about 100 ms, `latest` reads fail with 40001 while the primary commits continuously; raise `fenceline.replay_timeout`.

**Found by** a model-run test of restores and replication.

**Symptom.** With 100 ms added to each request and 30 commits/s, 20 of 20 reads failed after 1 s. Without
commits they take 0.41 s.

**Cause.** A pass that the stream overtakes needs two reads, a probe, a read of `checkpoint`, and reads up to
the probed slot. A statement also waits for the pass in progress.

**Fix.** None. A shorter pass changes the rule that ends a read, and an earlier shortcut there accepted a
discarded history (L02).

**Cost.** None.
