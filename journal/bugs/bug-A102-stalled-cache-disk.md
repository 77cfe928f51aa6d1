# A102: If reads of its cache disk stop returning, a server's lookups and row changes wait until `statement_timeout`, while `/ready` stays 200

- State: open
- Test: None yet
- Priority: 2
- Workaround: Monitor the disk's latency, and stop that server.

**Found by** a model-run test. The cause was only read from the code.

**Symptom.** If reads of the cache disk stop returning, that server's lookups and row changes wait until `statement_timeout`, although the store and a second owner have the data. `/ready` stays 200, and a primary keeps its lease.

**Cause.** `src/cache/disk_tier.cpp`: `DiskTier::read` and `read_piece` have no deadline. `LocalReader::read_from_disk_or_store` and `read_row_group_pages` await them before any other source.
