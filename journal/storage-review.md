# Review of storage, transactions and the protocol

The modules `transaction`, `block_storage`, `catalog`, `sql/engine` and `server` worked end to end but
had few tests. Someone who had not written them read them, and ran a test for each suspicion against
the unchanged binary. "By reading" marks the fixes that have no such failing run.

## Bugs

| Bug | Evidence | Fix |
|---|---|---|
| **Wrong data was stored.** A vector of 2,048 values with over 4 GiB of text wrapped the 32-bit offsets | Rows from 1,953 on had the wrong MD5 | Results are cut into batches of 16 MiB, a row is limited to 1 GiB, and `ColumnVector` asserts its limit |
| The same overflow through a long `DEFAULT` in COPY, a long `ADD COLUMN` default in a rewritten block, or skewed rows in one block | By reading | COPY slices its chunks; such a default is limited to 1 KiB; blocks are divided by bytes and have a row limit |
| One failed commit made later ones fail. A writer that held the lock at the failure still published its doomed version, and each failure also removed healthy versions | A writer that began after the failure got 40001 | `ProposedVersions` keeps a chain for each table and refuses a proposal on a failed base |
| In a transaction block, the row count of `DELETE` or `UPDATE` without `WHERE` included rows of an undecided commit | `DELETE 3` counted a row whose commit then failed | In a block, every write except a plain `INSERT` waits for its predecessors before it answers |
| `UPDATE ... WHERE` never shared a log slot: reading its own target counted as reading another table | No second intent appeared | Table IDs are compared |
| DDL and COPY took the table lock before they checked privileges. `CREATE TABLE` locked any table whose name it collided with | A user without grants waited in the lock queue | Privileges are checked before and after the wait; a name in use is refused without a lock |
| A client that stopped reading, stalled in COPY, or sent data after a failed COPY kept its locks past every timeout | The next writer timed out after 20 s | The connection closes 2 s after `statement_timeout`; leftover COPY messages do not end the idle period |
| Small blocks were never merged, and each descending insert after a large block made another | 20 inserts, 20 blocks | `plan_rewrites` |
| `DROP INDEX` kept the index objects | 12 objects instead of 8 | It rewrites the manifests, and every new manifest omits unused indexes |
| The rows that left a partition in an exchange lacked the other table's indexes | By reading | Both sides are indexed |
| A primary key had no size limit, although a manifest holds two for each row group | A 9,000-byte key was accepted | 8 KiB |
| `ALTER TABLE` was quadratic in its clauses | List partitions: 5,000 in 0.23 s, 20,000 in 4.07 s | `PartitionDirectory`: 0.07 s and 0.26 s |
| Each statement could buffer 512 MiB, without a limit on the sum | By reading | Above 3 GiB in total, each writes at 16 MiB |
| `CREATE INDEX` and a large write could not be canceled | By reading | They check before each partition |

## Changing one row

A profile of a one-row `UPDATE` was flat: no function had over 9%. The cost was the design, which
decoded, sorted, summarized, compressed and indexed the whole block. Two options were not built.
Smaller blocks cost a lookup by index one probe each. Encoding in parallel saves no CPU. Instead
`patch_block` encodes the touched row groups, copies the bytes of the others and writes a new footer.

| One-row `UPDATE`, fast store, CPU of the server | Before | After |
|---|---|---|
| 1 million rows of 6 columns, one secondary index | 198 ms | 56 ms |
| 3 million rows of 2 integers, no index | 395 ms | 13 ms |

These are single runs of 20 and 10 statements on a busy machine. The second row also gains from the new
row limit of a block. Most of what remains in the first is the block's index, which is built again.

## Wrong guesses

- The model test (`test_storage_model.py`) found nothing, before or after the changes: column
  histories, savepoints and the garbage lists were right. Every bug came from reading.
- A stale index or summary cannot give a wrong answer, because it describes an immutable block.
- The first test of the overflow passed, because its values were one repeated letter: the wrapped
  offsets pointed at identical bytes. The pattern now has a period of 7.
- Raw protocol scripts got PostgreSQL's replies, with one exception that is not in the test: after a
  simple query inside an unfinished pipeline, PostgreSQL reports status `T` and Fenceline `I`.

## Left as it is

- An unsorted COPY rewrites its partition at each flush, so its time is quadratic. 3 GB into one
  partition peaked at 1.7 GB of memory.
- Outside a block, a pipelined `UPDATE` sends its row count before Sync commits it. If the commit that
  it built on fails, Sync reports 40001.
- `DROP COLUMN` releases the column's index only when the partition next changes.
- A client without `statement_timeout` that never reads keeps its locks, as in PostgreSQL.
