# K401: Table versions held map pages that no cache counted

- State: fixed
- Test: `tests/unit/cache/memory_cache_test.cpp::bounds_the_map_pages_that_its_table_versions_hold`

**Found by** a model-run reading of the cache's accounting for [F003](bug-F003-caches-exceed-resident-bound.md). It was shown only in that unit test.

**Symptom.** A cache of 4 MiB kept all 16 MB of its tables' pages in memory.

**Cause.** Versions share the pages of a large map, so each page is an entry of its own, and a version counts only a pointer to it. Lookups use only the version. The pages were therefore evicted
first, which freed nothing, and the small versions stayed.

**Fix.** Eviction passes over a page that something else holds, unless its queue has nothing else. Counting the pages in each version instead would count them twice, and would keep the largest tables out of the cache.

**Cost.** If the maps in use exceed the cache of table versions, versions are now evicted and read again, as for tables with one page.
