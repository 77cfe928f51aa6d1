# L59: `latest` timed out on a replica with slow store reads under steady commits

- State: fixed
- Test: `tests/faults/test_log_reads.py::test_latest_read_ends_within_ten_round_trips_under_continuous_commits`, `tests/faults/test_log_reads.py::test_latest_read_meets_the_default_timeout_under_continuous_commits`
- Change: Under continuous commits, `latest` reads meet the default timeout on a replica whose store requests take 100 ms.

**Found by** a model-run test of restores and replication.

**Symptom.** With 100 ms added to each request and 30 commits/s, 20 of 20 reads failed after 1 s. Without
commits they took 0.41 s.

**Cause.** A pass that the stream overtook read `checkpoint` after each slot, and probed only after two slots, at
twice the distance that it had covered. A statement also waits for the pass in progress.

**Fix.** An overtaken read whose checksum equals that of the applied slot needs no `checkpoint`. It starts two
probes, at distances taken from the slots that the stream delivered meanwhile, and the next pass begins with such
probes. At a constant commit rate a pass takes four round trips, and the following ones three
(`bounds_round_trips_under_continuous_commits`). The rule that ends a pass is unchanged.

**Cost.** Up to four concurrent GETs for each overtaken read, in place of one sequential GET.
