# V52: A stalled truncation blocked commits after a short expiry of the lease

- State: fixed
- Test: `tests/unit/replication/protocol_node_test.cpp::stalled_truncation_does_not_delay_the_checkpoint_of_a_contested_slot`

**Found by** a model-run test of the fix of [N01](bug-N01-late-conditional-write.md).

**Symptom.** Listings stalled or got 503, and renewals failed for 2 s. The next commit failed after 30 s, and its retry
succeeded after 58 s. Release 2 committed within 0.1 s.

**Cause.** The checkpoint of a contested slot waited for the checkpointer's current round. A truncation has four
requests with a timeout of 60 s each. Even an idle round waits for half a lease period.

| Option | Result |
|---|---|
| Truncate beside the rounds | Rejected: a round also reads and writes snapshots, with the same timeout |
| Abandon the round | Chosen |

An abandoned request is like one that timed out. `checkpoint` changes only by compare-and-swap, and the next sweep
repeats a truncation.
