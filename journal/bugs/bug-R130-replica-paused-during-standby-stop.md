# R130: A replica that is paused during a standby's stop awaits it in store outages

- State: fixed
- Test: `tests/faults/test_staleness.py::test_replica_that_is_paused_during_the_stop_of_a_standby_does_not_await_it`
- Change: A replica that misses the stop of a standby no longer refuses cached reads in a later store outage.

**Found by** a model-run test of the fix of R101.

**Symptom.** 20 s after the stop the store failed, and the replica refused cached reads. No answer was stale.

**Cause.** The replica misses the standby's announcement. It ignores the primary's relay, because it has had an answer
from that address, which might have come from a later process.

**Options.** A server that wrongly forgets a candidate answers beyond `--max-staleness`, which is worse than this refusal.

| Option | Result |
|---|---|
| A fifth removal rule, for a relay whose process matches the last answer | Rejected: one more special case |
| A `MEMBERS` record in the log | Not built: candidates become known during store outages too, when nothing can be logged. A logged removal would still have to be ordered against that evidence |
| All evidence names the process, by its `writer_id` | Chosen |

**Fix.** The four removal rules each guessed from arrival times whether a stop or a sign of life was later. The stop of a
named process needs no order. One rule remains: an address is forgotten once all its known processes have stopped. A
candidate has three fields in place of eight.

**Cost.** Eight bytes for each candidate in an answer. A replica that is paused for over 10 minutes still misses the relay.
