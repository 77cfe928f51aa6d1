# F701: Late writes of `checkpoint` and of a slot revived a failed commit

- State: fixed
- Test: `tests/faults/test_late_checkpoint.py::test_outcomes_stay_true_after_a_late_slot_and_a_late_checkpoint`

Found by a model-run test. An INSERT got 40001. The store then applied the old primary's writes of `checkpoint` and of that slot, and the restarted
servers had the row.

**Cause.** The fix of N01 made a contested slot final through `checkpoint`, whose conditional write can be late too. A starting server then replayed
the replaced slot.

**Fix.** `lease` carries its holder's last pointer, and `read_truncation_bound` and the backup take the newer of the two pointers. A contested slot is
final only once a renewal names its checkpoint, and the pipeline appends nothing before that. A new holder starts from the pointer of the lease that
it replaces, and forgets what its earlier terms did not record.

**Options.** Refusing a log that lacks the fence of the lease's epoch gives no wrong answer, but leaves F702. Remembering the pointer of the last
lease that a server has read saves the request, but a server that lags behind a truncation could then take a deleted slot for the end of the log. The
simulator got the fault first: with half of the writes of `checkpoint` late, the unchanged protocol failed in 28 of 750 seeds.

**A regression.** At first every pass needed a reply from `lease`, so a former primary whose requests for that key hung failed its `latest` reads. A
routine pass now waits 250 ms for it, and then uses `checkpoint` alone, unless that is behind the last lease that the server saw. That left
[J104](bug-J104-stale-latest-read-without-lease.md). Using the remembered pointer
itself hid restores from the simulator's servers.

**Cost.** Each read of the end of the log also reads `lease`, concurrently: one more request for a `latest` read or a poll, and no further round trip.
A server without a stream polls every 34 ms per server instead of 27 ms. A takeover is not slower: the renewal runs beside the write of `checkpoint`,
and a standby starts no poll of the log just before it takes over. With the renewal after that write, 2 of 30 simulated takeovers exceeded their limit
of 4 s.

**Test.** `tests/faults/test_late_checkpoint.py::test_outcomes_stay_true_after_a_late_slot_and_a_late_checkpoint`,
`tests/unit/simulator/replaced_slot_test.cpp`, `tests/unit/backup/late_write_test.cpp`, `models/replacement.pml`.
