# J302: An early purge keeps a later one from erasing the objects of a damaged table

- State: fixed
- Test: `tests/cluster/test_purge_orphans.py::test_early_purge_leaves_the_search_for_orphans_to_a_later_one`

**Found by** a model-run test.

**Symptom.** After a recovery point and the purge of another table, the purge of the damaged table left a block.

**Cause.** The first purge cleared `has_orphans` while a former version still had that block, which only the lost
object would have unlinked.

**Fix.** The flag stays while a former version has an object that no table references and no commit has unlinked.

**Cost.** The search reads the history's metadata twice, and each purge repeats it until those versions have ended.
