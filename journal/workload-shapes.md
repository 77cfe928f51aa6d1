# Workloads of other shapes

`scripts/benchmark_shapes.py` found three shapes at 60 to 70 times their floor of requests: a key that starts with a tenant, a key in
which the date comes last, and list partitions. In each, the latest rows of an account read a row group of every partition.
