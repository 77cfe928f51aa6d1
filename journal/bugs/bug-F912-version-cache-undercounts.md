# F912: The cache of versions did not count the text of a definition

- State: fixed
- Test: `tests/unit/catalog/table_version_size_test.cpp`

Found by a model-run test. Reading 400 former versions with 3 MB of comments each kept 1.9 GiB.

**Cause.** `TableVersion::get_memory_size` counted only the fixed sizes of the definition and its columns.

**Fix.** It uses the walk that F908 added, without the user types, which versions share.
