# Three caveats of a restore

Release 2 documented three ways in which a restore can go wrong on default settings.

## Slots that remain are replayed over a backup

A restore in place deletes the listed keys, and a listing omits recent slots. They continue the backup's checksum
chain, so `reincarnate` replayed the change that the operator wanted to undo.

**Refused where it is detectable.** After a backup of a stopped database, each later slot is of a later epoch than
the backup's `lease` and `checkpoint`. `reincarnate` refuses a log with transactions in such an epoch. A live copy that
spans a takeover looks the same, and now needs `--accept-loss-at-lsn`.

**Not detectable** for a live backup whose primary also wrote the remaining slots. A live copy reads `lease` first, so
its log always continues beyond it. The bucket then equals, byte for byte, a correct copy that ended later. Modification
times do not help, because copying tools write in any order. The result is a complete state that existed.

## A deletion in flight

A restore makes garbage live again, under the same key and with the same bytes. A deletion that the store applies
afterwards removes it. A precondition on the entity tag would match the restored object too, and no request shows what
the store has yet to apply. **No program can detect it in advance.** `reincarnate` refuses if it has already happened;
otherwise a statement fails, `verify` names the object, and the backup still has it.

Copying each live object to a new key would prevent it, but that is a restore into an empty prefix at twice the cost.
So the manual now gives that restore first. It excludes both of these caveats.

## A corrupt block above 1 MiB

| Option | Result |
|---|---|
| Read every block | 45 h of downtime for 250 TB, by calculation; the target is 10 minutes |
| Compare the store's entity tags | References hold XXH3 checksums, which no listing returns |
| Read blocks until a budget is spent | The selection varies between runs, and so would the value of `--accept-loss-at-lsn` |
| Read every block if the listed objects have at most 8 GiB (chosen) | 86 s at an assumed 100 MB/s |

Above that size, `reincarnate` says how many objects it checked only by size. That gives no wrong answer, since each
read is verified, and no loss, since `reincarnate` changes no block and the backup remains.
