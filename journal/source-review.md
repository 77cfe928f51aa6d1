# The code against its sources

A model that had written none of the code read it against the sources below. Each fix has a test that
failed before it, except where the table says otherwise. Nothing ran against Amazon S3 itself.

| Code | Source | Method |
|---|---|---|
| `object_store`, `log`, the lease | The S3 API model, endpoint partitions, retry rules and handlers of botocore | Reading; fault rules of the emulator |
| `curl_transport` | libcurl's manual pages and source (`transfer.c`, `progress.c`, `http_aws_sigv4.c`) | Reading |
| `chunk_decoder`, `parquet_codec`, `block_patch` | The delta encoding in parquet-format's `Encodings.md`; the Parquet library as the writer | Reading; `chunk_decoder_test` |
| `transfer` | Files that the DuckDB shell wrote, in both Parquet versions | 43 pairs of value and column type |
| `pgwire`, `server` | PostgreSQL 18; psycopg's COPY parser | About 60 scripts of raw messages and 7 start-up variants, sent to both servers |
| `sql/engine` | DuckDB 1.4.3: join filter pushdown, statistics propagation, interrupts, the executor, plan copies | Reading; 518 queries compared with PostgreSQL |

## Mismatches that were fixed

| The source says | The code did |
|---|---|
| S3 may answer with status 200 and an error document. botocore checks for that in every reply that is not an object, PutObject included | **It counted the PUT as stored**, so it could have confirmed a commit whose slot does not exist |
| `RequestTimeout` has status 400 and is transient | It failed the statement without a retry |
| `ExpiredToken` has status 400 | It reported an unavailable store, not denied access |
| A wrong region and a wrong clock are explained in the error's message | It printed only the code |
| A bucket name with a dot fails certificate validation as a host name. China and the European Sovereign Cloud have other domains | It always used `BUCKET.s3.REGION.amazonaws.com`. The test checks only the new URLs |
| Each CopyData message of a binary COPY holds a row or the trailer; the header precedes the first | It sent the header alone, which psycopg's `rows()` takes for a row |
| The whole text of a simple query is parsed before any of it runs | **`BEGIN; DELETE ...; COMMIT; SELEC` committed the deletion** |
| A portal that has failed, or has run and has no rows, cannot run again (55000) | After `ROLLBACK TO`, a failed `INSERT` answered `INSERT 0 0`; a complete one repeated its tag |
| A function call message gets an error and ReadyForQuery | It ended the session |
| `options` is split at any white space, and a backslash escapes any character; `replication=false` is valid | It refused the connection |
| The database defaults to the user's name | It refused the connection. The test was written with the fix |
| A `FLOAT` or `DOUBLE` may hold whole numbers | Import into an integer column failed from 10^6 and 10^15, where the text has an exponent |

## Checked without a finding

- **S3.** After any failure of a conditional write (409, 412, 404, a lost reply) the caller reads the
  object, so libcurl's silent resend on a reused connection is harmless. Deletions have at most 1,000
  keys, `Content-MD5` and per-key errors. Listings follow the continuation token. A short range is an
  error. libcurl signs the path as given, which is encoded once.
- **libcurl.** A handle is used by one thread at a time, `SIGPIPE` is ignored, and no proxy is used.
- **Parquet.** Wrapping deltas, padded and unused miniblocks, pages without values, several pages in a
  chunk, infinite dates, and timestamps in each unit.
- **PostgreSQL.** ParameterStatus, SASLprep, binary numerics, dates and intervals, binary COPY input,
  and portals that are shared with `DECLARE` and `PREPARE`.
- **DuckDB.** Statistics cover whole partitions, so a filter that DuckDB drops because of them is true
  for every scanned row. A copied plan is bound again and only loses pruning. A callback that precedes
  its task's suspension waits for it. Pruning is right for NaN, negative zero, infinities and NULL.

## Differences that remain

- Redirects are not followed: the region must be configured. Requests are not adjusted for clock skew.
- Listings do not ask for URL encoding, which matters only for control characters in the prefix.
- A simple query is parsed in advance only if a statement before its last has an effect that a rollback
  does not undo, since bulk inserts would otherwise be parsed twice. Any other is parsed after an error,
  and undone if it has a syntax error. Results beyond 64 KiB have been sent by then.
- Describe of a statement gives its columns as of Parse. Bind checks them.
- Some malformed parameters get another SQLSTATE, the text of a `bytea` parameter is not checked for
  UTF-8, and statement names are not truncated to 63 bytes.
- With `PARQUET_VERSION V2`, DuckDB 1.4 encodes `UINTEGER` 4294967295 as a 64-bit value in a 32-bit
  column. The Parquet library refuses that file, and so does the import.
- DuckDB does not promise to survive a failed `operator new`. `AllocationGuard` could still throw inside
  a destructor of DuckDB's planner, which would end the process. Reading cannot exclude that. Of 2,532
  large queries with timeouts of 2 to 60 ms, 1,278 were canceled and none ended the process.
