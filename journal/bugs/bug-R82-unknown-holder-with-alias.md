# R82: Staleness was unbounded after a takeover through an alias of the bucket

- State: fixed
- Test: `tests/unit/replication/protocol_node_test.cpp::knows_holder_with_another_store_path_once_its_lease_changes`

**Found by** a model-run test of the fix of R54, which caused it. No release has it.

**Symptom.** A replica that had lost the store answered without a commit that was older than `--max-staleness`.

**Cause.** A holder that the server did not follow was no known candidate. The former primary's report of an outage
therefore sufficed to confirm the replica's position.

**Fix.** Once `lease` has changed in a server's own store, each holder that it names is a known candidate, whether
or not the server follows it. The holder in a static copy stays unknown.

**Cost.** A server on a refreshed copy probes the original's primary. It takes no slots from the answers.
