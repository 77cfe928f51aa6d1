# Column types, enums, domains and the DEFAULT partition

## Problem

An ordinary billing schema needs `char(n)`, `numeric` without a precision, `jsonb`, `interval`, `time`, `inet`, an array, an enum, a domain,
a generated column and a DEFAULT partition. Each was refused, so 9 of the 15 tables of its dump could not be created.

## Representations

Storage, packed pages, fragments and pruning know four physical types. No new one was added: `time` is an integer, `interval` a wide
integer, and every other type its output text. `block_storage` changed in two `switch` statements.

The price is that bytes do not give the order of these types, and for some not even equality. Two predicates say which:
`has_physical_equality` admits keys, indexes and list partitions, and `has_physical_order` admits ranges. DuckDB sorts through key
functions, and since a scan prunes only by a bare column, no wrong bound can reach it.

| Option | Why not |
|---|---|
| An order-preserving encoding for `numeric` and `jsonb` | Other Parquet readers could not read the blocks, and `1.0` and `1.00` must stay distinct but equal |
| Parquet `LIST` for arrays | Repetition levels in the encoder, the decoder and packed pages, for columns that no query prunes by |
| Parquet `INTERVAL` | Unsigned, and has only milliseconds |
| nlohmann/json as the parser of `jsonb` | It refuses `1e400`, and builds a tree for each `->`. It is the oracle of the property tests instead |
| `rtrim` on both sides of `char(n) = ...` | It hides the column from keys. The other operand is padded instead |
| Integer codes for enums | Blocks would be meaningless without the catalog, and `ADD VALUE BEFORE` still breaks their order. Labels cost `RENAME VALUE` |

## Where a type lives

The system definition was the first idea. But plans are validated only by table definitions, and a former table version would need a
former system definition. So a type is a relation, like a sequence, which gives it locks, an owner and transactions, and each column
stores a copy. `ALTER TYPE` is then an ordinary structure change of the tables that use it.

`DataType` must stay trivially copyable, so it points to an interned `UserType`, which is never freed. Each version of a type that a
process has seen costs about twice its labels. The pointer cannot travel in a partial aggregate's plan, so generated SQL carries
the labels as a constant.

## Changing a type

Readers take the chunk type from the current definition. A change therefore needs no rewrite exactly if the chunk type and the values stay.
`integer` to `bigint` would need a chunk type for each block in manifests, fragments and resident pages: 32-bit deltas wrap around, so
they cannot be read as 64-bit ones. It rewrites, as in PostgreSQL.

## The DEFAULT partition

Residency plans, read samples and `VACUUM FULL` identify a partition by its lower bound. The empty bound, which was the first guess,
collides with `MINVALUE`. The byte `00` is shorter than every encoded value, so the partition is an ordinary record with an empty range.
Routing falls back to it, each constrained scan includes it unless its summaries exclude it, and an ordered lookup merges partitions.
