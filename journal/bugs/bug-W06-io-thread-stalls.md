# W06: Interleaved list partitions, or one message of many lookups, stalled an I/O thread

- State: fixed
- Test: `tests/cluster/test_list_partition_search.py::test_cost_does_not_depend_on_the_interleaving_of_list_values`
- Change: Loading or searching list partitions whose values interleave no longer stalls other connections.

**Found by** a model-run test of storage.

**Symptom.** A COPY of 2 MB delayed a lookup by 10 s, and 6,000 lookups in one message by 3 s.

**Cause.** Each row, and each value of an IN list, searched the list partitions linearly. The loop over the
statements of a message never yielded.

**Fix.** Rows are routed through `PartitionDirectory`, a scan passes over the list partitions once for all its
values, and the loop yields after each time slice.

**Cost.** A statement that routes rows to list partitions more than 32 times builds a hash table of their
values.
