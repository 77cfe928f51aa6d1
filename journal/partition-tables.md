# Partitions as tables

**Problem.** PostgreSQL's tools name partitions as relations. A snapshot lists every relation name, on every server, and the archive
has 1.08 million partitions. The rejected options were not built.

| Option | Cost |
|---|---|
| List each name in its table's entry | About 22 MB of each snapshot at 20 bytes a name, and every commit of a table repeats its names |
| A hidden table from names to parents | Every partition change of every table writes it, and so shares its lock. Each failed name resolution reads it |
| Try each prefix of the name as the parent | At most 62 hash probes, only for a name that is no table. It needs a naming convention |

The third is used for a name that begins with that of its parent, as pg_partman's and most others do. Any other name is listed, as are
those of a renamed parent. A database with a million unconventional names would need the second option.

A statement on a partition uses the parent, with a definition whose first CHECK is the bounds. Writes therefore need no new check.
Its scan sees a version whose other partitions are empty, which keeps row IDs valid and costs a pass over the partition map. That
definition equals no stored one, so the plan is made again after each commit, and no cache has to learn of `DETACH`.

`ATTACH` and `DETACH` are an exchange between an addition and a drop, so constraints and history need no further rule.
