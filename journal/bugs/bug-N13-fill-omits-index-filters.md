# N13: The fill omitted the filters of a divided index shard

- State: fixed
- Test: `tests/unit/residency/filler_test.cpp::loads_only_the_index_pages_and_filters_of_the_owned_hashes`

**Symptom.** Lookups by a secondary index read the store while `fenceline.cache` reported the whole table as cached.

**Cause.** A shard has three parts: pages, filters and a directory. If several ranges share a shard, each owner loaded
the directory and its pages. A probe of more than two segments also reads a filter, which no owner held.

**Fix.** The owner also loads the filters of its pages, as one further piece. A probe reads nothing else.
The filters take 14 bits for each entry, and one more request of the fill for each shard and range.

**Rejected.** Finding the filters by stepping through the hashes works, but relies on the number of pages for each filter,
which only `ShardDirectory` should know.
