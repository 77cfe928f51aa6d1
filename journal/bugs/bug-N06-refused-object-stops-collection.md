# N06: One refused object stopped all garbage collection

- State: fixed
- Test: `tests/faults/test_collection.py::test_refused_object_keeps_no_other_garbage`
- Change: An object that the store refuses to read or delete no longer stops the collection of other garbage.

**Found by** a model-run test with an archived manifest, for which S3 answers 403 InvalidObjectState.

**Symptom.** No later garbage was deleted. Commits would have failed once the queue reached 256 MiB.

**Cause.** `COLLECTED` can only remove a prefix of the queue, so each round repeated the failed steps and no others.

| Option | Result |
|---|---|
| Keep failed steps in the primary's memory, and record their batches as collected | Rejected: a takeover would leak their objects |
| Delete past the failed batch without recording it | Rejected: the queue would still reach its limit |
| `COLLECTED` appends the failed parts to the queue | Chosen |

**Fix.** A deferred batch has a failure count, and is due after 1, 2, 4 and more seconds, up to the retention period. It
still waits for the batches before it. A round deletes its single objects in one request, and a store can fail that
whole request for one key. A failed deletion is therefore deferred in 16 parts with a request each, which isolates one of
1,000 keys after three failures. In a tree, a failed child no longer keeps its siblings. A round takes at most 1 MiB
of batches, which bounds its slot.

The same field gives the prefix of an abandoned transaction a second sweep. With the default retention it runs after
20 minutes, and S3 refuses a request that was signed over 15 minutes earlier.

**Cost.** One slot for each retry, and one more listing for each abandoned transaction with uploads.
