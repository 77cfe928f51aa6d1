# One comparison of table versions

**Problem.** Nine `discard_object` calls decide what a commit makes garbage. History and backup need the same answer,
and also the objects that a commit adds, from the stored versions alone.

**Design.** `diff_versions` takes all base versions and all new versions of a commit. For each object kind, parents
first, it removes what both sides reach, and reads the rest to find its children. So it reads exactly the metadata in
its result, in at most four rounds of concurrent requests.

| Alternative, none built | Why not |
|---|---|
| Subtract two full walks | One changed row would read every page and manifest. The tests use it as the reference |
| Compare each table with its own base | An exchange would unlink live blocks |
| Compare by depth | A block moves up when its manifest or its page becomes inline, and would be both linked and unlinked |
| Take objects of the committing transaction as the linked ones | A restored version links older objects |

**Limits.** It reads every manifest of a dropped table, and returns each block. With clones, an unchanged parent can
still reference a listed object, so `unlinked` then holds only candidates for a marking pass.

## Agreement with the logged garbage

`tests/cluster/test_logged_garbage.py` requires for each COMMIT that its expanded garbage equals the unlinked objects plus
the transaction's unlinked uploads, each once. It covers row changes, exchanges, partitions, indexes, columns,
savepoints, users and the migration, on tables of formats 1 to 3, and release 2's own commits. 80 seeds of 54 changes
each found no disagreement; the suite runs 4.

## Why commits do not call it yet

- `Uploader` needs each discard before the commit, to skip the upload of a block that its transaction replaces.
- A dropped partition is one recursive entry for each manifest, without a read. The comparison would read those
  manifests while the commit holds its locks.

So the calls can go once the collector derives the garbage from the COMMIT's versions, away from the commit path.
