# CHECK and UNIQUE

**Problem.** A billing schema that was ported without its constraints accepted a duplicate invoice number with negative tax.
The rejected options below were not built or measured.

## CHECK is a query

| Option | Why not |
|---|---|
| The lookup path's evaluator in `RowChanges` | It declines many functions, so a second evaluator would still be needed |
| A condition in the SQL of each row change | COPY and `INSERT ... VALUES` have no such SQL, and an exchange needs another mechanism again |
| One query over a batch of new rows, or over stored rows | Chosen. It serves every write, `ADD CONSTRAINT`, `SET NOT NULL` and exchanges. A table without a constraint pays one test for each batch |

`ON CONFLICT` also prints the conditions, because PostgreSQL checks a proposed row that it then skips.

The stored text has `$n` for each column. Renaming then changes nothing, and an exchange compares two constraints by their text.
A different spelling costs a scan, never a wrong answer.

PostgreSQL's `LIKE` makes a `NOT VALID` constraint valid. Here that would make every exchange read the outgoing rows, and refuse
exactly the exchange that replaces the bad ones, so `LIKE` keeps `NOT VALID`.

## UNIQUE is checked after the write

A check before the write must subtract deleted rows and add the statement's own. Afterwards, the rule is only that no inserted key
occurs twice in the written content. Few keys are searched in the index. For many, the partition's key hashes are sorted, at 8 bytes
a row and in several passes if memory is short. `GROUP BY` in DuckDB would have been shorter, but cannot spill.

That needs the lock of the whole partition. With foreign keys, each open transaction that had referred to one customer would then block
every change of any other customer. A small change therefore locks the values that its rows gain or lose, and checks before the
write (`UniqueChanges`). It subtracts the pending rows by their keys. It scans them for a value only if the transaction already
has that value's lock, so a series of INSERT statements stays linear without a second index of pending rows.

`ON CONFLICT DO NOTHING` with several keys cannot be a join: in `(1, 'a'), (1, 'b'), (2, 'b')` the third row is inserted only because
the second is not. `ConflictFilter` decides row by row.

## Cost

COPY of 2 million rows of three columns, in CPU seconds of the primary, on a shared machine with a load of about 30. Without constraints,
alternately with release 2: 0.74, 0.85 and 0.55 against 1.14, 0.61 and 0.85, which is within the noise. Single runs gave 0.80 with one CHECK,
0.78 with a `bigserial`, and 2.28 with a UNIQUE text column, including its index.
