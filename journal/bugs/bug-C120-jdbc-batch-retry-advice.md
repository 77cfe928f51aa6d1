# C120: The retry advice doubled the rows of a JDBC batch in autocommit mode

- State: fixed
- Test: None: only the documents changed

**Found by** a model-run test of clients and import.

**Symptom.** A batch of 2,000 inserts failed with 57P01 after 255 had committed, and its retry left 2,255 rows.

**Cause.** The driver sends a Sync about every 255 statements, and each Sync commits. The server cannot know that
more will follow.

**Fix.** The guarantees now say to turn autocommit off for a batch that is retried. The same case then leaves
2,000 rows.

**Cost.** None.
