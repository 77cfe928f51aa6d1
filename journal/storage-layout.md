# Blocks, partition maps and concurrent writers

## A small block absorbs inserts

The plan was to write each insert as a new block, and to compact in the background. That makes key
ranges overlap, so a lookup reads one row group from every uncompacted block, and the primary key
check must read them all anyway. Store requests are the scarce resource, and the user's writes are
bulk loads.

So the blocks of a partition never overlap. A change rewrites the blocks that it touches, and rows
that follow a block of at least 2 MB begin a new one. Any number of single-row inserts leaves the same
blocks as one bulk load, and no compactor exists. The price is write amplification: one row inside a
full block rewrites 4 MB.

## The partition map has two levels

A tree of any depth was considered. With pages of at most 160 partitions, the limit of 100,000
partitions needs at most 1,250 page references, or 35 KB, in the version object, so a third level would
never be used. A map of one page is stored inside the version object. A change to the 2,000-partition
table writes one page and the version, in parallel with INTENT: 4 requests with the two slots.

## Column IDs across an exchange

Two tables with equal columns can have different column IDs, and different values for rows that
predate ADD COLUMN. The options were a translation table in each partition map entry, or a new
manifest at the exchange. The first makes every read pay for a rare event. We rewrite the manifest, and
skip even that when the histories are equal. Equal live IDs are not enough for that test: a column that
one table has dropped would reappear when the other table later assigns the same ID. So the next ID
must be equal too.

## Locks are released when a commit is proposed

A commit takes two PUT rounds, about 240 ms, so a table lock held to the end allows 4 commits/s on one
table, and the partition job's popular tables get dozens of changes. The next writer therefore builds
on the proposed version. The log checks each base version, so if a predecessor aborts, its successors
do too.

Two things must wait for the predecessor. One is anything that shows the client its rows, errors
included. The other is a change of names, because names are resolved in the committed snapshot; such a
transaction keeps its locks to the end.

## Mistake: peers that could not connect went unnoticed

The first cluster gave right answers, and passed a switchover, although no two servers could connect:
`verify_peer` on the accepting side makes OpenSSL refuse a pre-shared key. Replicas fell back to
polling the store, as designed. Only an empty `fenceline.replicas` showed it. The first fix, a session
ID context, moved the failure to the connecting side. A fallback hides a broken fast path, so the tests
now assert the fast path too: a change costs replicas no store request.
