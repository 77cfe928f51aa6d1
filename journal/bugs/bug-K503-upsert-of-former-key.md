# K503: An upsert that changed a key refused a later row with the former key

- State: fixed
- Test: `tests/cluster/test_upsert_keys.py`

Found by a model-run test. `INSERT INTO t VALUES (1), (1) ON CONFLICT (id) DO UPDATE SET id = 2` failed with 21000. PostgreSQL moves the row, and inserts the second one.
A later row with the new key gave 23505 instead of 21000.

**Cause.** The statement joins all proposed rows with the table as it was at its start, and refused the second row of each proposed key.

**Fix.** If `SET` can change the key, the rows after the one that updates a stored row are insertions. An insertion fails with 21000 if an earlier row of the statement has ended with its key.

**Differences that remain.** Keys are checked at the end of the statement, as documented, so a row may take a key that a later row frees. `WHERE` is also evaluated for a row that is then inserted.

**Cost.** A second window over the rows, only for an upsert that can change its key.
