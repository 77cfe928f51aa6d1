# The cost of the fixes before release 2

Transactions per second of `pgbench -M prepared`, against `cluster up --replicas 0 --standbys 0 -- --io-threads=2` on the
`s3` profile. Each cell has the median and range of three alternating runs of 4 to 8 s, on an idle 32-core AMD EPYC
virtual machine. The table of the reads has a million rows with a 32-byte text.

| Workload | Clients | `52ef89b` | `7f76f88` |
|---|---|---|---|
| Cached lookup by a random primary key | 16 | 41,100 (39,800–42,400) | 33,500 (33,400–36,500) |
| `max(text)` in 100,000 groups | 1 | 1.81 (1.75–1.95) | 1.64 (1.63–1.68) |
| Single-row `INSERT` | 1 | 4.2 (4.2–4.3) | 4.2 (4.2–4.2) |
| The same | 8 | 25.3 (23.7–25.9) | 23.9 (22.6–24.2) |
| `FOR UPDATE`, and an `INSERT` into another table | 8 | 4.4 (4.3–4.4) | 4.0 (4.0–4.2) |

Recording each commit in `lease` adds a store write. These runs also have a replica and a standby. The last two rows are from
`fenceline-bench --tables 200 --months 12 --rows 100000 --rate 100`; one change misses its target of 300 ms.

| Workload | Clients | `323c7d2` | `66df1c3` |
|---|---|---|---|
| Cached lookup by a random primary key | 16 | 44,900 (38,900–48,200) | 40,800 (34,200–48,300) |
| Single-row `INSERT` | 1 | 4.3 (4.2–4.5) | 2.9 (2.7–3.0) |
| The same | 8 | 23.5 (23.1–24.4) | 18.2 (16.3–18.3) |
| `FOR UPDATE`, and an `INSERT` into another table | 8 | 4.1 (4.0–4.2) | 3.0 (2.8–3.0) |
| 600 partition changes (s) | 32 | 6.7 (6.3–6.8) | 8.3 (8.2–8.8) |
| One change to a table of 2,000 partitions, median (ms) | 1 | 257 (234–262) | 337 (335–352) |

The later checks of parameter types and the smaller result buffers have no measurable cost, with the first table's method:

| Workload | Clients | `ab9baec` | `955d870` |
|---|---|---|---|
| Cached lookup by a random primary key | 16 | 41,500 (41,000–41,700) | 43,600 (41,100–44,700) |
| `SELECT *` of all rows | 1 | 5.5 (5.5–5.7) | 6.0 (5.9–6.0) |
| Single-row `INSERT` | 1 | 2.9 (2.8–3.0) | 2.8 (2.8–2.9) |
| The same | 8 | 18.2 (17.5–18.9) | 17.9 (17.6–18.3) |
| `FOR UPDATE`, and an `INSERT` into another table | 8 | 2.7 (2.6–2.9) | 2.8 (2.8–2.9) |

Nor have the checks of described types, in runs of 6 s with two compute threads:

| Workload | Clients | `955d870` | `9710ac8` |
|---|---|---|---|
| Cached lookup by a random primary key | 16 | 53,000 (47,200–53,300) | 51,200 (50,800–57,500) |
| The same with `-M extended` | 16 | 45,700 (44,500–49,400) | 47,500 (43,700–49,600) |
| Single-row `INSERT` | 1 | 2.8 (2.7–3.0) | 2.9 (2.9–3.0) |
| The same | 8 | 16.6 (16.5–18.3) | 17.7 (15.8–18.6) |
| `FOR UPDATE`, and an `INSERT` into another table | 8 | 2.9 (2.8–3.1) | 3.0 (2.9–3.0) |
