# A107: one segment that could not be created emptied the demand-filled cache

- State: fixed
- Test: `tests/unit/cache/disk_fault_test.cpp`, `keeps_its_entries_during_and_after_a_shortage_of_descriptors`
- Change: The next write replaces such a segment, and only a lack of disk space evicts.

**Found by** a model-run test.

**Symptom.** The cache fell from 22 MB to 0.9 MB, of 128 MiB, also after the shortage of descriptors had ended.

**Cause.** The segment with the invalid descriptor stayed the newest one, so every later write failed, and each failure evicted the oldest segment.

**Fix.** A segment keeps the error number of its files. At start-up, one with a single open file no longer truncates that file.

**Cost.** None.
