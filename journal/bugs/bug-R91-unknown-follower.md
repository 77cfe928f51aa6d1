# R91: A candidate that joined a primary without the store stayed unknown

- State: fixed
- Test: `tests/faults/test_staleness.py::test_candidate_that_reaches_a_primary_without_the_store_is_awaited`
- Change: `--max-staleness` also holds if a new candidate takes over from a primary that has lost the store, provided that it reaches that primary.

**Found by** a model-run review of the code around R90.

**Symptom.** The primary and a replica lost the store. A new candidate connected to that primary, took over and dropped
a table. The replica still read that table 60 s later, with `--max-staleness=4s`.

**Cause.** A primary learned of its standbys only from its own member list, which it sends only with a valid lease. It
therefore reported an outage in which it was the only candidate.

**Fix.** A server knows each candidate that asks it for the stream. Its answers without a store pass that on.

**Cost.** None.
