# Bugs that model-run tests found in release 2, and that await a redesign

[The list of bugs](bugs.md) has the state and the expected failure of each.

| ID | Effect | Cause |
|---|---|---|
| N14 | While a replica's misses use the request limit, an exchange or an `UPDATE` on an idle primary fails after 30 s | Their reads have the class of scans, to which `divide_request_limit` gives only what lookups leave |
| N15 | At a limit of 350 requests/s, eight sessions with `latest` raised the requests from 302/s to 467/s, and 15% of other lookups failed | Reads of the log have no quota, and the division subtracts only the primary's |
| N16 | A replica that loses the primary in an overload refuses reports on an idle store | Only a heartbeat changes a grant, so a rate of 0 never expires |
| N19 | A deleted value stays in the bucket and in disk caches | Summaries, keys of row groups and index locators keep it, and `VACUUM FULL` does nothing |
| N20 | Sequelize cannot connect | `SET TIME ZONE INTERVAL` is refused |
| N21 | Active Record cannot connect | `IntervalStyle = iso_8601` is refused |
| N22 | ADBC cannot connect | `pg_type` lacks `typreceive` and `typsend` |
| N23 | A driver cannot tell which key was violated | Errors have no schema, table, column or constraint field |

N14 to N16 share the design of the quota, so none of them gets a patch of its own.
