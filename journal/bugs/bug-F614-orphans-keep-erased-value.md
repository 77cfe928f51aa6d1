# F614: Orphans keep an erased value

- State: fixed
- Test: `tests/faults/test_late_uploads.py`, `tests/cluster/test_purge_orphans.py`, `tests/unit/history/orphan_search_test.cpp`

**Found by** a model-run test.

**Symptom.** After a lost history segment, a lost manifest or a very late duplicate upload, a block kept the
value. A backup kept its own late uploads.

**Cause.** A purge follows references.

**Fix.** Each purge records in the log that searches for orphans are due, for a day. The primary runs them in the
background, at growing intervals, and logs what they find as garbage. `fenceline_erased_purges` waits for the
first complete one. A backup searches its own prefix during the same period, beside its passes. The first primary
of a backup that was promoted before its sweep searches too.

**Why a search deletes nothing that is needed.** It takes only objects of transactions that one state of the log
has decided, and that no readable version of that state references. No commit can link those again. A search
can outlast the collection of a version, so it marks an object only after its descendants, and continues with a
newer state until one state is marked completely. An object that two states in a row lack is damage, and ends the
search. The marks are exact: with the 64-bit hashes of `ObjectMarks`, a collision would hide the children of a
manifest. The transaction simulator checks 3,500 searches in 300 seeds against every readable version.

**Failed attempts.** A flag `has_orphans`, which a release or a recovery point set, missed every loss that neither
had met (J105). The sender of an unanswered upload repeats its deletion, but its successor does not know the key.
That repetition stays, because it also removes such an object without a purge.

**Rejected.** A search within the statement would take hours at 67 million objects, stop the history's other steps,
and fail at each concurrent `RESTORE`. A conditional upload and an empty object in place of the deletion would not
refuse the duplicate on a store that checks the condition early.

**Cost.** Each search reads all metadata, with at most 32 requests at once in the lowest class, and lists the
bucket. At 250 TB that is 1.8 million reads and 67,000 pages, for which the metric waits. Purges during a search
share the next one. The repetitions take at most a fifth of the time. The marks take about 32 bytes for each 64
consecutive objects of a transaction. These figures are computed, not measured. While a table version or a manifest
of any readable version is damaged, the metric does not rise.
