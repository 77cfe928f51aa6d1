-- Frame offsets near the largest bigint.
SELECT id, sum(id) OVER (ORDER BY id ROWS BETWEEN 9223372036854775807 FOLLOWING AND 1 FOLLOWING) FROM accounts WHERE id < 4;
SELECT id, sum(id) OVER (ORDER BY id ROWS BETWEEN 9223372036854775000 FOLLOWING AND UNBOUNDED FOLLOWING) FROM accounts;
SELECT id, sum(id) OVER (ORDER BY id ROWS BETWEEN 9223372036854775807 PRECEDING AND 9223372036854775000 FOLLOWING) FROM accounts;
SELECT id, count(*) OVER (ORDER BY id ROWS BETWEEN UNBOUNDED PRECEDING AND 9223372036854775807 PRECEDING) FROM accounts;
SELECT id, sum(id) OVER (ORDER BY parent_id GROUPS BETWEEN 9223372036854775807 PRECEDING AND 9223372036854775000 FOLLOWING) FROM accounts;
SELECT id, sum(id) OVER (ORDER BY parent_id GROUPS BETWEEN 9223372036854775000 FOLLOWING AND UNBOUNDED FOLLOWING) FROM accounts;
SELECT id, sum(id) OVER (ORDER BY id RANGE BETWEEN 9223372036854775807 FOLLOWING AND UNBOUNDED FOLLOWING) FROM accounts;
-- An argument of ntile that is the same for all rows of a partition.
SELECT id, ntile(parent_id) OVER (PARTITION BY parent_id ORDER BY id) FROM accounts;
SELECT id, ntile((SELECT max(parent_id) FROM accounts)) OVER (ORDER BY id) FROM accounts;
SELECT region, count(*), ntile(2) OVER (ORDER BY region) FROM accounts GROUP BY region;
SELECT ntile(name) OVER () FROM accounts;
-- ntile takes the first argument of a partition that is not NULL.
SELECT id, ntile(parent_id) OVER (ORDER BY id), ntile(id) OVER (PARTITION BY region ORDER BY id), ntile(5 - id) OVER (ORDER BY id) FROM accounts;
SELECT id, ntile(nullif(greatest(quantity, 0), 0)) OVER (PARTITION BY account_id, discount / 7 > 1 ORDER BY id DESC) FROM lines;
SELECT parent_id, ntile(count(*)::int) OVER (ORDER BY parent_id) FROM accounts GROUP BY parent_id;
SELECT id, ntile((SELECT a.id)) OVER (PARTITION BY region ORDER BY id) FROM accounts a;
SELECT id, ntile(bucket_count) OVER (ORDER BY amount, id) FROM lines, (SELECT 7 AS bucket_count) settings;
SELECT n, ntile(n + 2 + floor(random())::int) OVER () FROM generate_series(1, 10) n;
SELECT a.id, t.* FROM accounts a, LATERAL (SELECT id, ntile(account_id + a.parent_id) OVER (ORDER BY id) FROM lines WHERE account_id = a.id) t;
SELECT ntile(id - 1) OVER (ORDER BY id) FROM accounts;
SELECT id, count(*) OVER (ORDER BY (SELECT a.parent_id) RANGE 1 PRECEDING), count(*) OVER (ORDER BY (SELECT 1) RANGE 1 PRECEDING) FROM accounts a;
