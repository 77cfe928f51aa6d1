# R93: Staleness was unbounded after a takeover by a standby with an alias of the bucket

- State: fixed
- Test: `tests/faults/test_staleness.py::test_standby_with_an_alias_of_the_bucket_is_awaited`

**Found by** a model-run test of the fix of R82. No release has it.

**Symptom.** The primary and a replica lost the store, and the standby took over. 20 s after its commit, the replica
answered without it, with `--max-staleness=6s`.

**Cause.** A primary knew only the standbys that followed its stream, and one with an alias never follows.

**Fix.** A candidate names itself in its probes, unless it is stopping, and their receiver then knows it. Both must
have this version. A candidate with an alias that starts after the primary's last renewal cannot tell its bucket from a
copy, so it reaches nobody and remains unknown, as guarantees.md states.

**Cost.** An optional field in probes. A candidate on a copy that is refreshed while it runs becomes known to the
original's primary, which then awaits it in a store outage.
