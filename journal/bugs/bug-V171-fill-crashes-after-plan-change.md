# V171: a replica crashed when a plan took a partition's blocks from it

- State: fixed
- Test: `tests/unit/residency/fill_source_test.cpp::lists_no_block_once_it_holds_only_metadata`

**Found by** the profile `archive-job`, in which one of three replicas ended with a segmentation fault on its fill thread.

**Cause.** A source that holds only metadata has no columns, and `list_block_pieces` dereferenced them. The stack gave only that
function. From the code, a transfer takes its source when it starts, so a plan can remove the columns after the transfer was queued.

**Fix.** Such a source lists no block, so the transfer fails like any other whose piece is no longer planned.
