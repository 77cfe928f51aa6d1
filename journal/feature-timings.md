# Timings of the migration features

**Question.** Does any feature take more than linear time?

## Survey

Single runs of `1a8d3a3` on the `fast` store, and of PostgreSQL 18 with `fsync=off`, on a shared machine with 32 cores and a load of 25 to 50.
Only large ratios mean something. The table has n rows of three columns, and refers to n/10 keys in random order. A series of
single statements is one transaction. Times are in milliseconds.

| Statement | n = 100,000 | n = 1,000,000 | PostgreSQL, 100,000 | PostgreSQL, 1,000,000 |
|---|---|---|---|---|
| COPY: primary key only | 65 | 371 | 145 | 1,253 |
| INSERT ... SELECT: primary key only | 61 | 317 | 170 | 1,935 |
| COPY: foreign key | 79 | 2,298 | 703 | 8,195 |
| INSERT ... SELECT: foreign key | 96 | 1,901 | 794 | 7,806 |
| COPY: UNIQUE | 256 | 1,293 | 300 | 5,359 |
| INSERT ... SELECT: UNIQUE | 217 | 1,044 | 459 | 6,062 |
| COPY: CHECK | 67 | 268 | 120 | 814 |
| INSERT ... SELECT: CHECK | 108 | 552 | 131 | 1,603 |
| COPY: domain | 61 | 408 | 88 | 968 |
| INSERT ... SELECT: domain | 122 | 724 | 156 | 1,598 |
| COPY: generated column | 65 | 445 | 96 | 775 |
| INSERT ... SELECT: generated column | 61 | 377 | 145 | 1,368 |
| COPY: identity | 176 | 330 | 116 | 1,002 |
| INSERT ... SELECT: identity | 309 | 2,106 | 175 | 1,600 |
| COPY: jsonb | 63 | 598 | 122 | 1,161 |
| INSERT ... SELECT: jsonb | 155 | 1,142 | 197 | 2,239 |
| Scan with `@>` and `->>` | 47 | 305 | 20 | 94 |
| Grouped sum of `numeric` without a precision | 22 | 90 | 27 | 95 |
| Grouping by an enum | 7 | 39 | 8 | 53 |
| ALTER TABLE: foreign key | 66 | 1,747 | 16 | 461 |
| ALTER TABLE: UNIQUE | 99 | 628 | 75 | 425 |
| ALTER TABLE: CHECK | 17 | 33 | 7 | 60 |
| ALTER TABLE: NOT NULL | 29 | 58 | 7 | 57 |
| ALTER TABLE: type with a rewrite | 171 | 1,448 | 90 | 909 |
| ALTER TABLE: generated column | 201 | 1,241 | 93 | 751 |
| ALTER TABLE: another primary key | 122 | 475 | 59 | 626 |
| Cascading DELETE of half | 103 | 949 | 148 | 1,409 |
| Cascading DELETE of one key | 34 | 43 | 1 | 1 |
| Cascading UPDATE of half | 201 | 2,011 | 499 | 7,159 |
| Cascading DELETE through n/200 levels | 870 | 15,340 | 3 | 28 |
| ATTACH PARTITION | 5 | 10 | 8 | 39 |
| 1,000 lookups through a view with a join | 136 | 152 | 85 | 120 |
| n more rows with UNIQUE | 188 | 1,075 | 387 | 5,550 |
| ON CONFLICT of UNIQUE for each row | 241 | 1,568 | 875 | 10,554 |
| n/100 single INSERTs: primary key only | 124 | 1,118 | 38 | 569 |
| n/100 single INSERTs: foreign key | 118 | 1,048 | 82 | 829 |
| n/100 single INSERTs: deferred foreign key | 63 | 747 | 41 | 563 |
| n/100 single INSERTs: UNIQUE | 108 | 974 | 53 | 452 |
| n/100 single INSERTs: CHECK | 1,163 | 9,561 | 60 | 596 |
| n/100 single INSERTs: reference to an earlier one | 814 | 23,039 | 81 | 1,519 |
| n/200 pairs of parent and child INSERTs | 375 | 6,735 | 34 | 375 |
| n/1,000 single cascading DELETEs | 1,122 | 16,200 | 14 | 88 |

| Seconds | `pg_dump` | Restore with psql | PostgreSQL, `pg_dump` | PostgreSQL, restore |
|---|---|---|---|---|
| 100 tables, each with a sequence, four constraints and a view | 0.4 | 4.4 | 0.1 | 0.3 |
| 1,000 such tables | 1.3 | 47 | 0.5 | 4.1 |
| 200 partitions | 0.5 | 3.0 | 0.1 | 0.6 |
| 2,000 partitions | 4.2 | 33 | 0.9 | 21 |

## Changes

Ranges of three alternating runs, in seconds, with a load of up to 74. Each row exercises one change.

| Change | Statement | Before | After |
|---|---|---|---|
| [Merge the spilled keys](bugs/bug-V287-foreign-key-chunks.md), and collect them in a hash set | COPY of 1 million rows with a foreign key | 1.06–1.45 | 0.55–0.73 |
| | `ADD FOREIGN KEY`, 1 million rows | 1.46–1.64 | 0.54–0.64 |
| | `ADD FOREIGN KEY`, 10 million rows | 23.8–27.5 | 5.8–6.3 |
| Pass a single row to its CHECK as parameters, so that the lookup path evaluates it | 10,000 single INSERTs | 7.1–10.2 | 1.9–2.3 |
| Find an overlay's new rows in one pass instead of by binary searches | 5,000 pairs of parent and child | 5.8–8.3 | 4.5–5.4 |
| | 10,000 INSERTs that refer to earlier ones | 21.0–22.8 | 12.6–23.2 |

## What is still not linear

- A statement that reads a table with uncommitted rows of its transaction, as a foreign key check does, lists all of them. The
  series is quadratic until it holds 8 MiB, at which it locks the partitions and writes the rows.
- Each chunk of about 50,000 keys is a search of its own. If the searched table is not stored in the order of those columns, each can read most of it.
  This follows from the code, and was not measured.
