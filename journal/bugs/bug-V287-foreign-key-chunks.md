# V287: A foreign key check read the referenced table again for each chunk of keys

- State: fixed
- Test: Not recorded

Each spilled chunk of 2 MiB was sorted by itself. For references in random order, each thus covered the whole key range, and a key was
searched once for each chunk that had it.

**Fix.** `KeySet` merges its runs and removes duplicates. [Feature timings](../feature-timings.md) has the figures.
