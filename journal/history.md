# History, restores and clones

**Problem.** A wrong DROP or EXCHANGE was permanent after 10 minutes. Raising `--retention` fails: the garbage
queue is in each server's memory and each checkpoint, stops commits at 3 million entries (5 commits/s for 7 days),
and its ages restart at each takeover.

## Where the history lives

Commits collect in the log's state, and the primary moves each 512 to a segment. With it goes the whole catalog after
its last commit. A position is that catalog with some commits undone, so a read costs the same at any age.

| Alternative, not built | Why not |
|---|---|
| An index of commits by table name | A dropped or renamed table needs a search of all later segments, and `fenceline.as_of` needs every name |
| A flat list of segments in the checkpoint | 24,000 references at 20 corrections/s. Each 33rd segment adopts the previous 32 instead |
| A directory object with all references | Each new segment would rewrite 1 MB |
| Segments written by `Checkpointer` | It runs every 64 slots, and its objects have no owner that the orphan sweep knows. A segment is an upload of an ordinary transaction |

The two disabled tests of `history_test` apply commits to 100 tables, with the real steps and 7 days of history:

| Workload | Commits | Largest checkpoint | Objects of the history |
|---|---|---|---|
| 2,400 commits an hour, days 29 to 56 | 3.2 million | 86,101 bytes | 1,578; 16 MB |
| The same, days 309 to 336 | 19.4 million | 86,111 bytes | 1,578; 16 MB |
| With 20 corrections a second, day 7 | 12.5 million | 86,859 bytes | 48,824; 488 MB |
| The same, day 9 | 16.1 million | 86,748 bytes | 48,874; 490 MB |

These commits have no description and one unlinked object, so real ones are larger. So is a catalog of 9,000 tables: about
10 GB in all with those corrections (computed). On a real server, restoring a dropped table of 2,000 small partitions took
32 to 40 ms in three runs.

`python -m faults.measure_backup year` runs 8,760 jobs of 8 exchanges on real servers, with a history of 5 s. A replica started in 0.2 to 0.8 s
in each month, without a trend, and a running one kept 124 to 127 MiB. The primary grew from 178 to 202 MiB. It grew as fast
without a history, which suggested a map of dropped tables. Heap profiles found none:

| Measurement of the primary, one run each | Result |
|---|---|
| Live heap after 4,800 exchanges, and after 7,200 with a replica (heaptrack, glibc's allocator) | 29.7 and 32.9 MB. Nearly all growth is the stream's recent messages, which reach their limit of 8 MiB then |
| Memory of those messages at that limit | 10.7 MB. Each now also counts 128 bytes of overhead; the rows below precede that change |
| Resident MiB in months 1 to 7 | 197, 197, 179, 187, 182, 193, 191, of which 52 to 84 are transparent huge pages |
| The same with `PR_SET_THP_DISABLE`, months 1 to 14 | 126, 129, 129, 130, 131, 131, 130, 129, 131, 133, 135, 133, 131, 133 |

So the growth of 2 MiB a month did not recur. The resident size follows the number of huge pages, which probably explains the first run too.
Without them, about 0.4 MiB a month remain unexplained, which is too little for these profiles to show.

The 600 changes of the profile `small` took 9.2, 9.5 and 9.3 s with the history, and alternately 9.7, 9.5 and 8.9 s without it.

## What may be deleted

With one horizon, a commit's own list of unlinked objects stays exact until a restore gives an object a second
reference. So `diff_versions` is not needed for collection, and would add reads to each of 12 million commits.

| Option for shared objects | Result |
|---|---|
| Reference counts | 6 million entries for a clone of 25 TB, and one double discard loses data |
| Mark the whole database | A million manifests for each release |
| Group the tables at the restore | Wrong: after a mistaken exchange, the staging table holds the restored objects, and the restore does not name it |
| Group all tables of each commit | One hourly transaction would join 9,000 tables |
| **Start the group at the source's position, and follow the exchanges as they are released** | Built. No state without a restore |

A live clone of the 25 TB table makes each release that includes one of its commits read about 100,000 manifests
(computed), at the lowest priority.

## What the checks found

| Found by | Mistake | Rule now |
|---|---|---|
| The model, at once | A purged version cannot be marked, so the release marked the table as of the purge. An exchange in between had moved the shared object to another table, and it was deleted | The tables of a purge join the group |
| The simulator, 2 of 60 seeds | A purge deleted the root of a dropped table, while another table's history kept its blocks. They were never deleted | The purge lists those blocks for its own release |
| The simulator, 3 of 300 seeds | A release listed a tree as one entry although a purge had queued its root alone | Later commits select their garbage first |
| The simulator, 1 of 300 seeds | Without retention, a commit advanced the horizon in the slot of a restore, which was validated before it. Data was lost | Such a restore waits for the next slot |
| The simulator, 1 of 300 seeds | Two purges each listed a different version as the tree with a shared block, and the other version alone | Only trees of at least 256 children stay one entry |
| An existing test | With every dropped table as one entry, one refused block kept its manifest and version too | A table of one manifest still lists its objects |

The model has 7.7 million states with 2 tables, 3 commits and 2 keepers. With one keeper, it has 6.1 million with a fourth
commit, and 8.5 million with a third table. Before it forgot released commits, 4 commits exceeded 3 GB.

## Time

A version expires when both the wall clock and the logged sum of the primaries' one-second waits have advanced by the
period. A wall clock that was ahead would then retain versions for ever, so twice the period of waits suffices.
Commit times are not forced to increase: after one jump, that would misdate every later commit.

## Erasure

| Leak | Rule now |
|---|---|
| A cache's second erasure followed a timer, but a statement or a backup can delay collection for longer | Garbage batches name their purge, so each server sees when the last one is deleted |
| Two purges within one `--retention` each listed another version as the large tree, and deleted the other's root | A repeated purge lists the earlier one's objects singly. Making the collector wait instead would let one failing tree block others |
