# Bugs

<!-- Generated from journal/bugs/ by scripts/generate_bug_lists.py. -->

Every known bug. Its file has the cause and the test. [The promises](promises.md) that they break have IDs too, and [the known issues](../docs/known-issues.md) define the priorities.

## Open

| ID | Bug | Priority | State | Test |
|---|---|---|---|---|
| [N01](bugs/bug-N01-late-conditional-write.md) | A store that applies both a write of `lease` and a log slot late in one takeover can lose an acknowledged commit | 1 | partly fixed | `tests/faults/test_commit_replacement.py`, `tests/unit/simulator/replaced_slot_test.cpp` |
| [A102](bugs/bug-A102-stalled-cache-disk.md) | If reads of its cache disk stop returning, a server's lookups and row changes wait until `statement_timeout`, while `/ready` stays 200 | 2 | open | None yet |
| [B203](bugs/bug-B203-moved-rows-lose-their-sources.md) | A purge misses a value that a receiver deletes after an `UPDATE` has moved its row to another partition | 2 | open | `tests/cluster/test_purge_receivers.py::test_purge_follows_updated_rows_into_a_partition[B203]` (expected failure) |
| [B205](bugs/bug-B205-update-of-all-rows-counts-as-unchanged.md) | Without a history, a purge misses a value that a receiving partition deletes, if one `UPDATE` changed all rows before the transfer | 2 | open | `tests/cluster/test_purge_receivers.py::test_purge_follows_updated_rows_into_a_partition[B205]` (expected failure) |
| [P254](bugs/bug-P254-staging-table-reloaded-by-release-3.md) | A purge ends the history of an unrelated table if release 3 reloaded their common staging table with `DELETE` and `INSERT` in one transaction | 2 | open | `tests/unit/history/received_rows_test.cpp::expected_failure_has_no_certain_receiver_after_a_reload_by_delete` |
| [P906](bugs/bug-P906-subquery-reorders-upserted-rows.md) | A subquery in `DO UPDATE` can change the numbers that `nextval` gives, but repeats none | 2 | partly fixed | `tests/cluster/test_sequence_calls.py::test_calls_after_on_conflict_follow_the_proposed_rows`; `tests/faults/test_open_bugs.py::test_script_has_the_outcome_of_postgresql[P906]` (expected failure) |
| [A103](bugs/bug-A103-scans-ask-stalled-owner.md) | Scans on healthy replicas keep waiting for an owner whose disk is stalled or slow | 3 | open | None yet |
| [A105](bugs/bug-A105-slow-name-resolution.md) | Slow name resolution cuts replicas off from their peers, without a log message | 3 | open | None yet |
| [A108](bugs/bug-A108-exports-keep-scan-slots.md) | Exports or cursors whose clients read steadily keep all scan slots of a server until they end | 3 | open | None yet |
| [A109](bugs/bug-A109-silent-cache-connection.md) | A cache connection that stays silent behind a TCP proxy is never reopened | 3 | open | None yet |
| [A115](bugs/bug-A115-standby-at-another-address.md) | After a killed standby has returned at another address, each store outage makes all replicas refuse cached reads | 3 | open | None yet |
| [A117](bugs/bug-A117-purge-reads-every-table.md) | Each `PURGE HISTORY` reads the version of every table | 3 | open | None yet |
| [A118](bugs/bug-A118-lookups-fail-if-owner-loses-store.md) | When one replica loses the store, a few lookups on the others fail with 40001 | 3 | open | None yet |
| [A119](bugs/bug-A119-bucket-reader-can-join-pool.md) | Whoever can read the bucket can join the pool, and so can change other users' answers | 3 | open | None yet |
| [B104](bugs/bug-B104-cancel-during-takeover.md) | Canceling a statement that waits in the proxy for a takeover closes its connection, and that wait ignores `statement_timeout` | 3 | open | None yet. Kill the primary, send a statement on the write port, and cancel it before the takeover. |
| [B206](bugs/bug-B206-localized-footer-and-compressed-copy.md) | Import loads a localized row count without parentheses as a row, and loads both `x.csv` and `x.csv.gz` of a directory | 3 | open | none yet; the two cases below reproduce it |
| [B302](bugs/bug-B302-upload-queue-outlasts-commit.md) | With a low request limit, the uploads of many concurrent loads outlast the commit timeout, and unrelated commits fail with 40001 too | 3 | open | None yet |
| [B304](bugs/bug-B304-scans-open-no-breaker.md) | On a server that runs only scans, each uncached one waits 4 s in a store outage, instead of failing at once | 3 | open | None yet |
| [B305](bugs/bug-B305-last-move-waits-for-fill.md) | After replicas join, the last moves of key ranges can wait for minutes behind the fill of the larger plan | 3 | open | `tests/unit/capacity_simulator/simulation_test.cpp` |
| [F218](bugs/bug-F218-unbounded-recursion-reads-all-rows.md) | A correlated `EXISTS` or a shared join over an unbounded recursion runs until its timeout | 3 | partly fixed | `tests/cluster/test_refused_forms.py::test_any_and_all_end_a_recursion_at_the_deciding_row`; `tests/faults/test_open_bugs.py::test_unbounded_recursion_ends_with_its_answer` (expected failure) |
| [F915](bugs/bug-F915-https-handshakes-starve-health-checks.md) | A flood of TLS handshakes from the address of a health checker fails some of its checks of `/ready` | 3 | partly fixed | `tests/unit/server/handshake_queue_test.cpp::expected_failure_signs_most_checks_during_an_overload_from_their_source` |
| [G103](bugs/bug-G103-advisory-locks-beyond-limit.md) | `pg_try_advisory_lock` in a cursor, a correlated subquery or a shared `WITH` query locks more keys than in PostgreSQL | 3 | partly fixed | `tests/cluster/test_sequence_calls.py::test_limit_ends_the_calls_of_advisory_lock_functions`; `tests/faults/test_open_bugs.py::test_script_has_the_outcome_of_postgresql[G103]` (expected failure) |
| [G201](bugs/bug-G201-nextval-beyond-limit.md) | Under an outer `LIMIT`, `nextval` skips values in a correlated subquery, a shared `WITH` query, `VALUES` or `UNION ALL` | 3 | partly fixed | `tests/cluster/test_sequence_calls.py::test_limit_ends_the_calls_of_nextval`; `tests/faults/test_open_bugs.py::test_script_has_the_outcome_of_postgresql[G201]` (expected failure) |
| [H202](bugs/bug-H202-type-change-behind-pooler.md) | Behind PgBouncer 1.21 or later, a binary parameter fails with 0A000 after a type change if values of both types can have the same size, as from `bigint` to `numeric` | 3 | partly fixed | `tests/faults/test_open_bugs.py::test_statement_that_is_described_again_accepts_a_type_of_the_same_size` |
| [J210](bugs/bug-J210-restore-of-unvalidated-check.md) | PostgreSQL's dump fails if a default partition, or several hundred others, are newer than their table's `NOT VALID` check | 3 | partly fixed | `tests/cluster/test_dumped_defaults.py::test_restore_accepts_a_partition_that_is_newer_than_an_unvalidated_check` |
| [L86](bugs/bug-L86-lease-versions-on-minio.md) | On a MinIO bucket with versioning or Object Lock, each commit slows later ones, until lease renewals can time out | 3 | open | `tests/faults/test_commit_confirmation.py::test_commits_do_not_add_versions_of_the_lease` |
| [L87](bugs/bug-L87-other-endpoint-in-store-outage.md) | If the store fails just after a commit, a server with another `--endpoint` than the primary's stops answering from its cache after `--max-staleness` | 3 | open | `tests/faults/test_staleness.py::test_replica_with_another_endpoint_answers_in_a_store_outage` |
| [P103](bugs/bug-P103-duplicate-awaits-row-locks.md) | A duplicate key awaits transactions that only lock or reference that row | 3 | open | `tests/cluster/test_lock_waits.py::test_duplicate_does_not_await_the_locks_of_its_key` (expected failure) |
| [P153](bugs/bug-P153-restore-at-the-limit-with-a-text-default.md) | RESTORE fails across a setval to the limit of bigint if a text default uses the sequence | 3 | open | `tests/cluster/test_restore_at_sequence_limit.py::test_restore_follows_a_corrected_setval_despite_a_text_default` (expected failure) |
| [P352](bugs/bug-P352-constraint-mode-outlasts-new-key.md) | A mode from `SET CONSTRAINTS` outlasts a type change of the key's column, and `DROP a, ADD IF NOT EXISTS a` | 3 | open | `tests/faults/test_open_bugs.py::test_script_has_the_outcome_of_postgresql[P352]` (expected failure) |
| [P602](bugs/bug-P602-name-of-a-domain-not-null.md) | The NOT NULL of a domain has no stored name | 3 | open | `tests/faults/test_open_bugs.py::test_script_has_the_outcome_of_postgresql[P602]` (expected failure) |
| [Q41](bugs/bug-Q41-newly-refused-forms.md) | Volatile functions in some positions, and a repeated empty grouping set in a correlated subquery, fail with 0A000 | 3 | partly fixed | `tests/cluster/test_refused_forms.py::test_gives_the_answer_of_postgresql` |
| [S01](bugs/bug-S01-zone-loss-latency.md) | The loss of a zone slows lookups for some seconds | 3 | partly fixed | `tests/cluster/test_request_quota.py::test_returning_candidate_stays_within_the_limit`. The remainder shows only in the benchmark at full size |
| [S02](bugs/bug-S02-cold-pool-refusals.md) | A cluster that starts with empty caches under full load refuses queries with 40001 until they have filled | 3 | partly fixed | `tests/cluster/test_store_outages.py::test_empty_pool_refuses_no_lookup` (expected failure) |
| [Z501](bugs/bug-Z501-guard-of-expansion-in-outer-join.md) | WHERE does not guard a JSON expansion in the nullable input of an outer join | 3 | open | `tests/faults/test_open_bugs.py::test_script_has_the_outcome_of_postgresql[Z501]` |
| [Z705](bugs/bug-Z705-waiter-keeps-deleted-key.md) | A statement that waited for a row that was then deleted keeps the lock of its key | 3 | open | `tests/cluster/test_lock_waits.py::test_waiter_keeps_no_lock_of_a_deleted_row` (expected failure) |
| [Z803](bugs/bug-Z803-subqueries-of-values-run-first.md) | Subqueries with `FROM` in a multi-row `VALUES` can take their values of `nextval` in another order than their rows | 3 | partly fixed | `tests/cluster/test_sequence_calls.py::test_subqueries_of_values_follow_their_rows`, `test_subquery_of_values_that_runs_out_of_order_is_refused`; `tests/faults/test_open_bugs.py::test_script_has_the_outcome_of_postgresql[Z803]` (expected failure) |

## Fixed

| ID | Bug |
|---|---|
| [A01](bugs/bug-A01-limit-loses-rows.md) | LIMIT over GROUP BY, DISTINCT or UNION loses its rows |
| [A02](bugs/bug-A02-wrong-answers-of-rewrites.md) | Doubled sums, lost rows, a false comparison, the wrong relation and the wrong zone |
| [A04](bugs/bug-A04-rare-wrong-answers.md) | Rarer wrong answers and false errors |
| [A101](bugs/bug-A101-report-mixes-time-zone-databases.md) | A report mixes the time zone databases of its owners |
| [A104](bugs/bug-A104-unread-log-blocks-the-server.md) | An unread log blocks the server |
| [A106](bugs/bug-A106-descriptor-shortage-deletes-pieces.md) | a shortage of descriptors deleted intact resident files |
| [A107](bugs/bug-A107-unopened-segment-empties-cache.md) | one segment that could not be created emptied the demand-filled cache |
| [A110](bugs/bug-A110-budget-ignores-memory-high.md) | The default memory budget ignores `memory.high` |
| [A111](bugs/bug-A111-one-eagain-disables-io-uring.md) | One EAGAIN from io_uring_enter disables the ring of an I/O thread |
| [A112](bugs/bug-A112-import-loads-decorations.md) | Import loads the decorations of SQL clients as rows |
| [A113](bugs/bug-A113-replica-of-a-stopped-backup.md) | A replica of a stopped backup stays ready |
| [A114](bugs/bug-A114-pool-keeps-the-former-primary.md) | A pool never writes again after a switchover |
| [A116](bugs/bug-A116-takeover-empties-plan.md) | a slow takeover emptied the residency plan |
| [A120](bugs/bug-A120-channel-keys-and-three-small-faults.md) | Channels never renew their TLS key, and three smaller faults |
| [B01](bugs/bug-B01-superuser-in-repeatable-read.md) | A dropped superuser kept its rights in REPEATABLE READ |
| [B02](bugs/bug-B02-probe-sweep.md) | The start-up sweep deleted a nested database and foreign files |
| [B03](bugs/bug-B03-incomplete-copy.md) | An incomplete copy was accepted |
| [B04](bugs/bug-B04-paused-primary-after-restore.md) | A primary that was paused through a restore ruined the bucket |
| [B05](bugs/bug-B05-replica-after-restore.md) | A replica answered from a discarded history |
| [B06](bugs/bug-B06-log-gap.md) | A candidate started on a log with a gap |
| [B07](bugs/bug-B07-store-url-suffix.md) | `s3://b/tenant#2` opened the database `tenant` |
| [B08](bugs/bug-B08-unbounded-staleness.md) | A replica that was cut off served dropped users and tables for ever |
| [B09](bugs/bug-B09-key-values-in-errors.md) | The detail of 23505 showed values to a user without SELECT |
| [B10](bugs/bug-B10-non-atomic-store.md) | A store with non-atomic preconditions passed the start-up check |
| [B11](bugs/bug-B11-local-cluster-privacy.md) | Other local users could read and delete a local cluster |
| [B12](bugs/bug-B12-catalogs-in-repeatable-read.md) | The catalogs showed the old definition in REPEATABLE READ |
| [B101](bugs/bug-B101-write-runs-before-repeated-description.md) | After a move, the proxy ran a write before it had compared the statement's description |
| [B102](bugs/bug-B102-moved-statement-literals.md) | A move changed the value of a prepared statement's date and time literals |
| [B103](bugs/bug-B103-lag-refusal-ends-session.md) | After a change of the password, a lag refusal ended a session of the proxy |
| [B201](bugs/bug-B201-values-in-a-recursive-term.md) | A subquery of `VALUES` in a recursive term takes new sequence values in each iteration |
| [B202](bugs/bug-B202-pipeline-loses-the-refusal.md) | After a switchover, a pipeline gets a closed connection instead of 25006 |
| [B204](bugs/bug-B204-rewrite-clears-sources.md) | Without a history, a purge misses a value that a receiver deletes after `ALTER TABLE` has rewritten it |
| [B301](bugs/bug-B301-read-waits-for-uploads.md) | A `SELECT` on the primary waited for other transactions' uploads |
| [B303](bugs/bug-B303-pause-causes-refusals.md) | A pause of 1.3 s caused refusals far below the request limit |
| [C01](bugs/bug-C01-dead-client-lock.md) | A dead client's statement kept its table lock |
| [C02](bugs/bug-C02-timeout-on-stalled-store.md) | A timeout or cancel request waited for a stalled store |
| [C03](bugs/bug-C03-bad-store-address.md) | One bad address of the store stopped writes |
| [C04](bugs/bug-C04-stalled-request.md) | A stalled request was not retried |
| [C05](bugs/bug-C05-slow-listing.md) | A slow listing stopped truncation and collection |
| [C06](bugs/bug-C06-bucket-settings.md) | Object Lock, encryption policies and versioning caused endless retries |
| [C07](bugs/bug-C07-sighup-ends-server.md) | SIGHUP ended the server |
| [C08](bugs/bug-C08-key-of-other-type.md) | A certificate with a key of another type crashed the start |
| [C09](bugs/bug-C09-sync-flush.md) | Sync did not flush |
| [C10](bugs/bug-C10-early-follower-report.md) | An early follower report dereferenced an empty optional |
| [C11](bugs/bug-C11-scans-stall-after-takeover.md) | Scans stalled after the loss of the primary |
| [C120](bugs/bug-C120-jdbc-batch-retry-advice.md) | The retry advice doubled the rows of a JDBC batch in autocommit mode |
| [C121](bugs/bug-C121-connection-advice-names-libpq-options.md) | The connection advice named options that asyncpg lacks |
| [C122](bugs/bug-C122-commit-lsn-behind-a-pooler.md) | The advice on reading one's own writes failed behind a transaction pooler |
| [D01](bugs/bug-D01-misread-files.md) | Import misreads MariaDB's CSV, Parquet timestamps and Hive paths |
| [E05](bugs/bug-E05-owner-without-store.md) | A cache owner without the store was never bypassed |
| [E06](bugs/bug-E06-wide-lookups-memory.md) | Concurrent wide lookups took gigabytes outside the budget |
| [E07](bugs/bug-E07-idle-output-buffers.md) | Idle connections kept their output buffers |
| [E09](bugs/bug-E09-large-constants-on-io-thread.md) | Large constants occupied an I/O thread |
| [E10](bugs/bug-E10-large-statements-fail-each-other.md) | Large statements that each fit failed each other |
| [E13](bugs/bug-E13-explain-paths.md) | EXPLAIN and EXPLAIN ANALYZE name different paths |
| [F001](bugs/bug-F001-recovered-database-not-backed-up.md) | A recovered database could not be verified or backed up for up to 7 days |
| [F002](bugs/bug-F002-replica-vanished-without-log.md) | One of 40 replicas vanished, and its log was lost |
| [F003](bugs/bug-F003-caches-exceed-resident-bound.md) | Full caches made a server exceed its documented memory |
| [F004](bugs/bug-F004-proposal-with-former-definition.md) | A proposed version had another definition than its locked table |
| [F005](bugs/bug-F005-index-build-reported-no-change.md) | `CREATE INDEX CONCURRENTLY` reported 25006 for an index that exists |
| [F006](bugs/bug-F006-only-changes-partitions.md) | ALTER TABLE ONLY changes the partitions too |
| [F007](bugs/bug-F007-lookup-benchmark-divides-by-zero.md) | benchmark_lookups.py divided by zero |
| [F008](bugs/bug-F008-manual-contradicts-itself.md) | The manual contradicted itself in 29 places |
| [F011](bugs/bug-F011-pool-simulator-limit-too-loose.md) | The pool simulator's check of the request limit was too loose |
| [F012](bugs/bug-F012-lost-replica-test-retries.md) | The test of a lost replica accepted a temporary miss |
| [F013](bugs/bug-F013-expected-failures-not-strict.md) | The expected failures of S01, S02 and L87 were not strict |
| [F014](bugs/bug-F014-intermittent-test-failures.md) | Some tests failed only now and then |
| [F015](bugs/bug-F015-commit-fault-hits-intent.md) | A fault that was meant for a COMMIT slot could hit its INTENT |
| [F101](bugs/bug-F101-volatile-choice-after-wait.md) | A statement with a volatile subquery changed no row after a wait |
| [F102](bugs/bug-F102-restart-for-memory-kept-keys.md) | An UPDATE lost its row after a wait for a lock and then for memory |
| [F103](bugs/bug-F103-two-positions-after-wait.md) | An UPDATE that had waited mixed two positions |
| [F104](bugs/bug-F104-conditional-upsert-took-no-lock.md) | `DO UPDATE ... WHERE` did not lock the rows that it left unchanged |
| [F105](bugs/bug-F105-skipped-row-was-not-checked.md) | An upsert under REPEATABLE READ ignored a committed change |
| [F106](bugs/bug-F106-reused-key-ignored-key-share.md) | A key that passed to another row did not await `FOR KEY SHARE` |
| [F107](bugs/bug-F107-57P01-after-commit.md) | A committed transaction was answered with 57P01 |
| [F108](bugs/bug-F108-discarded-run-set-lastval.md) | A statement that ran again read the `lastval()` of its own first run |
| [F109](bugs/bug-F109-cursor-restarted-at-later-position.md) | A cursor that restarted for memory read two positions |
| [F110](bugs/bug-F110-skipped-row-outside-partition.md) | `ON CONFLICT DO NOTHING` skipped a row outside the named partition |
| [F111](bugs/bug-F111-lock-wait-with-active-memory.md) | A lock holder waited for the memory of its waiters |
| [F112](bugs/bug-F112-skip-locked-starved.md) | A slow `SKIP LOCKED` query never got a row |
| [F113](bugs/bug-F113-endless-restarts-during-ingestion.md) | An UPDATE ran again without end beside a load of other rows |
| [F114](bugs/bug-F114-held-cursor-in-commit-queue.md) | A cursor `WITH HOLD` delayed the other commits of its table |
| [F115](bugs/bug-F115-lock-survived-takeover.md) | The locks of an idle transaction outlasted a takeover |
| [F116](bugs/bug-F116-concurrent-index-blocked-writers.md) | `CREATE INDEX CONCURRENTLY` blocked writers behind an open transaction |
| [F117](bugs/bug-F117-sequence-waits-took-all-threads.md) | Waits for a sequence blocked unrelated queries |
| [F118](bugs/bug-F118-upsert-checked-old-row.md) | An upsert failed on the old values of a row that was being changed |
| [F119](bugs/bug-F119-discarded-run-kept-advisory-locks.md) | A statement that ran again took its advisory locks twice |
| [F120](bugs/bug-F120-deferred-advisory-lock-overtaken.md) | `pg_advisory_xact_lock(unnest(keys))` took its keys out of order |
| [F121](bugs/bug-F121-advisory-locks-ignored-order-by.md) | Advisory locks in the select list ignored `ORDER BY` |
| [F122](bugs/bug-F122-for-update-ignored-order-by.md) | `FOR UPDATE` locked in the order of the primary key |
| [F201](bugs/bug-F201-nested-union-loses-rows.md) | A nested UNION ALL of sorted inputs lost rows |
| [F202](bugs/bug-F202-char-parameter-inferred-as-text.md) | An untyped parameter that is compared with char(n) became text |
| [F203](bugs/bug-F203-subquery-reorders-function-rows.md) | A correlated subquery reordered the rows of a function or of VALUES |
| [F204](bugs/bug-F204-limit-of-materialized-with-query.md) | LIMIT took other rows of a sorted WITH query |
| [F205](bugs/bug-F205-on-conflict-keeps-other-duplicate.md) | ON CONFLICT kept another duplicate of a sorted WITH query |
| [F206](bugs/bug-F206-array-comparison-after-null.md) | `array = ALL (subquery)` was wrong after a NULL array |
| [F207](bugs/bug-F207-order-of-set-returning-select-list.md) | An aggregate ignored the order of a subquery with a set-returning call |
| [F208](bugs/bug-F208-correlated-recursion-swaps-columns.md) | A correlated recursive query swapped its columns |
| [F209](bugs/bug-F209-numeric-sum-wraps-around.md) | A numeric sum wrapped around |
| [F210](bugs/bug-F210-array-to-varchar-length.md) | An array that was cast to varchar(n) was not checked |
| [F211](bugs/bug-F211-domain-parameter-truncated.md) | A parameter that was cast to a domain was truncated |
| [F212](bugs/bug-F212-bpchar-loses-padding.md) | A computed bpchar value lost its trailing spaces |
| [F213](bugs/bug-F213-update-recomputes-generated-column.md) | An UPDATE computed unrelated generated columns again |
| [F214](bugs/bug-F214-json-keys-of-aliased-view.md) | The JSON of a view's row had the column aliases as keys |
| [F215](bugs/bug-F215-correlated-recursion-fails-to-bind.md) | A correlated recursive query with a lateral join failed with XX000 |
| [F216](bugs/bug-F216-interval-sum-overflows-outside-frame.md) | A moving sum of intervals failed for rows outside its frames |
| [F217](bugs/bug-F217-guard-in-boolean-value.md) | A guard in AND or OR did not protect a boolean value |
| [F219](bugs/bug-F219-binary-array-element-oid.md) | Binary input of an enum array from another database failed |
| [F301](bugs/bug-F301-sequence-values-out-of-order.md) | Sequence values ignored ORDER BY above 122,880 rows |
| [F302](bugs/bug-F302-copy-currval-default.md) | COPY gave each row the currval of the last row |
| [F303](bugs/bug-F303-exchange-repeats-identity-values.md) | An exchange repeated identity values |
| [F304](bugs/bug-F304-currval-before-serial-default.md) | currval in VALUES preceded the serial default |
| [F305](bugs/bug-F305-as-of-session-changes-sequences.md) | A session with fenceline.as_of could change sequences |
| [F306](bugs/bug-F306-cursor-changes-currval.md) | A cursor changed currval and lastval beyond its fetched rows |
| [F307](bugs/bug-F307-setval-survives-rollback-of-alter.md) | setval after an uncommitted ALTER SEQUENCE survived the rollback |
| [F308](bugs/bug-F308-array-length-evaluates-twice.md) | array_length evaluated a volatile argument twice |
| [F309](bugs/bug-F309-setval-gets-error-of-nextval.md) | setval got the error of a concurrent nextval |
| [F310](bugs/bug-F310-offset-skips-nextval.md) | OFFSET skipped the calls of nextval |
| [F311](bugs/bug-F311-series-bound-evaluated-twice.md) | A volatile bound of generate_series was evaluated twice |
| [F312](bugs/bug-F312-default-names-own-sequence.md) | A default could not name a sequence of its own new table |
| [F401](bugs/bug-F401-add-partition-becomes-table.md) | A partition from ADD PARTITION becomes a table |
| [F402](bugs/bug-F402-join-alias-reads-added-column.md) | A view with column aliases on a join reads an added column |
| [F403](bugs/bug-F403-join-row-exposes-added-column.md) | The whole row of a join in a view exposes an added column |
| [F404](bugs/bug-F404-type-change-reinterprets-check.md) | A type change gives a CHECK another meaning |
| [F405](bugs/bug-F405-lock-keeps-old-definition.md) | LOCK TABLE makes a replica answer with a former definition |
| [F406](bugs/bug-F406-name-of-partition-taken.md) | Another user takes the name of a partition |
| [F407](bugs/bug-F407-rename-misses-open-transaction.md) | A rename misses the expression of an open transaction |
| [F408](bugs/bug-F408-type-change-misses-table.md) | A change of a type misses a table after a lock wait |
| [F409](bugs/bug-F409-default-resolves-sequence-late.md) | A default resolves its sequence at each INSERT |
| [F410](bugs/bug-F410-attach-drops-sequence.md) | ATTACH drops the sequence of a serial column |
| [F411](bugs/bug-F411-wait-for-attach.md) | A statement that waits for ATTACH finds no table |
| [F412](bugs/bug-F412-literal-of-two-types.md) | A literal that is read as two types follows the session's zone |
| [F413](bugs/bug-F413-index-takes-name-of-partition.md) | An index or a sequence takes the name of a partition |
| [F414](bugs/bug-F414-plan-ignores-type-in-domain-check.md) | A plan ignores the enum in a domain's CHECK |
| [F415](bugs/bug-F415-attach-discards-default.md) | ATTACH discards the default of the table |
| [F416](bugs/bug-F416-replace-view-changes-domain.md) | CREATE OR REPLACE VIEW changes the domain of a column |
| [F417](bugs/bug-F417-detach-drops-include.md) | DETACH drops the INCLUDE list of an index |
| [F418](bugs/bug-F418-check-between-type-changes.md) | A CHECK fails between two type changes |
| [F419](bugs/bug-F419-column-check-before-later-column.md) | The CHECK of a new column cannot name a later one |
| [F501](bugs/bug-F501-failed-purge-destroys-history.md) | A failed PURGE HISTORY has ended the history |
| [F502](bugs/bug-F502-purge-follows-staging-table.md) | A purge ends the history of a table that only shares a staging table |
| [F503](bugs/bug-F503-restore-across-rewrite.md) | RESTORE PARTITION installs values from before a rewrite |
| [F504](bugs/bug-F504-restore-gives-backfilled-column-null.md) | RESTORE PARTITION gives a backfilled column NULL |
| [F505](bugs/bug-F505-restore-replaces-sequence.md) | RESTORE replaces a table's sequence by an older copy |
| [F506](bugs/bug-F506-restore-after-setval.md) | RESTORE leaves a sequence before the restored IDs |
| [F507](bugs/bug-F507-past-partition-name.md) | AS OF reads another table under a former partition's name |
| [F508](bugs/bug-F508-past-time-changes.md) | AS OF a past time omits a commit whose slot is delayed |
| [F509](bugs/bug-F509-restore-violates-check.md) | RESTORE installs rows that violate a validated CHECK |
| [F510](bugs/bug-F510-restored-default-takes-namesake.md) | A restored default uses an unrelated sequence of the same name |
| [F511](bugs/bug-F511-restore-skips-definition-checks.md) | RESTORE leaves a definition that DDL would refuse |
| [F512](bugs/bug-F512-history-filter-omits-former-name.md) | fenceline.history omits a former name for an ordinary user |
| [F513](bugs/bug-F513-past-sequence-position.md) | AS OF on a sequence returns today's position |
| [F514](bugs/bug-F514-past-of-dropped-view.md) | Nobody can read the past of a dropped view |
| [F515](bugs/bug-F515-past-parameter-type.md) | AS OF a parameter fails with 40001 for ever |
| [F516](bugs/bug-F516-sequence-of-other-column.md) | RESTORE leaves a sequence with an unrelated column |
| [F601](bugs/bug-F601-purge-resolves-to-dropped-table.md) | A purge takes a dropped table of an earlier schema |
| [F602](bugs/bug-F602-purge-misses-changed-source.md) | A purge misses a table whose rows changed on their way |
| [F603](bugs/bug-F603-purge-misses-transient-table.md) | A purge misses a table that existed within one transaction |
| [F604](bugs/bug-F604-purge-misses-former-name.md) | A purge misses a dropped table that was renamed before |
| [F605](bugs/bug-F605-backup-of-backup-keeps-purged-objects.md) | The backup of a backup keeps purged objects |
| [F606](bugs/bug-F606-backup-ignores-deferred-garbage.md) | A backup keeps what its source failed to delete |
| [F607](bugs/bug-F607-interrupted-backup-keeps-blocks.md) | An interrupted first copy keeps the blocks of a dropped table |
| [F608](bugs/bug-F608-purge-of-expired-table.md) | The purge of an expired table misses its former parent |
| [F609](bugs/bug-F609-transfer-without-history.md) | A purge misses a detach that happened without a history |
| [F610](bugs/bug-F610-purge-after-lost-transfer.md) | A purge misses a parent after the loss of a history segment |
| [F611](bugs/bug-F611-purge-of-table-dropped-by-recovery.md) | No purge finds a table that a recovery has dropped |
| [F612](bugs/bug-F612-expired-table-stays-in-cache.md) | The disk cache keeps a dropped table whose history has expired |
| [F613](bugs/bug-F613-residency-plan-without-replica.md) | The residency plan keeps an erased key without a replica |
| [F614](bugs/bug-F614-orphans-keep-erased-value.md) | Orphans keep an erased value |
| [F615](bugs/bug-F615-cache-deletion-fails-silently.md) | A purge is counted although cache files could not be deleted |
| [F616](bugs/bug-F616-metric-without-disk-cache.md) | fenceline_erased_purges is absent without a disk cache |
| [F701](bugs/bug-F701-late-checkpoint-revives-commit.md) | Late writes of `checkpoint` and of a slot revived a failed commit |
| [F702](bugs/bug-F702-late-checkpoint-forks-log.md) | Late writes of `checkpoint` and of a slot forked the log before acknowledged commits |
| [F703](bugs/bug-F703-lost-sequence-counters.md) | A lost block of the sequence counters left no recovery point |
| [F704](bugs/bug-F704-replaced-fence-fails-verify.md) | A replaced fence made `verify` fail for good |
| [F705](bugs/bug-F705-replaced-fence-stops-backup.md) | A replaced fence stopped an existing backup for good |
| [F706](bugs/bug-F706-late-checkpoint-stops-primary.md) | One late write of `checkpoint` stopped a healthy primary |
| [F707](bugs/bug-F707-foreign-objects-in-target.md) | A backup took another database's objects for its own |
| [F708](bugs/bug-F708-lost-merged-segment.md) | A lost merged index segment outlasted TRUNCATE, and failed every purge |
| [F709](bugs/bug-F709-loss-option-accepts-more.md) | An `--accept-loss-at-lsn` value accepted a further loss of history |
| [F710](bugs/bug-F710-follow-exits-without-pass.md) | `backup --follow` exited with 0 without any complete pass |
| [F711](bugs/bug-F711-follow-exits-at-denial.md) | `backup --follow` exited at one 403 in its first pass |
| [F712](bugs/bug-F712-scan-expires-in-quota-wait.md) | A scan failed after 4 s while it waited for quota |
| [F713](bugs/bug-F713-backup-lag-after-takeover.md) | The lag of a stopped backup vanished at a takeover |
| [F714](bugs/bug-F714-replay-timestamp.md) | `pg_last_xact_replay_timestamp()` was always NULL |
| [F715](bugs/bug-F715-drain-without-successor.md) | A drain succeeded although no other replica could load the data |
| [F716](bugs/bug-F716-restored-row-groups.md) | A replica never loaded the row groups that a restore brought back |
| [F717](bugs/bug-F717-partial-scan-of-sort-keys.md) | Reports on an enum, `char(n)`, `inet` or `interval` column were not aggregated by block |
| [F801](bugs/bug-F801-dump-with-inserts-omits-rows.md) | `pg_dump --inserts` wrote no row of a table with `ADD PARTITION` |
| [F802](bugs/bug-F802-dump-omits-added-partition.md) | A dump omitted a partition that was added after a catalog query |
| [F803, V231](bugs/bug-F803-import-after-staging-table.md) | An import doubled the rows that had come through a staging table |
| [F804](bugs/bug-F804-import-after-dump.md) | An import after a dump and restore loaded every file again |
| [F805](bugs/bug-F805-import-into-restored-table.md) | An import into a restored table doubled its old files after a new one |
| [F806](bugs/bug-F806-import-of-directory-marker.md) | Import took an empty directory marker as its input |
| [F807](bugs/bug-F807-import-ignores-failed-listing.md) | Import ignored a failed listing of a Delta Lake log |
| [F808](bugs/bug-F808-export-of-former-version.md) | An export of a former version had wrong values |
| [F809](bugs/bug-F809-dump-confuses-partitions.md) | A dump has the rows of another table's partition |
| [F810](bugs/bug-F810-exchange-invalidates-index.md) | An exchange made a finished index invalid, and a dump omitted it |
| [F811](bugs/bug-F811-dump-has-two-positions.md) | A dump has the schemas of one position and the tables of another |
| [F812](bugs/bug-F812-dump-of-table-without-partitions.md) | A partitioned table without partitions was dumped as an ordinary table |
| [F813](bugs/bug-F813-import-into-partition-table.md) | An import into a partition table could not continue |
| [F814](bugs/bug-F814-import-during-oid-collision.md) | A file loaded twice after an OID collision |
| [F815](bugs/bug-F815-concurrent-import-of-changed-object.md) | A concurrent import skipped a changed object |
| [F816](bugs/bug-F816-import-discards-parts-of-times.md) | Import discarded parts of times, intervals and array elements |
| [F817](bugs/bug-F817-restore-removes-byte-order-mark.md) | A restore removed U+FEFF from a table's first value |
| [F818](bugs/bug-F818-dump-of-default-with-keyword.md) | A default with a keyword operator did not restore |
| [F819](bugs/bug-F819-dump-orders-domain-too-early.md) | A dump created a domain before a type that it uses |
| [F820](bugs/bug-F820-role-dump-loses-memberships.md) | The documented dump of roles lost their memberships |
| [F821](bugs/bug-F821-data-only-restore-and-foreign-keys.md) | The documented restore of large tables failed on a foreign key |
| [F822](bugs/bug-F822-restore-of-replaced-not-null-column.md) | A dump was refused after a `NOT NULL` column had been renamed and replaced |
| [F823](bugs/bug-F823-import-jobs-for-added-partitions.md) | `--jobs` was ignored for a table of `ADD PARTITION` |
| [F901](bugs/bug-F901-deep-json-loop.md) | An operator on constructed JSON of over 500 levels never ended |
| [F902](bugs/bug-F902-nested-domains.md) | A table with deeply nested domains was unreadable on other servers |
| [F903](bugs/bug-F903-action-runs-as-caller.md) | A referential action ran with the caller's privileges |
| [F904](bugs/bug-F904-lost-password-change.md) | A committed password change was lost |
| [F905](bugs/bug-F905-truncate-restarts-foreign-sequence.md) | TRUNCATE restarted a sequence of another owner |
| [F906](bugs/bug-F906-new-name-without-create.md) | A table gets a name in a schema without CREATE |
| [F907](bugs/bug-F907-domain-checks-overflow-stack.md) | Domains whose constraints cast to each other overflowed the stack |
| [F908](bugs/bug-F908-large-definition-aborts.md) | A table with many columns of a large domain aborted the primary |
| [F909](bugs/bug-F909-catalogs-of-partition-tables.md) | The catalogs of many partition tables exhausted the memory |
| [F910](bugs/bug-F910-held-cursors-exhaust-descriptors.md) | Held cursors could take all file descriptors |
| [F911](bugs/bug-F911-ddl-ignores-timeout.md) | A long DDL statement ignores its timeout and blocks other connections |
| [F912](bugs/bug-F912-version-cache-undercounts.md) | The cache of versions did not count the text of a definition |
| [F913](bugs/bug-F913-past-snapshots-outside-budget.md) | The tables of AS OF positions are outside the memory budget |
| [F914](bugs/bug-F914-user-types-never-freed.md) | Versions of enum types and domains were never freed |
| [F916](bugs/bug-F916-inherited-sockets.md) | A credential_process could inherit a client's socket |
| [G101](bugs/bug-G101-keyless-reference-deadlock.md) | References to a table without a primary key deadlocked with its insertions |
| [G102](bugs/bug-G102-offset-rows-not-locked.md) | `FOR UPDATE` did not lock the rows that `OFFSET` skips |
| [G301](bugs/bug-G301-sequence-limit-after-type-change.md) | NO MAXVALUE with a new type fails on a descending sequence |
| [G302](bugs/bug-G302-malformed-intervals.md) | Malformed intervals are accepted |
| [G303](bugs/bug-G303-generated-literal-follows-session.md) | A generated column that is a literal follows the session's zone |
| [G304](bugs/bug-G304-in-list-after-char-change.md) | An IN list in a CHECK changed its meaning with char(n) |
| [G305](bugs/bug-G305-whole-row-blocks-drop-column.md) | A view of a whole row blocks DROP COLUMN |
| [G306](bugs/bug-G306-names-in-view-constants.md) | A name in a constant of a view does not follow a rename |
| [G401](bugs/bug-G401-purges-stop-history-clock.md) | Frequent purges stop the clock of the history |
| [G501](bugs/bug-G501-transfer-of-unlisted-partition.md) | Import and export denied that a partition table exists |
| [G502](bugs/bug-G502-set-default-with-keyword.md) | `SET DEFAULT` refused `IS NULL`, `NOT LIKE` and `COLLATE` |
| [G503](bugs/bug-G503-restore-of-interval-with-field.md) | PostgreSQL's dump of `interval '1' month` did not restore |
| [G504](bugs/bug-G504-dump-of-sequence-in-cast.md) | A default `nextval(CAST('name' AS regclass))` was dumped without its schema |
| [G601](bugs/bug-G601-stalled-candidate-replaces-slot.md) | The fence of a stalled candidate could replace an acknowledged slot |
| [H101](bugs/bug-H101-table-from-query-mixes-versions.md) | CREATE TABLE AS took its columns and its rows from two versions |
| [H102](bugs/bug-H102-copy-of-partition-mixes-versions.md) | COPY of a partition sent one version's columns with the next one's rows |
| [H103](bugs/bug-H103-commit-dated-in-the-past.md) | A slow clock dates a commit before earlier ones |
| [H104](bugs/bug-H104-replica-clock-decides-time.md) | A replica's own clock decides whether it has replayed a time |
| [H105](bugs/bug-H105-termination-did-not-end-commit.md) | `pg_terminate_backend` did not end a commit whose uploads stalled |
| [H106](bugs/bug-H106-past-cursor-is-not-pinned.md) | A cursor on the past does not defer the garbage of an expiry |
| [H107](bugs/bug-H107-syntax-error-kept-effects.md) | A message with a syntax error kept the effects of its earlier statements |
| [H108](bugs/bug-H108-table-from-past-parameter.md) | CREATE TABLE AS with a parameter as its position used today's columns |
| [H201](bugs/bug-H201-copy-of-returned-rows.md) | COPY of returned rows used the types from before a wait |
| [H203](bugs/bug-H203-date-is-read-as-interval.md) | The text of a date was accepted as an interval |
| [H204](bugs/bug-H204-execute-of-held-cursor.md) | An Execute message for a held cursor crashed the server |
| [H301](bugs/bug-H301-backup-with-lost-slot.md) | A backup that lacked a slot passed `verify`, and its promotion discarded the later commits |
| [H302](bugs/bug-H302-restored-partition-is-hidden.md) | A restored partition hides behind the detached table |
| [H303](bugs/bug-H303-import-invents-range-index.md) | Import gave rows the IDs of other rows, from a pandas `RangeIndex` |
| [H304](bugs/bug-H304-restore-empties-replaced-column.md) | RESTORE PARTITION empties a column that has replaced one of its name |
| [H305](bugs/bug-H305-import-reads-spark-interval.md) | Import read Spark's intervals as seconds |
| [H306](bugs/bug-H306-restore-repeats-ids.md) | RESTORE repeats IDs after two restarts, for an unowned sequence, or in a recreated table |
| [H307](bugs/bug-H307-restore-drops-moved-sequence.md) | RESTORE drops a sequence whose owning column is newer |
| [H308](bugs/bug-H308-restore-of-nested-domain.md) | A table with a domain over a recreated type cannot be restored |
| [H309](bugs/bug-H309-overlapping-backups.md) | Beside another run, `backup` said that the source was restored |
| [H310](bugs/bug-H310-backup-with-lost-snapshot.md) | A backup with a lost or damaged snapshot or slot could not be repaired |
| [H311](bugs/bug-H311-restore-repeats-constraint-name.md) | RESTORE gives a table two constraints of one name |
| [H312](bugs/bug-H312-dump-after-restored-partition.md) | A dump omits the rows of a restored partition |
| [H313](bugs/bug-H313-dump-omits-unfinished-index.md) | A dump omitted release 1's indexes until their rebuild had ended |
| [H314](bugs/bug-H314-restored-backup-replays-later-primary.md) | A backup that was restored in place replayed a later primary's remaining slots |
| [H401](bugs/bug-H401-endless-restarts-on-new-rows.md) | A statement that runs again as a whole never ended beside a writer of new rows |
| [H402](bugs/bug-H402-for-update-starved-on-queue.md) | `LIMIT 1 FOR UPDATE` starved on a moving queue |
| [H403](bugs/bug-H403-do-nothing-awaited-load.md) | `DO NOTHING` waited for a load of other rows |
| [H404](bugs/bug-H404-unbounded-partition-bounds.md) | The bounds of a partition have no size limit |
| [H405](bugs/bug-H405-create-table-as-truncates-parameter.md) | CREATE TABLE AS truncated a parameter that was cast to a domain |
| [H406](bugs/bug-H406-do-nothing-awaited-one-writer.md) | `DO NOTHING` awaited only its first writer |
| [H501](bugs/bug-H501-order-by-discards-input-order.md) | An outer ORDER BY with fewer keys discarded the order of a sorted subquery |
| [H502](bugs/bug-H502-nextval-in-subquery-and-union.md) | nextval in a correlated subquery or in a UNION ALL was out of order |
| [H503](bugs/bug-H503-subquery-precedes-serial-default.md) | A subquery of a one-row INSERT read the previous row's currval |
| [H504](bugs/bug-H504-shared-term-precedes-guards.md) | A term that both sides of OR share ran before its guards |
| [H505](bugs/bug-H505-long-series-fails.md) | A long generate_series failed under a window or with a volatile bound |
| [H506](bugs/bug-H506-cast-to-domain-does-not-truncate.md) | `$1::varchar::domain` failed instead of truncating |
| [H507](bugs/bug-H507-import-after-deleted-partition-entry.md) | After the entry of a partition table was deleted, an import into the parent skipped the file |
| [H601](bugs/bug-H601-delete-keeps-lineage.md) | A purge follows a staging table that DELETE has emptied |
| [H602](bugs/bug-H602-restore-moves-foreign-sequence.md) | RESTORE can exhaust the sequence of another user |
| [H603](bugs/bug-H603-restored-tables-split-sequence.md) | A restored table and its staging table get different sequences |
| [H604](bugs/bug-H604-restore-misses-owned-sequence.md) | RESTORE misses an owned sequence without a default, and a reversed one |
| [H605](bugs/bug-H605-restore-advances-too-far.md) | RESTORE advances an unrelated sequence, or past a corrected setval |
| [H606](bugs/bug-H606-unrecorded-rewrite-of-dropped-table.md) | RESTORE PARTITION misses a rewrite by release 3 across a drop |
| [H607](bugs/bug-H607-restore-ignores-named-enum.md) | RESTORE misses more expressions over a recreated enum |
| [H701](bugs/bug-H701-savepoint-undoes-setval.md) | ROLLBACK TO SAVEPOINT undid setval after an earlier ALTER SEQUENCE |
| [H702](bugs/bug-H702-setval-after-alter-repeats-values.md) | nextval repeated values after ALTER SEQUENCE and setval in one transaction |
| [H703](bugs/bug-H703-dump-with-owned-sequence-default.md) | ATTACH refuses a default that a dump gives the parent later |
| [H704](bugs/bug-H704-only-reads-partitions.md) | FROM ONLY returns the rows of all partitions |
| [H705](bugs/bug-H705-check-of-dropped-column-validated.md) | A type change validates a CHECK that its statement drops |
| [H801](bugs/bug-H801-copy-of-damaged-backup.md) | A backup of a backup with a lost slot lacked the later commits |
| [H802](bugs/bug-H802-fast-clock-postdates-commits.md) | One commit under a fast clock postdated the later ones |
| [H803](bugs/bug-H803-restore-after-lost-counters.md) | RESTORE failed after the loss of the sequence counters |
| [H804](bugs/bug-H804-damaged-identity-of-backup.md) | A damaged identity in the target stopped every backup |
| [H805](bugs/bug-H805-slow-clock-after-last-commit.md) | A slow clock changed AS OF a time after the last commit |
| [I01](bugs/bug-I01-header-match-empty-input.md) | `HEADER MATCH` accepts empty input |
| [I02](bugs/bug-I02-rows-above-header.md) | Import skips rows above the header |
| [I03](bugs/bug-I03-stray-quote-merges-rows.md) | Import merges rows at a stray quote |
| [I04](bugs/bug-I04-file-changes-during-import.md) | Import commits a prefix of a truncated file |
| [I05](bugs/bug-I05-shifted-fields.md) | Import shifts the fields of an overlong row |
| [I06](bugs/bug-I06-import-outcome.md) | Import misreports its commit, and a retry doubles the rows |
| [I07](bugs/bug-I07-empty-partition-name.md) | `--partition ""` appends |
| [I08](bugs/bug-I08-import-discards-time.md) | Import discards a time of day or a UTC offset |
| [I09](bugs/bug-I09-null-text-decides-notation.md) | The text of `--null` decides the notation |
| [I10](bugs/bug-I10-converted-values-change.md) | Parquet floats and quoted `bytea` change on import |
| [I11](bugs/bug-I11-ignored-and-unnamed-columns.md) | Import loads an ignored column, and drops an unnamed one |
| [I12](bugs/bug-I12-total-rows.md) | A total row loads as data |
| [I13](bugs/bug-I13-export-replaces-file.md) | Export replaces a file, its mode or a symbolic link |
| [I14](bugs/bug-I14-large-parquet-batch.md) | Import aborts on a Parquet batch above 4 GiB |
| [I15](bugs/bug-I15-refused-valid-files.md) | Import refuses listed numbers and some exported files |
| [I16](bugs/bug-I16-float-text-staging-schema-partial-file.md) | Exponents in text, the staging schema, and a partial file |
| [I20](bugs/bug-I20-repeated-header.md) | A repeated header loads as a row |
| [I21](bugs/bug-I21-empty-file-in-directory.md) | Import skips the empty file of a failed export in a directory |
| [I22](bugs/bug-I22-truncated-pipe.md) | Import commits the truncated output of a pipe |
| [I30](bugs/bug-I30-escaped-file-null-word.md) | With escapes, `NULL` loads as text |
| [I31](bugs/bug-I31-escaped-file-quotes.md) | `--escape backslash` strips quotes and merges rows |
| [I32](bugs/bug-I32-escaped-file-values.md) | `--escape backslash` changes carriage returns, BLOBs and numeric escapes |
| [I33](bugs/bug-I33-directory-loads-partial-export.md) | A directory import loads an unfinished export |
| [I34](bugs/bug-I34-values-from-wrong-source.md) | Standard input takes values from the working directory, and `--columns` shifts fields |
| [I41](bugs/bug-I41-stray-quote-without-typed-values.md) | A stray quote merges rows that have no typed values |
| [I42](bugs/bug-I42-total-after-row-number.md) | A total loads after a row number, with `--null`, or with the sum 0 |
| [I43](bugs/bug-I43-ignored-underscore-name.md) | `--ignore-column _id` discards `id` |
| [I44](bugs/bug-I44-second-header-spelling.md) | A second header in another spelling or order loads as a row |
| [I45](bugs/bug-I45-shift-after-ignored-column.md) | Fields shift after an ignored column, or below a trailing delimiter |
| [I46](bugs/bug-I46-ordinary-files-refused.md) | Import refuses ordinary files of release 1 |
| [I47](bugs/bug-I47-flipped-bit-resembles-torn-append.md) | The emulator takes a flipped bit for a torn append |
| [I48](bugs/bug-I48-nohup-cluster-up.md) | SIGHUP ends `nohup fenceline cluster up` |
| [I49](bugs/bug-I49-parquet-float-upgrade.md) | A Parquet FLOAT loads as another number than in release 1 |
| [I50](bugs/bug-I50-row-with-colon-above-header.md) | A row above the header is skipped if its text ends with a colon |
| [I51](bugs/bug-I51-transfer-edge-cases.md) | Import loads a rounded integer, and export fails in rare cases |
| [I60](bugs/bug-I60-more-total-rows.md) | Import loaded the subtotals of a spreadsheet |
| [I61](bugs/bug-I61-rounded-identifiers.md) | Import loaded rounded integers, and discarded a time of day |
| [I62](bugs/bug-I62-concatenated-files.md) | Import lost or doubled the rows of concatenated or linked files |
| [I63](bugs/bug-I63-refused-ordinary-files.md) | The fixes of I60 to I62 refused ordinary files |
| [I90](bugs/bug-I90-subtotal-without-a-blank.md) | Import loaded all totals after a one-row subtotal without a blank |
| [I91](bugs/bug-I91-total-labels.md) | Import loaded totals with punctuation or a rounding difference |
| [I92](bugs/bug-I92-regressions-of-total-rules.md) | The fixes of I90 and I91 misjudged ordinary files |
| [I120](bugs/bug-I120-grand-total-after-missed-subtotal.md) | Import loaded a grand total after a missed subtotal |
| [I121](bugs/bug-I121-copy-text-with-other-delimiter.md) | Import stored the escapes of COPY's text format unless the delimiter was a tab |
| [I122](bugs/bug-I122-export-without-mark.md) | Import refused an exported file with a path |
| [J101](bugs/bug-J101-volatile-offset-evaluated-twice.md) | A volatile OFFSET or LIMIT was evaluated several times |
| [J102](bugs/bug-J102-queue-worker-starves.md) | Among equal workers of `LIMIT 1 FOR UPDATE`, some got no job |
| [J103](bugs/bug-J103-exclusion-blocks-unrelated-rows.md) | Beside a statement with many restarts, `SKIP LOCKED` skipped free rows |
| [J104](bugs/bug-J104-stale-latest-read-without-lease.md) | A `latest` read without `lease` took a truncated slot for the end of the log |
| [J105](bugs/bug-J105-purge-misses-loss-in-collection.md) | A purge leaves the blocks of a manifest whose loss only the collector has met |
| [J106](bugs/bug-J106-uncommitted-bounds-outside-budget.md) | The definitions of an open transaction were outside the memory budget |
| [J201](bugs/bug-J201-shared-commit-hides-copy.md) | Batches that share a commit let an import double restored rows |
| [J202](bugs/bug-J202-rename-hides-copied-rows.md) | A rename beside ADD PARTITION lets an import double a rebuilt table's rows |
| [J203](bugs/bug-J203-deleted-entry-leaves-counterpart.md) | The deletion of a partition's or a parent's entry leaves the other one |
| [J204](bugs/bug-J204-parallel-restore-attaches-key-early.md) | `pg_restore --jobs` attached a partition's key before it existed |
| [J205](bugs/bug-J205-domain-default-refuses-partition.md) | A dump did not restore if a partition's default replaced that of a domain |
| [J206](bugs/bug-J206-large-restore-checks-old-rows.md) | The documented restore of large tables failed on a `NOT VALID` check |
| [J207](bugs/bug-J207-entries-of-dropped-namesake.md) | After a dump, an import skips the files of a dropped table of the same name |
| [J208](bugs/bug-J208-key-column-usage-is-quadratic.md) | `key_column_usage` took quadratic time in the number of tables |
| [J209](bugs/bug-J209-restore-drops-partition-default.md) | A restore silently dropped a partition's own default |
| [J211](bugs/bug-J211-overlapping-imports-refused.md) | Overlapping imports into two tables refuse every later one |
| [J301](bugs/bug-J301-purge-misses-moved-rows.md) | A purge misses the staging table of rows that moved between partitions |
| [J302](bugs/bug-J302-early-purge-ends-orphan-search.md) | An early purge keeps a later one from erasing the objects of a damaged table |
| [J303](bugs/bug-J303-restore-takes-foreign-sequence.md) | A restored table takes a copy of its sequence that another user owns |
| [J304](bugs/bug-J304-restore-follows-namesake-sequence.md) | RESTORE advances a sequence past an unrelated one that has had its name |
| [J305](bugs/bug-J305-restored-tables-split-sequence.md) | Restored tables that shared a sequence return the same IDs |
| [J306](bugs/bug-J306-restore-misses-rewrite-of-release-3.md) | RESTORE PARTITION misses some rewrites by release 3 |
| [J307](bugs/bug-J307-damaged-unused-tree-blocks-purge.md) | A damaged unused manifest makes each purge of its table fail |
| [J401](bugs/bug-J401-subquery-overtakes-sequence-call.md) | A subquery read the previous row's currval |
| [J402](bugs/bug-J402-type-change-validates-dropped-constraints.md) | A type change validated keys and generated columns that its statement drops |
| [J403](bugs/bug-J403-second-setval-repeats-values.md) | A second setval after ALTER SEQUENCE repeated the values of other sessions |
| [J404](bugs/bug-J404-filter-reorders-function-rows.md) | A filter reordered the rows of a set-returning function |
| [J405](bugs/bug-J405-elements-copy-their-document.md) | jsonb_array_elements in FROM needed a copy of the document for each element |
| [J501](bugs/bug-J501-time-before-next-commit.md) | A time between a step back of the clock and the next commit was not refused |
| [J502](bugs/bug-J502-wrong-date-at-takeover.md) | A wrong `Date` during a takeover overruled a correct clock |
| [J503](bugs/bug-J503-late-upload-of-failed-statement.md) | A late upload of a failed statement kept an erased value |
| [J504](bugs/bug-J504-blocks-of-returned-manifest.md) | A backup lacked the blocks of a returned manifest |
| [J601](bugs/bug-J601-lock-timeout-skips-free-rows.md) | With a `lock_timeout`, `SKIP LOCKED` skipped free rows |
| [J602](bugs/bug-J602-exclusion-causes-deadlocks.md) | Queue workers got 40P01 beside a producer that updates their counter |
| [J603](bugs/bug-J603-nowait-prolongs-exclusion.md) | Beside a worker with `NOWAIT`, a statement restarted for ever and delayed all other writers |
| [J604](bugs/bug-J604-restore-drops-nextval-default.md) | A restore dropped a partition's `nextval` default without a warning |
| [J605](bugs/bug-J605-domains-outside-budget.md) | Domains were outside the memory budget and the version cache |
| [J606](bugs/bug-J606-transaction-keeps-versions-outside-budget.md) | An open transaction kept evicted table versions outside the budget |
| [J701](bugs/bug-J701-restore-ignores-setval-of-restored-rows.md) | RESTORE ignores the setval that followed the load of the restored rows |
| [J702](bugs/bug-J702-drop-and-restore-in-one-transaction.md) | DROP TABLE and RESTORE in one transaction repeat IDs |
| [J703](bugs/bug-J703-owned-successor-splits-sequence.md) | A column's new sequence splits a shared one at a restore |
| [J704](bugs/bug-J704-restore-spreads-wrong-default.md) | RESTORE takes the serial sequence of an unrelated table |
| [J705](bugs/bug-J705-restore-undoes-restart-after-setval.md) | RESTORE exhausts a sequence whose setval to the limit was corrected |
| [J706](bugs/bug-J706-cached-view-plan-keeps-name.md) | A cached plan misses the rename of a table in a view's constant |
| [J707](bugs/bug-J707-whole-row-in-aliased-join.md) | The whole row of a table in a join with an alias shows a dropped column |
| [J708](bugs/bug-J708-confirmation-copies-discarded-file.md) | The statement in import's error confirms a discarded file |
| [J709](bugs/bug-J709-purge-of-partition-with-namesake.md) | The purge of a dropped partition's name misses it if a table has also had that name |
| [J710](bugs/bug-J710-corrupt-read-deletes-live-blocks.md) | One corrupt read lets a purge delete the blocks of another table |
| [J711](bugs/bug-J711-corrupt-reads-leave-erased-value.md) | A purge leaves the blocks of a manifest that reads as corrupt only in its plan |
| [J712](bugs/bug-J712-rewrite-beside-row-change.md) | RESTORE PARTITION misses a rewrite by release 3 beside a TRUNCATE or a first INSERT |
| [J801](bugs/bug-J801-unused-subquery-refuses-sequence-call.md) | The check of J401 refuses statements that had the right answer |
| [J802](bugs/bug-J802-assigned-subquery-overtakes-sequence-call.md) | An assigned subquery or a WITH query read the previous currval |
| [J803](bugs/bug-J803-json-elements-lack-value-column.md) | The column of jsonb_array_elements in FROM was not named value |
| [J804](bugs/bug-J804-update-expands-unjoined-documents.md) | UPDATE ... FROM expanded documents that join no target row |
| [J805](bugs/bug-J805-using-cannot-read-cascaded-column.md) | USING could not read a generated column whose input its statement drops |
| [J901](bugs/bug-J901-for-share-prolongs-exclusion.md) | Beside a worker with `FOR SHARE`, a statement restarted for ever and delayed all other writers |
| [J902](bugs/bug-J902-restore-after-lost-counters-repeats-ids.md) | After the loss of the counters, RESTORE left a sequence below the restored rows |
| [J903](bugs/bug-J903-transactions-keep-versions.md) | Many open transactions kept evicted table versions outside the budget |
| [J904](bugs/bug-J904-domains-take-twice-their-size.md) | A domain took twice its counted size |
| [J951](bugs/bug-J951-corrupt-reads-of-former-version.md) | Two corrupt reads of a former manifest let a purge keep the value |
| [J952](bugs/bug-J952-candidates-start-together.md) | Candidates that started together exceeded the request limit |
| [K101](bugs/bug-K101-returned-object-not-backed-up.md) | An object that returned to the source never reached the backup |
| [K102](bugs/bug-K102-blocked-backup-never-ends.md) | A backup of a busy source with a damaged object never gave up |
| [K103](bugs/bug-K103-replica-of-damaged-backup.md) | A replica of a backup with a lost slot answered from before the gap |
| [K104](bugs/bug-K104-purge-counted-before-sweep.md) | A purge was counted before the sweep of a crashed primary's uploads |
| [K201](bugs/bug-K201-lastval-ignores-drop-and-revoke.md) | lastval ignored the removal of its sequence and of the privilege |
| [K202](bugs/bug-K202-order-of-in-comparisons.md) | IN compared a volatile operand in another order than PostgreSQL |
| [K203](bugs/bug-K203-with-ties-skips-unlocked-rows.md) | FOR UPDATE with WITH TIES did not lock the rows that OFFSET skips |
| [K204](bugs/bug-K204-window-loses-order-of-peers.md) | first_value over a window lost the order of a sorted input |
| [K301](bugs/bug-K301-deleted-staging-entries.md) | An import doubled the rows of a staging table whose entries were deleted |
| [K302](bugs/bug-K302-purge-of-partition-of-dropped-table.md) | The purge of a dropped table's partition succeeds and purges nothing |
| [K303](bugs/bug-K303-history-of-dropped-schema.md) | An unqualified name misses the history of a dropped schema |
| [K304](bugs/bug-K304-restore-refused-after-key-of-release-3.md) | RESTORE PARTITION is refused after release 3 has added a key |
| [K305](bugs/bug-K305-generated-key-name-repeats.md) | A generated key name repeats that of another constraint |
| [K306](bugs/bug-K306-default-blocks-restart.md) | An open CREATE TABLE ... LIKE blocks the restart of its source's sequence |
| [K307](bugs/bug-K307-restored-identity-keeps-narrow-sequence.md) | A restored identity column keeps a narrower sequence |
| [K308](bugs/bug-K308-restore-of-partition-table-names-no-parent.md) | RESTORE TABLE says that a partition did not exist |
| [K309](bugs/bug-K309-moved-rows-without-history.md) | Without a history, a running import missed rows that arrived from another table |
| [K310](bugs/bug-K310-restore-without-usage-repeats-ids.md) | A restore by an owner without USAGE leaves a sequence that repeats IDs |
| [K311](bugs/bug-K311-restored-sequence-beyond-limit.md) | A restored sequence shows a last_value beyond its limit |
| [K401](bugs/bug-K401-map-pages-outside-the-cache.md) | Table versions held map pages that no cache counted |
| [K501](bugs/bug-K501-json-functions-outside-budget.md) | JSON functions expanded a value outside the memory budget |
| [K502](bugs/bug-K502-error-message-outside-budget.md) | An error that quoted a large value took 40 times its size |
| [K503](bugs/bug-K503-upsert-of-former-key.md) | An upsert that changed a key refused a later row with the former key |
| [L01](bugs/bug-L01-unconfirmed-renewals.md) | A holder with slow writes kept the standby out |
| [L02](bugs/bug-L02-endless-log-read.md) | A read of the log never ended under steady commits |
| [L03](bugs/bug-L03-uploads-delay-lease.md) | Write load cost the primary its lease |
| [L04](bugs/bug-L04-long-deletion.md) | A deletion of over 60 s stopped collection |
| [L05](bugs/bug-L05-damaged-lease-or-checkpoint.md) | A damaged `lease` or `checkpoint` left no primary and no message |
| [L06](bugs/bug-L06-former-primary-sqlstate.md) | A former primary answered writes with 40001 or 0A000 |
| [L07](bugs/bug-L07-primary-follows-itself.md) | A restarted primary followed itself |
| [L08](bugs/bug-L08-credential-process.md) | A stalled `credential_process` ended all reloads |
| [L09](bugs/bug-L09-users-not-loaded.md) | A store outage stopped a replica that had not read the users |
| [L10](bugs/bug-L10-large-slot.md) | A slot that took two lease periods to download was unreadable |
| [L11](bugs/bug-L11-switchover.md) | A draining standby took the lease, and a switchover failed between lease periods |
| [L12](bugs/bug-L12-catalog-query-starves-writes.md) | A catalog query on a cold primary made writes fail |
| [L13](bugs/bug-L13-join-waits-twice.md) | A join waited twice in a store outage |
| [L20](bugs/bug-L20-drain-with-full-disk.md) | A full cache disk blocked a drain |
| [L21](bugs/bug-L21-drain-with-unloadable-piece.md) | A piece that no next owner could load blocked a drain |
| [L22](bugs/bug-L22-pieces-without-fill.md) | A replica restarted with `--warm-cache=false` never evicted its pieces |
| [L23](bugs/bug-L23-renamed-option-variable.md) | `FENCELINE_INDEX_SUMMARY_INTERVAL` was ignored |
| [L24](bugs/bug-L24-drain-refused-after-join.md) | A drain was refused just after a replica joined |
| [L30](bugs/bug-L30-execute-on-former-primary.md) | A former primary answered EXECUTE of a write with 40001 |
| [L31](bugs/bug-L31-catalog-query-starves.md) | A catalog query starved behind lookups |
| [L32](bugs/bug-L32-drain-with-nearly-full-disk.md) | A nearly full cache disk still blocked a drain |
| [L33](bugs/bug-L33-drain-ends-early.md) | A drain ended early after a full disk had recovered |
| [L53](bugs/bug-L53-slow-uploads-in-queue.md) | The upload queue made commits time out on a store with slow writes |
| [L57](bugs/bug-L57-idle-damaged-checkpoint.md) | No candidate took over while `checkpoint` was damaged |
| [L58](bugs/bug-L58-release-1-primary-not-forgotten.md) | A cleanly stopped primary of release 1 is never forgotten |
| [L59](bugs/bug-L59-latest-with-slow-reads.md) | `latest` timed out on a replica with slow store reads under steady commits |
| [L60](bugs/bug-L60-cluster-up-lease-in-file.md) | `cluster up` ignored a long lease period in a configuration file |
| [L70](bugs/bug-L70-uploads-exhaust-file-descriptors.md) | Slow uploads used every file descriptor |
| [L71](bugs/bug-L71-denied-block-is-not-logged.md) | Nothing reported why a drain waited for a block that the store denies |
| [L80](bugs/bug-L80-drain-waits-for-absent-replica.md) | A drain waited for the grace period of another replica |
| [L81](bugs/bug-L81-full-disk-under-updates.md) | A full disk blocked a drain while a table was updated |
| [L82](bugs/bug-L82-concurrent-drains.md) | Refused drains took effect, and stopped the planning |
| [L85](bugs/bug-L85-takeover-timeout-after-release-1.md) | After a primary of release 1, a damaged `checkpoint` made every takeover time out |
| [L88](bugs/bug-L88-drain-without-other-replica.md) | A drain stopped the planning after the last other replica died |
| [L89](bugs/bug-L89-drain-after-restart.md) | A drain used the state from before a replica's restart |
| [L90](bugs/bug-L90-start-during-snapshot-repair.md) | A server that started before the repair of a snapshot exited |
| [L91](bugs/bug-L91-stop-with-undecided-commits.md) | A stopping primary closed the connections of undecided commits without an error |
| [L92](bugs/bug-L92-damaged-first-fence.md) | A damaged first fence prevented every start, `verify` and `reincarnate` |
| [L93](bugs/bug-L93-live-objects-as-orphans.md) | `verify` listed live objects as orphans |
| [L94](bugs/bug-L94-missing-block-stops-migration.md) | One missing block stopped a table's migration, which repeated its work for ever |
| [L100](bugs/bug-L100-retry-of-undone-drain.md) | The retry of an undone drain succeeded without another replica |
| [L101](bugs/bug-L101-report-of-cancelled-drain.md) | The retry of an undone drain succeeded after a quick restart |
| [M01](bugs/bug-M01-aggregate-destructors-abort.md) | A GROUP BY beyond the memory budget aborted the server |
| [M02](bugs/bug-M02-oid-array-aborts.md) | A negative oid in a binary array aborted the server |
| [M03](bugs/bug-M03-unknown-array-aborts.md) | PREPARE with the type unknown[] aborted the server |
| [M04](bugs/bug-M04-aggregate-states-leak.md) | A GROUP BY that was not read to its end leaked its states |
| [M05](bugs/bug-M05-allocations-outside-budget.md) | Small requests took gigabytes outside the budget |
| [M06](bugs/bug-M06-refusals-lower-engine-limit.md) | Refused statements lowered the engine's memory limit |
| [M07](bugs/bug-M07-throwing-operator-new.md) | operator new threw inside DuckDB |
| [M08](bugs/bug-M08-canceled-aggregates-keep-budget.md) | Canceled ordered aggregates kept part of the budget |
| [M09](bugs/bug-M09-minimum-timestamp-array.md) | A timestamptz[] parameter at the minimum closed the connection |
| [M20](bugs/bug-M20-any-ignores-timeout.md) | A comparison with a long array ignored the timeout |
| [M21](bugs/bug-M21-sort-keys-ignore-timeout.md) | ORDER BY with 100,000 keys ignored the timeout |
| [M40](bugs/bug-M40-restarted-aggregates-leak-budget.md) | max(text) in a restarted or limited GROUP BY used up the budget |
| [M41](bugs/bug-M41-window-loses-frame-rows.md) | A window aggregate with a tracked state omitted rows of its frame |
| [M42](bugs/bug-M42-array-operators-ignore-timeout.md) | &&, @> and LIKE used a core long after the timeout |
| [M43](bugs/bug-M43-cost-of-counted-values.md) | max(text) was slow, and a 4 MB array was refused |
| [M44](bugs/bug-M44-long-row-lookups-fail-each-other.md) | Concurrent lookups of long rows failed each other instead of waiting |
| [M60](bugs/bug-M60-resident-size-exceeds-bound.md) | Large reports made a server exceed its documented memory |
| [M61](bugs/bug-M61-read-after-write-does-not-wait.md) | A query in a transaction that had written did not wait for memory |
| [M62](bugs/bug-M62-refused-reallocation-leaks-budget.md) | Concurrent reports leaked the memory budget |
| [M63](bugs/bug-M63-idle-cursor-keeps-result-reservation.md) | An idle cursor kept the reservation for a long row that it had sent |
| [M90](bugs/bug-M90-cursor-rows-outside-grant.md) | A cursor that had waited for memory failed with 53200 |
| [M91](bugs/bug-M91-merge-holds-all-rows.md) | MERGE held all its changed rows in memory |
| [M92](bugs/bug-M92-result-buffer-undercounts.md) | A scan of scattered or long rows failed with 53200 |
| [M93](bugs/bug-M93-update-from-holds-all-rows.md) | UPDATE ... FROM and DELETE ... USING hold all their rows in memory |
| [M94](bugs/bug-M94-index-builds-outside-budget.md) | Index builds exceeded the documented memory |
| [M100](bugs/bug-M100-primary-key-joins-in-another-order.md) | An UPDATE with joins by primary keys held its rows, depending on the order of FROM |
| [N02](bugs/bug-N02-part-of-a-table-with-a-log.md) | Import loaded deleted rows from a part of a table with a transaction log |
| [N03](bugs/bug-N03-hybrid-calendar.md) | Import shifted early dates of Spark and Hive |
| [N04](bugs/bug-N04-alter-table-only.md) | ALTER TABLE ONLY changed the partitions |
| [N05](bugs/bug-N05-truncated-file-replaces-partition.md) | A truncated file replaced a partition |
| [N06](bugs/bug-N06-refused-object-stops-collection.md) | One refused object stopped all garbage collection |
| [N07](bugs/bug-N07-recursive-reference-in-order-by.md) | A recursive query that names itself in ORDER BY closed the connection |
| [N08](bugs/bug-N08-exists-over-unbounded-recursion.md) | EXISTS over an unbounded recursion ran until the timeout |
| [N09](bugs/bug-N09-expired-token.md) | An expired token reloaded no credentials |
| [N10](bugs/bug-N10-transient-store-responses.md) | One 409 or 408 on an upload failed the transaction |
| [N11](bugs/bug-N11-changing-dns-answers.md) | Under 503s, changing DNS answers discarded the connections |
| [N12](bugs/bug-N12-idle-tls-connections.md) | An idle TLS connection took 101 KiB outside the budget |
| [N13](bugs/bug-N13-fill-omits-index-filters.md) | The fill omitted the filters of a divided index shard |
| [N14](bugs/bug-N14-lookups-fail-changes.md) | Lookups on a replica make changes on an idle primary fail |
| [N15](bugs/bug-N15-latest-reads-bypass-limit.md) | `latest` reads bypass the request limit |
| [N16](bugs/bug-N16-scan-quota-stays-zero.md) | A replica that loses the primary keeps a scan quota of zero |
| [N17](bugs/bug-N17-reconnect-storm.md) | A reconnect storm of TLS clients never ended |
| [N18](bugs/bug-N18-concurrent-index-blocks-writers.md) | `CREATE INDEX CONCURRENTLY` blocked writers |
| [N19](bugs/bug-N19-erasure.md) | deleted values stay in the bucket and in caches |
| [N20, N21, N22, N23](bugs/bug-N20-N23-driver-statements.md) | Drivers that could not connect, and errors without fields |
| [O01](bugs/bug-O01-benchmark-passes-without-replicas.md) | The benchmark passes after every replica has died |
| [O02](bugs/bug-O02-cluster-up-forgets-options.md) | A second `cluster up` forgot its options |
| [O03](bugs/bug-O03-copied-cluster-directory.md) | `cluster down` on a copy stopped the original |
| [O04](bugs/bug-O04-write-dsn-hangs.md) | The write DSN hung behind a frozen primary |
| [O05](bugs/bug-O05-verify-without-store.md) | `verify` waited for ever for an unreachable store |
| [O06](bugs/bug-O06-cluster-up-signals-and-races.md) | `cluster up` ignored signals, and raced `start-node` |
| [O07](bugs/bug-O07-invalid-configuration.md) | An invalid configuration started a server |
| [O08](bugs/bug-O08-permission-to-delete.md) | A candidate started without the permission to delete |
| [O09](bugs/bug-O09-metrics-omit-failures.md) | Metrics omitted denied requests and refused connections |
| [O10](bugs/bug-O10-benchmark-exit-status.md) | The benchmark passes without a job or a report |
| [O11](bugs/bug-O11-cluster-up-long-lease.md) | `cluster up` timed out before a long lease expired |
| [O12](bugs/bug-O12-cluster-processes.md) | `cluster up` left added replicas running, and `start-node` reported another cluster |
| [O90](bugs/bug-O90-cluster-relative-paths.md) | `cluster` saved relative paths of server options |
| [O91](bugs/bug-O91-foreground-up-survives-down.md) | A foreground `cluster up` survived `cluster down` |
| [O92](bugs/bug-O92-cluster-deletes-foreground-directory.md) | The fix of O91 deleted a directory named `foreground` |
| [O120](bugs/bug-O120-refill-setting-in-rolling-restart.md) | A rolling restart kept or lost `fenceline_set_refill(false)`, depending on its timing |
| [O121](bugs/bug-O121-refill-pause-after-cold-start.md) | A paused refill outlived a cold start that a takeover followed at once |
| [O122](bugs/bug-O122-refill-pause-and-replica-without-plan.md) | A replica without a plan ended a paused refill in a rolling restart |
| [P101](bugs/bug-P101-key-locks-outside-budget.md) | The key locks of one transaction had no limit, and were outside the budget |
| [P102](bugs/bug-P102-savepoint-rows-outside-budget.md) | The row versions that savepoints keep were outside the budget |
| [P104](bugs/bug-P104-constraint-mode-follows-name.md) | SET CONSTRAINTS applies to a name instead of its constraint |
| [P105](bugs/bug-P105-index-renamed-during-build.md) | CREATE INDEX CONCURRENTLY reports a renamed index as dropped |
| [P151](bugs/bug-P151-with-query-printed-as-expansion.md) | `pg_get_viewdef` printed invalid SQL for a nested `WITH` query with a column list and `_array_elements` in its name |
| [P152](bugs/bug-P152-printed-expansion-without-value.md) | A view of release 3 with a JSON expansion and without the word `value` could print with another meaning |
| [P154](bugs/bug-P154-restore-after-unknown-forward-setval.md) | An open RESTORE repeats values after a forward setval with an unknown outcome |
| [P155](bugs/bug-P155-another-index-takes-the-awaited-name.md) | CREATE INDEX CONCURRENTLY returns early if another index takes its name |
| [P156](bugs/bug-P156-import-loads-a-decompressed-copy.md) | Import loads a file of a Databricks job and its decompressed copy |
| [P157](bugs/bug-P157-backup-accepts-an-equally-long-diverged-log.md) | `backup` accepts a diverged source with an equally long log |
| [P201, P404](bugs/bug-P201-partition-replaced-in-one-transaction.md) | An import skipped the files of a partition that one transaction had replaced |
| [P202](bugs/bug-P202-parameter-status-during-copy.md) | A large COPY from Go's lib/pq lost its connection |
| [P203](bugs/bug-P203-error-after-bind-complete.md) | postgres.js keeps a statement whose result columns have changed |
| [P251](bugs/bug-P251-restore-during-purge.md) | A purge left the value if a receiver was restored meanwhile |
| [P252](bugs/bug-P252-files-exchanged-back.md) | A purge left the value if the files were exchanged back after `VACUUM FULL` |
| [P253](bugs/bug-P253-receiver-restored-by-release-3.md) | A purge missed a detached partition that release 3 had restored, once that history had expired |
| [P255](bugs/bug-P255-files-pass-empty-staging-table.md) | A purge left the value if the files passed through an empty staging table meanwhile |
| [P301](bugs/bug-P301-backup-of-diverged-copy.md) | A backup of a copy takes the original's objects for its own |
| [P302](bugs/bug-P302-partly-deleted-backup-target.md) | A backup accepts a target whose first listed object was just deleted |
| [P303](bugs/bug-P303-backup-lag-follows-wall-clock.md) | The backup's lag is wrong after a takeover by a candidate with another wall clock |
| [P304](bugs/bug-P304-receivers-of-release-3.md) | A purge misses a table that has received a partition under release 3 |
| [P305](bugs/bug-P305-printed-view-of-release-3.md) | The printed definition of a view of release 3 gave `value` another meaning |
| [P351](bugs/bug-P351-backup-accepts-a-shorter-diverged-backup.md) | `backup` accepts a shorter backup of a diverged source |
| [P401](bugs/bug-P401-received-files-move-during-purge.md) | A purge misses received files that move while it waits for their lock |
| [P402](bugs/bug-P402-lastval-before-write-of-another-sequence.md) | lastval before a nextval for several rows keeps its first value |
| [P403](bugs/bug-P403-write-in-correlated-subquery.md) | nextval in a correlated subquery is not ordered with the reads |
| [P405](bugs/bug-P405-guard-of-expansion-after-comma.md) | WHERE does not guard a JSON expansion after a comma in a correlated query |
| [P406](bugs/bug-P406-several-rows-at-sequence-limit.md) | Two rows at the limit make RESTORE exhaust a sequence |
| [P501](bugs/bug-P501-restore-changes-shared-sequence.md) | RESTORE after DROP TABLE aborted the primary if another table owned a copy of the sequence |
| [P502](bugs/bug-P502-successor-with-another-name.md) | RESTORE repeats concurrent values if the new sequence has another name |
| [P503](bugs/bug-P503-suggested-restore-lacks-quotes.md) | The suggested RESTORE lacks quotes and a schema, and a NOT NULL of a domain is not listed |
| [P601](bugs/bug-P601-ordinary-ids-in-the-margin.md) | RESTORE repeats IDs that lie near the limit of their sequence |
| [P603](bugs/bug-P603-index-takes-the-name-of-a-dropped-one.md) | CREATE INDEX CONCURRENTLY loses an index that takes the name of a dropped one |
| [P604](bugs/bug-P604-copy-of-a-full-sequence.md) | A restored copy of a full sequence repeats the IDs of a numeric column |
| [P605](bugs/bug-P605-lastval-below-a-limited-sort.md) | lastval runs before a sort with LIMIT |
| [P701](bugs/bug-P701-early-duplicate-acknowledges-commit.md) | A retry got 23505 for a commit that the lease did not record yet |
| [P702](bugs/bug-P702-closed-client-of-waiting-copy.md) | The closed client of a waiting COPY kept its locks for 6 s |
| [P703](bugs/bug-P703-wide-statements-fill-type-registry.md) | Multi-row statements filled the record of parameter types |
| [P704](bugs/bug-P704-savepoints-cause-uploads.md) | Once unreleased savepoints keep an eighth of the budget, each small change uploads a block |
| [P705](bugs/bug-P705-slots-of-diverged-copy.md) | The original's slots follow the last slot of a copy's backup |
| [P706](bugs/bug-P706-markers-of-renamed-files.md) | Commit markers refused a decompressed file, and missed a symbolic link |
| [P801](bugs/bug-P801-purge-follows-every-new-transfer.md) | A purge never ends while a job transfers partitions |
| [P802](bugs/bug-P802-dropped-column-marks-later-loads.md) | After `DROP COLUMN` on a staging table, its purge ends the history of every table that it loads |
| [P803](bugs/bug-P803-included-parent-keeps-received-files.md) | A purge that includes a former parent does not rewrite the files that this parent has received |
| [P804](bugs/bug-P804-update-of-all-rows-clears-sources.md) | Without a history, a purge misses a value that a receiver deletes after an `UPDATE` of all its rows |
| [P805](bugs/bug-P805-no-object-identifies-the-database.md) | Without `identity`, `checkpoint` and `lease`, `reincarnate` fails with a bare 404 |
| [P901](bugs/bug-P901-sort-by-unnest-after-nextval.md) | A volatile query that sorts by unnest is refused after a nextval |
| [P902](bugs/bug-P902-emptied-staging-table-of-release-3.md) | A purge ends the history of a table that has only shared a staging table |
| [P903](bugs/bug-P903-indirect-receivers-of-release-3.md) | A purge misses some receivers of release 3 once the transfer has expired |
| [P904](bugs/bug-P904-partition-dropped-under-temporary-name.md) | An import skipped the files of a partition that was dropped while its table had a temporary name |
| [P905](bugs/bug-P905-mode-passes-to-a-key-of-a-new-column.md) | A SET CONSTRAINTS mode passes to the key that replaces one of a dropped column |
| [Q01](bugs/bug-Q01-window-over-many-partitions.md) | A window aggregate over a million partitions is wrong |
| [Q02](bugs/bug-Q02-parameter-type-inference.md) | A parameter gets its type from the wrong use |
| [Q03](bugs/bug-Q03-default-literal-time-zone.md) | A timestamptz literal in a default follows the inserting session |
| [Q04](bugs/bug-Q04-parameter-type-modifier.md) | PREPARE applies the precision of a parameter type |
| [Q05](bugs/bug-Q05-rollup-of-nested-keys.md) | ROLLUP gives a subtotal the wrong key |
| [Q06](bugs/bug-Q06-session-zone-abbreviations.md) | CST in Asia/Shanghai is read as Chicago time |
| [Q07](bugs/bug-Q07-order-of-large-subquery.md) | json_agg over a large sorted subquery loses the order |
| [Q08](bugs/bug-Q08-upsert-checks.md) | An upsert gives a false 21000, and skips a NOT NULL check |
| [Q09](bugs/bug-Q09-join-before-lateral.md) | A join before LEFT JOIN LATERAL becomes a cross product |
| [Q10](bugs/bug-Q10-in-list-as-join.md) | An IN list of five constants fails in a shared WITH query, and escapes CASE |
| [Q11](bugs/bug-Q11-prepared-result-type.md) | CREATE INDEX breaks a prepared sum |
| [Q12](bugs/bug-Q12-alter-table-order.md) | The actions of one ALTER TABLE run in another order |
| [Q13](bugs/bug-Q13-date-in-repeated-midnight.md) | A date compared with an instant in a repeated midnight hour |
| [Q14](bugs/bug-Q14-exchange-zero-defaults.md) | An exchange swaps the defaults 0 and -0 |
| [Q15](bugs/bug-Q15-clock-functions.md) | uuidv7() does not ascend, and clock_timestamp() is constant in a batch |
| [Q16](bugs/bug-Q16-listed-differences.md) | Different answers were documented instead of fixed |
| [Q17](bugs/bug-Q17-filter-and-sort-keys.md) | FILTER does not guard sort keys |
| [Q18](bugs/bug-Q18-invalid-default.md) | An invalid default is accepted |
| [Q19](bugs/bug-Q19-settings-without-effect.md) | Four settings are accepted without their effect |
| [Q20](bugs/bug-Q20-false-errors.md) | AKST is unknown, and the array limit counts a batch |
| [Q21](bugs/bug-Q21-range-frame-key.md) | RANGE with an offset over a subquery gives XX000 |
| [Q22](bugs/bug-Q22-mode-of-constant.md) | mode() of a constant fails |
| [Q23](bugs/bug-Q23-volatile-join-conditions.md) | Volatile conditions are merged or repeated |
| [Q24](bugs/bug-Q24-computed-offset.md) | OFFSET with a subquery is refused |
| [Q25](bugs/bug-Q25-nested-lateral-joins.md) | A join of LATERAL items after a comma matches the wrong rows |
| [Q26](bugs/bug-Q26-internal-errors-of-subqueries.md) | Two forms of correlated subqueries fail with an internal error |
| [Q40](bugs/bug-Q40-lookup-limit-loses-rows.md) | A lookup with concurrent index scans loses rows |
| [Q42](bugs/bug-Q42-exists-with-set-returning-call.md) | EXISTS on the lookup path ignores a set-returning function |
| [Q43](bugs/bug-Q43-distinct-separators.md) | string_agg with DISTINCT ignores the separator on the lookup path |
| [Q44](bugs/bug-Q44-array-comparison-of-outer-column.md) | LIKE ANY or > ALL of an array fails if it reads an outer column |
| [Q45](bugs/bug-Q45-session-state-in-lambdas.md) | A report gets another session's cached result |
| [Q46](bugs/bug-Q46-outer-columns-in-joins-and-windows.md) | An outer column in an outer join or a window works only on the lookup path |
| [Q47](bugs/bug-Q47-shared-aggregate-order.md) | One aggregate's ORDER BY reorders the input of another |
| [Q48](bugs/bug-Q48-name-and-oid-casts.md) | Casts to name and oid, and the order of two errors |
| [Q51](bugs/bug-Q51-array-comparison-in-from.md) | LIKE ANY fails in LATERAL VALUES and in a function in FROM |
| [Q52](bugs/bug-Q52-continued-default-literal.md) | A default repeats the continuation of its literal |
| [Q53](bugs/bug-Q53-character-in-lists.md) | A character parameter in an IN list matches other rows |
| [Q54](bugs/bug-Q54-bare-offset-abbreviation.md) | AT TIME ZONE '+03' changes its sign under TimeZone '-03:00' |
| [Q55](bugs/bug-Q55-date-offset-and-distinct-on.md) | An offset after a date with slashes, two field orders, and DISTINCT ON |
| [Q60](bugs/bug-Q60-character-padding-in-aggregates.md) | min and max of a character parameter drop its padding |
| [Q61](bugs/bug-Q61-hyphen-after-date.md) | A time after a date and a hyphen is read as a UTC offset |
| [Q62](bugs/bug-Q62-array-comparison-in-update-from.md) | LIKE ANY of an outer column fails in the FROM of an UPDATE |
| [Q63](bugs/bug-Q63-range-frame-omits-peers.md) | A RANGE frame omits peers of a huge, infinite or NaN key |
| [Q64](bugs/bug-Q64-outer-condition-runs-first.md) | A condition on a subquery's column fails for rows that the subquery rejects |
| [Q65](bugs/bug-Q65-parameter-types-in-remaining-forms.md) | date($1) and other forms give an untyped parameter the wrong type |
| [Q66](bugs/bug-Q66-locking-clause-forms.md) | FOR UPDATE is refused before LIMIT, or beside a function or WITH query |
| [Q67](bugs/bug-Q67-character-padding-in-results.md) | UNION and nullif keep the padding of a character parameter |
| [Q68](bugs/bug-Q68-row-subquery-in-nested-join.md) | A row IN subquery in a nested join condition can fail with XX000 |
| [Q69](bugs/bug-Q69-day-of-year-read-as-month.md) | A day of the year is read as a month |
| [Q70](bugs/bug-Q70-greatest-of-negative-real-zero.md) | greatest of a real -0 is 0 |
| [Q71](bugs/bug-Q71-volatile-input-of-left-join.md) | A LEFT JOIN evaluates volatile calls too often or too rarely |
| [Q72](bugs/bug-Q72-untyped-in-item-with-outer-column.md) | An untyped IN item beside an outer column was truncated |
| [Q80](bugs/bug-Q80-time-zones-after-emfile.md) | A shortage of descriptors made time zones unknown until a restart |
| [Q90](bugs/bug-Q90-outer-column-as-grouping-set-key.md) | An outer column as a key of grouping sets gives other rows than in PostgreSQL |
| [Q91](bugs/bug-Q91-constant-grouping-set-key.md) | A constant key of grouping sets makes every equal constant NULL |
| [Q92](bugs/bug-Q92-named-argument-order.md) | Named arguments give a parameter its type in the order of their declaration |
| [Q94](bugs/bug-Q94-date-beyond-timestamp-range.md) | Comparing a very late date with a timestamp fails with 22008 |
| [Q95](bugs/bug-Q95-messages-of-unsupported-joins.md) | Unsupported joins fail with DuckDB's internal messages |
| [Q96](bugs/bug-Q96-guard-that-calls-a-function.md) | A guard that calls a function runs after the condition that it guards |
| [Q97](bugs/bug-Q97-outer-column-above-lateral-unnest.md) | A LATERAL subquery over unnest reads the wrong outer column |
| [Q98](bugs/bug-Q98-case-forms-in-grouping-sets.md) | Equivalent forms of CASE count as one key of grouping sets |
| [Q99](bugs/bug-Q99-condition-below-except.md) | A condition on the result of EXCEPT fails for a removed row |
| [Q100](bugs/bug-Q100-ordered-aggregate-buffers.md) | An ordered aggregate over a few thousand small groups fails with 53200 |
| [Q101](bugs/bug-Q101-function-condition-above-except.md) | A condition with a function call did not reach the inputs of EXCEPT |
| [Q102](bugs/bug-Q102-keys-of-grouping-sets.md) | Grouping sets merged two keys, and ignored a primary key |
| [Q103](bugs/bug-Q103-guard-on-with-query.md) | A leading guard ran too late on a WITH query with two readers |
| [Q104](bugs/bug-Q104-column-and-cast-in-grouping-sets.md) | Grouping sets confused a column with its cast |
| [Q105](bugs/bug-Q105-implicit-cast-of-ungrouped-column.md) | An implicit cast of an ungrouped column does not match a key |
| [Q106](bugs/bug-Q106-comparison-keys-in-grouping-sets.md) | BETWEEN and IN did not match some keys of grouping sets |
| [Q107](bugs/bug-Q107-whole-row-in-subtotal.md) | A whole row lost a field in a subtotal |
| [Q108](bugs/bug-Q108-equal-items-as-keys.md) | Two equal select items are refused as keys of grouping sets |
| [Q109](bugs/bug-Q109-input-of-join-using.md) | JOIN USING of two types reads another input than PostgreSQL |
| [Q110](bugs/bug-Q110-not-in-matches-key.md) | NOT IN matches the key IN of a grouping set |
| [Q120](bugs/bug-Q120-varchar-column-in-group-key.md) | A key with a varchar column did not match beside its cast |
| [Q121](bugs/bug-Q121-distant-date-in-list.md) | An IN list failed for a date beyond the range of timestamps |
| [Q122](bugs/bug-Q122-compound-key-in-condition.md) | A key with AND or OR failed inside another AND or OR |
| [Q123](bugs/bug-Q123-conjunction-key-inside-key.md) | A key with AND did not match if it contained another such key |
| [Q124](bugs/bug-Q124-false-errors-of-in-lists.md) | An IN list of one item does not match an equality key |
| [Q125](bugs/bug-Q125-negated-array-comparison-matches-key.md) | A negated array comparison matches another key of grouping sets |
| [Q140](bugs/bug-Q140-row-in-subquery-is-quadratic.md) | A row IN a subquery compared all pairs of rows |
| [Q141](bugs/bug-Q141-negative-zero-in-set-operations.md) | EXCEPT and INTERSECT mishandle a float -0 |
| [R01](bugs/bug-R01-missing-checkpoint.md) | Without `checkpoint`, a candidate deleted every table |
| [R02](bugs/bug-R02-corrupt-store-reply.md) | A flipped bit in a listing or a deletion result deleted a live object |
| [R03](bugs/bug-R03-long-row-unreadable.md) | An acknowledged row of 385 MB could never be read or deleted |
| [R04](bugs/bug-R04-gap-within-listing-delay.md) | `reincarnate` and `verify` accepted a gap within the listing delay |
| [R05](bugs/bug-R05-emptied-bucket.md) | A primary survived the emptying of its bucket |
| [R06](bugs/bug-R06-copy-follows-original.md) | A server on a copy followed the primary of the original |
| [R07](bugs/bug-R07-emulator-bit-flip.md) | The emulator discards confirmed writes after a flipped bit |
| [R08](bugs/bug-R08-closed-standard-streams.md) | An emulator with closed standard streams overwrites its data |
| [R09](bugs/bug-R09-deleted-lease.md) | Deleting `lease` gave two primaries |
| [R10](bugs/bug-R10-standby-clock-jump.md) | A jump of a standby's clock ended a valid lease |
| [R11](bugs/bug-R11-truncation-of-foreign-keys.md) | Truncation deleted foreign keys |
| [R12](bugs/bug-R12-gap-behind-foreign-key.md) | A foreign key hid a gap from `verify` |
| [R13](bugs/bug-R13-late-write-of-reincarnate.md) | A late write of an interrupted `reincarnate` prevented every start |
| [R14](bugs/bug-R14-missing-identity.md) | A candidate replaced a missing `identity` |
| [R15](bugs/bug-R15-reincarnate-fences-and-epochs.md) | `reincarnate` accepted a missing fence, and leaked uploads when repeated |
| [R16](bugs/bug-R16-dot-segments.md) | With a dot segment in the prefix, nothing was collected |
| [R17](bugs/bug-R17-false-damage.md) | `verify` reported damage on a healthy bucket |
| [R18](bugs/bug-R18-unknown-record-type.md) | An unknown record type aborted `serve` and `verify` |
| [R20](bugs/bug-R20-late-lease-renewal.md) | A late lease renewal stopped a standby |
| [R21](bugs/bug-R21-late-slot-after-restore.md) | A paused primary acknowledged a slot beyond the end of a restored log |
| [R22](bugs/bug-R22-late-renewal-read-twice.md) | A late lease renewal stopped its holder at the second read |
| [R40](bugs/bug-R40-rebuild-leaks-dropped-index.md) | An index rebuild orphaned a dropped index |
| [R41](bugs/bug-R41-undroppable-lost-table.md) | A table that `--accept-loss-at-lsn` gave up could never be dropped |
| [R42](bugs/bug-R42-order-of-live-copy.md) | A live copy in the documented order was refused |
| [R43](bugs/bug-R43-forgotten-standby.md) | An isolated zone forgot the standby, and served stale data without limit |
| [R44](bugs/bug-R44-restore-over-existing-keys.md) | A restore over the existing keys had no effect |
| [R51](bugs/bug-R51-snapshot-within-listing-delay.md) | Within the listing delay, `reincarnate` advised giving up every commit |
| [R52](bugs/bug-R52-missing-lease-hides-gap.md) | A missing `lease` hid a gap in the log |
| [R54](bugs/bug-R54-refreshed-copy.md) | A server on a refreshed copy followed the primary of the original |
| [R55](bugs/bug-R55-lost-snapshot.md) | `reincarnate` could not recover from a lost snapshot |
| [R56](bugs/bug-R56-stale-listing-hides-block.md) | `reincarnate` took the listing of a deleted block as the block |
| [R57](bugs/bug-R57-primary-without-lease.md) | Without `lease`, `reincarnate` neither detected nor fenced a primary |
| [R58](bugs/bug-R58-discarded-slot-during-read.md) | A `latest` read could include a slot that a restore had just discarded |
| [R60](bugs/bug-R60-accepted-loss-grows.md) | `--accept-loss-at-lsn` accepted more loss than the refusal named |
| [R61](bugs/bug-R61-live-copy-of-release-1.md) | A live copy of release 1 lacked old commits |
| [R62](bugs/bug-R62-restore-within-listing-delay.md) | A restore in place left the newest slots |
| [R63](bugs/bug-R63-damaged-objects-not-named.md) | A damaged slot was not named, and a damaged block was accepted |
| [R64](bugs/bug-R64-lost-snapshot-of-reincarnation.md) | The lost snapshot of a reincarnation had no recovery |
| [R70](bugs/bug-R70-overwritten-fence.md) | A replica and `verify` accepted an overwritten fence |
| [R71](bugs/bug-R71-idle-primary-ignores-deleted-checkpoint.md) | An idle primary ignored a `checkpoint` that was deleted or had moved back |
| [R72](bugs/bug-R72-slot-in-place-of-discarded-fence.md) | A former primary accepted a slot that it wrote in place of a discarded fence |
| [R73](bugs/bug-R73-lost-snapshot-is-not-replaced.md) | An idle primary did not replace a lost or damaged snapshot |
| [R80](bugs/bug-R80-retry-confirms-unrecorded-commit.md) | A retry confirmed a commit that `lease` did not record yet |
| [R81](bugs/bug-R81-kept-lock-after-rollback.md) | A lock that outlasted ROLLBACK TO did not order its holders |
| [R82](bugs/bug-R82-unknown-holder-with-alias.md) | Staleness was unbounded after a takeover through an alias of the bucket |
| [R83](bugs/bug-R83-rounded-identifier-without-plus-sign.md) | Import loaded rounded identifiers whose exponent had no plus sign |
| [R84](bugs/bug-R84-subtotal-of-first-row.md) | Import loaded all totals if the first group had one row |
| [R90](bugs/bug-R90-restarted-predecessor-is-forgotten.md) | Servers forgot a primary that had restarted, and their staleness had no bound |
| [R91](bugs/bug-R91-unknown-follower.md) | A candidate that joined a primary without the store stayed unknown |
| [R92](bugs/bug-R92-incomplete-copy-of-stopped-release-1.md) | An incomplete copy of a stopped database of release 1 was accepted |
| [R93](bugs/bug-R93-unknown-standby-with-alias.md) | Staleness was unbounded after a takeover by a standby with an alias of the bucket |
| [R94](bugs/bug-R94-probe-distance-after-snapshot.md) | A slow read of the log did not end after it had loaded a snapshot |
| [R95](bugs/bug-R95-ignored-newer-snapshot.md) | `reincarnate` gave up commits that a newer snapshot contained |
| [R96](bugs/bug-R96-unannounced-early-stop.md) | A standby that stopped during or just after its start was awaited in every store outage |
| [R97](bugs/bug-R97-alias-candidate-starts-in-outage.md) | Staleness is unbounded if a candidate with an alias starts after the primary has lost the store |
| [R100](bugs/bug-R100-damaged-table-excludes-later-snapshots.md) | One damaged table made `reincarnate` ignore every later snapshot |
| [R101](bugs/bug-R101-replica-starts-during-standby-stop.md) | A replica that started during a standby's stop awaited it in store outages |
| [R102](bugs/bug-R102-snapshot-lacks-intact-table.md) | `reincarnate` chose a damaged snapshot that lacked an intact table |
| [R103](bugs/bug-R103-damage-compared-by-table.md) | `reincarnate` could choose a snapshot with more lost blocks |
| [R120](bugs/bug-R120-dropped-table-excludes-snapshot.md) | A `DROP TABLE` and an old lost block excluded every later snapshot |
| [R121](bugs/bug-R121-log-without-users-excludes-snapshot.md) | `reincarnate` preferred a state without users to a damaged snapshot |
| [R122](bugs/bug-R122-two-gaps.md) | With two gaps, `reincarnate` chose the worse snapshot |
| [R123](bugs/bug-R123-excluded-snapshot-not-reported.md) | `reincarnate` offered only one of several states |
| [R124](bugs/bug-R124-no-advice-without-checkpoint-and-lease.md) | A standby without `checkpoint` and `lease` named no remedy |
| [R125](bugs/bug-R125-release-1-copy-without-last-slot.md) | A copy of a stopped release 1 database lost its last commit silently |
| [R126](bugs/bug-R126-damaged-later-snapshot-not-named.md) | A damaged snapshot after a gap was not named |
| [R127](bugs/bug-R127-lost-checkpoint-and-first-snapshot.md) | No recovery without `checkpoint` and the snapshot of a reincarnation |
| [R128](bugs/bug-R128-outdated-acceptance-selects-an-alternative.md) | An outdated `--accept-loss-at-lsn` selects an earlier state |
| [R129](bugs/bug-R129-complete-release-1-database-is-refused.md) | A complete release 1 database is refused after a failed commit |
| [R130](bugs/bug-R130-replica-paused-during-standby-stop.md) | A replica that is paused during a standby's stop awaits it in store outages |
| [S03](bugs/bug-S03-index-lookups-during-upgrade.md) | During an upgrade, each index lookup scanned its table |
| [S04](bugs/bug-S04-migration-blocks-writers.md) | A repeated migration step blocked writers |
| [S05](bugs/bug-S05-migration-loop.md) | The migration repeated one step for ever |
| [T01](bugs/bug-T01-early-lock-release.md) | A lock on an unchanged table was released before the commit was visible |
| [T02](bugs/bug-T02-lock-holder-after-takeover.md) | A transaction that was open across a takeover read its old table versions |
| [T03](bugs/bug-T03-lock-holder-after-late-commit.md) | A lock holder missed a commit that appeared after 08007 |
| [T04](bugs/bug-T04-shadowed-write-target.md) | A table that shadowed the target of a waiting write crashed the primary |
| [T05](bugs/bug-T05-ddl-in-repeatable-read.md) | DDL in REPEATABLE READ used the old catalog |
| [T06](bugs/bug-T06-commit-of-closed-connection.md) | A pipelined COMMIT appeared after the documented check found it absent |
| [T07](bugs/bug-T07-refusal-after-commit.md) | 57P01 or 40001 was reported for a job that had committed |
| [T08](bugs/bug-T08-latest-after-snapshot.md) | `latest` was ignored once REPEATABLE READ had a snapshot |
| [T09](bugs/bug-T09-failed-definition-seen.md) | The next writer saw a structure change that later failed |
| [T10](bugs/bug-T10-outdated-description.md) | Describe of a prepared statement gave the old columns |
| [T11](bugs/bug-T11-modes-in-savepoint.md) | Transaction modes could change within a savepoint |
| [T12](bugs/bug-T12-commit-lsn-without-change.md) | `fenceline_commit_lsn()` was 0 after an idempotent retry |
| [T13](bugs/bug-T13-empty-query-without-commit.md) | An empty Query reported idle without a commit |
| [T20](bugs/bug-T20-unsafe-retry-advice.md) | The documented retries could apply a change twice |
| [T21](bugs/bug-T21-explain-analyze-lock.md) | EXPLAIN ANALYZE of FOR UPDATE took no lock |
| [T22](bugs/bug-T22-declare-in-implicit-block.md) | DECLARE failed in a message of several statements |
| [T23](bugs/bug-T23-login-during-change.md) | A login could complete after NOLOGIN or a new password |
| [T24](bugs/bug-T24-commit-position-without-autocommit.md) | The query after a commit was refused without autocommit |
| [T25](bugs/bug-T25-position-after-duplicate-key.md) | The documented retry left no commit position |
| [T60](bugs/bug-T60-discard-all-in-implicit-block.md) | DISCARD ALL ran in a message of several statements |
| [T61](bugs/bug-T61-commit-position-spellings.md) | Other spellings of the query for the commit position were refused |
| [T62](bugs/bug-T62-parameter-type-after-ddl.md) | A write that waited for DDL kept the parameter type of the old definition |
| [T63](bugs/bug-T63-begin-read-write-after-commit.md) | The query after a commit got 25006 if the driver sent BEGIN READ WRITE |
| [T64](bugs/bug-T64-execute-explicit-cast.md) | EXECUTE applied explicit casts to its arguments |
| [T65](bugs/bug-T65-held-cursor-error-after-commit.md) | COMMIT did not report the error of a cursor WITH HOLD |
| [T66](bugs/bug-T66-execute-oid-alias-arguments.md) | EXECUTE refused implicit casts to regclass and regtype |
| [T90](bugs/bug-T90-commit-overtakes-previous-lock-holder.md) | A commit or a system view missed the previous holder of a lock |
| [T91](bugs/bug-T91-conditional-ddl-retry-precedes-lease.md) | A retry with IF NOT EXISTS confirmed a commit that `lease` did not record yet |
| [T92](bugs/bug-T92-binary-copy-after-type-change.md) | A binary COPY behind a migration decoded its values as another type |
| [T93](bugs/bug-T93-named-statement-keeps-outdated-type.md) | A statement prepared during a migration stored a truncated value |
| [T94](bugs/bug-T94-savepoint-before-commit-lsn-in-shutdown.md) | A stopping server refused JDBC's savepoint before the query after a commit |
| [T95](bugs/bug-T95-other-write-ends-type-check.md) | Another write of the transaction ended the check of inferred parameter types |
| [T96](bugs/bug-T96-outdated-statement-fails-permanently.md) | After a migration, a named statement of some drivers failed permanently |
| [T97](bugs/bug-T97-binary-copy-compares-another-table.md) | A binary COPY compared its types with a table of another schema |
| [T98](bugs/bug-T98-failed-bind-drops-lock-order.md) | A commit overtook the previous lock holder after an invalid Bind |
| [T100](bugs/bug-T100-outdated-returning-fails-permanently.md) | After a migration, a named INSERT ... RETURNING * failed permanently |
| [T101](bugs/bug-T101-type-check-ends-early.md) | A staging table, search_path or ROLLBACK TO ends the check of parameter types |
| [T102](bugs/bug-T102-jdbc-retry-declares-old-type.md) | After a migration, drivers stored values converted to the old type |
| [T103](bugs/bug-T103-binary-copy-after-another-query.md) | Another query ends the check of a binary COPY's types |
| [T104](bugs/bug-T104-own-ddl-hides-type-change.md) | A transaction's own TRUNCATE hid a concurrent change of a column |
| [T120](bugs/bug-T120-later-query-hides-type-change.md) | A later query of the table hid a type change from a binary COPY |
| [T121](bugs/bug-T121-own-column-change-hides-concurrent-one.md) | A transaction's own change of a column hid a concurrent change of another |
| [T130](bugs/bug-T130-second-parse-changes-types.md) | asyncpg without a statement cache stored and read wrong values during a migration |
| [T131](bugs/bug-T131-changed-result-is-not-retryable.md) | A newly parsed query fails with 0A000 after a concurrent ADD COLUMN |
| [T140](bugs/bug-T140-retry-acknowledges-unconfirmed-write.md) | A retry acknowledged a commit whose slot write had no outcome yet |
| [U01](bugs/bug-U01-recreated-user-session.md) | A dropped user's unused session became the next user of that name |
| [U02](bugs/bug-U02-superuser-during-wait.md) | A waiting statement or a bound portal kept a revoked SUPERUSER |
| [U03](bugs/bug-U03-password-of-recreated-user.md) | A dropped user's waiting ALTER USER set the recreated user's password |
| [U04](bugs/bug-U04-revoke-misses-renamed-table.md) | REVOKE ON ALL TABLES missed a table that was renamed during its wait |
| [U05](bugs/bug-U05-password-change-blocks-administration.md) | An open password change blocked all administration |
| [U06](bugs/bug-U06-startup-parameter-encoding.md) | A start-up parameter could store invalid UTF-8 |
| [U07](bugs/bug-U07-sockets-without-login.md) | Sockets that never logged in used up `--max-connections` |
| [U60](bugs/bug-U60-older-users-replace-newer.md) | A slow load of older users made logins depend on the store |
| [U61](bugs/bug-U61-former-superuser-administers-pool.md) | A former superuser could drain replicas and stop the refill |
| [U90](bugs/bug-U90-write-after-removal-of-its-user.md) | A waiting write ran after its user was dropped |
| [V01](bugs/bug-V01-rows-above-an-empty-line.md) | Import skipped rows above an empty line as titles |
| [V02](bugs/bug-V02-in-list-converts-operand.md) | An IN list with a float column compared exact numbers as floats |
| [V03](bugs/bug-V03-refused-subtotals.md) | Subtotals by prefixes or by age were refused |
| [V04](bugs/bug-V04-header-line-parses-titles.md) | --header-line parsed the lines that it skips |
| [V05](bugs/bug-V05-recursion-through-named-query.md) | EXISTS does not end a recursion that it reads through a query with two references |
| [V06](bugs/bug-V06-key-folds-to-constant.md) | A grouping set key that folds to a constant gave a false NULL |
| [V07](bugs/bug-V07-zero-test-of-correlation.md) | corr and regr_r2 tested the product of two sums for zero |
| [V51](bugs/bug-V51-stalled-snapshot-keeps-lease.md) | A successor with stalled snapshot writes kept the lease for minutes |
| [V52](bugs/bug-V52-truncation-blocks-commits.md) | A stalled truncation blocked commits after a short expiry of the lease |
| [V53](bugs/bug-V53-kms-throttling-keeps-read-rate.md) | Throttling by KMS no longer lowered the read rate |
| [V54](bugs/bug-V54-first-primary-refuses-takeover.md) | A database's first primary did not replace a successor with another endpoint |
| [V81](bugs/bug-V81-sliced-blocks-get-no-bounds.md) | A background build gave sliced blocks no bounds |
| [V82](bugs/bug-V82-lock-waits-stall-other-builds.md) | Lock waits stalled the builds of other tables |
| [V83](bugs/bug-V83-drop-column-keeps-index-objects.md) | `DROP COLUMN` kept the objects of the indexes that it dropped |
| [V84](bugs/bug-V84-build-hides-refused-uploads.md) | `CREATE INDEX CONCURRENTLY` never reported refused uploads |
| [V101](bugs/bug-V101-proxy-confirms-upload.md) | A proxy's own page with status 200 confirmed an upload |
| [V102](bugs/bug-V102-empty-entity-tag.md) | A read without an ETag made the next compare-and-swap unconditional |
| [V103](bugs/bug-V103-refused-tunnel.md) | A proxy's refusal was reported as a failed connection |
| [V104](bugs/bug-V104-trailing-dot-in-no-proxy.md) | `no_proxy` did not match a name with a trailing dot |
| [V105](bugs/bug-V105-window-call-in-a-list.md) | A window's keys changed the type of an IN list |
| [V111](bugs/bug-V111-clone-shares-a-sequence-counter.md) | a clone shares the counter of a fully reserved sequence |
| [V112](bugs/bug-V112-copied-sequence-misses-a-restart.md) | a copied sequence misses a later RESTART |
| [V131](bugs/bug-V131-merge-outlasts-vacuum.md) | a table's first index merge brought erased keys back |
| [V132](bugs/bug-V132-purge-leaves-merged-entries.md) | the purge of a detached partition left its keys in the former parent |
| [V141](bugs/bug-V141-partition-table-names.md) | A clone took the name of another table's partition |
| [V142](bugs/bug-V142-order-of-sequence-calls.md) | Sequence functions ran for other rows than in PostgreSQL |
| [V143](bugs/bug-V143-rolled-back-direction.md) | A rolled-back ALTER SEQUENCE made values repeat |
| [V144](bugs/bug-V144-restored-defaults.md) | RESTORE gave defaults the wrong sequence or position |
| [V145](bugs/bug-V145-restore-after-not-null.md) | RESTORE PARTITION was refused after SET NOT NULL |
| [V146](bugs/bug-V146-lock-of-a-partition.md) | LOCK TABLE and LIKE did not find a partition |
| [V147](bugs/bug-V147-advisory-lock-and-late-commit.md) | An advisory lock did not prevent a lost update after an unknown outcome |
| [V148](bugs/bug-V148-restart-with-subquery.md) | A change with a subquery found no row after a wait |
| [V149](bugs/bug-V149-purge-after-rewriting-attach.md) | A purge left the rows of a table that ATTACH had rewritten |
| [V171](bugs/bug-V171-fill-crashes-after-plan-change.md) | a replica crashed when a plan took a partition's blocks from it |
| [V190](bugs/bug-V190-partition-hides-planned-table.md) | a cached plan ignored a new partition that hides its table |
| [V191](bugs/bug-V191-empty-unwind-entries.md) | an exception through some functions aborted the server |
| [V201](bugs/bug-V201-replaced-inner-view.md) | AS OF showed a replaced query through another view |
| [V202](bugs/bug-V202-second-referential-action.md) | A second foreign key acted on rows that the first had cascaded |
| [V203](bugs/bug-V203-types-in-restored-expressions.md) | Restored expressions kept the former names of types |
| [V204](bugs/bug-V204-domains-of-outputs.md) | Views and CREATE TABLE AS dropped the domains of columns |
| [V205](bugs/bug-V205-schema-of-column-reference.md) | A column reference ignored its schema, and DELETE removed every row |
| [V206](bugs/bug-V206-types-of-past-views.md) | A past view cast to today's type of the same name |
| [V207](bugs/bug-V207-sequence-in-domain-default.md) | The default of a domain did not follow its sequence |
| [V208](bugs/bug-V208-own-default-equal-to-domain.md) | A type change dropped a default that equalled the domain's |
| [V221](bugs/bug-V221-table-replaced-during-import.md) | An import recorded its files for a table that had been replaced |
| [V222](bugs/bug-V222-import-into-restored-table.md) | An import loaded its files again into a restored table |
| [V241](bugs/bug-V241-listen-backlog.md) | A burst of more than 128 connections waited for a second |
| [V251](bugs/bug-V251-erased-key-in-residency-plan.md) | An erased key stayed in `residency-plan` |
| [V252](bugs/bug-V252-dependents-of-a-lost-table.md) | The dependents of a table that `reincarnate` dropped were unusable |
| [V253](bugs/bug-V253-purge-counted-before-deletion.md) | `fenceline_erased_purges` rose while the bucket still had the value |
| [V281](bugs/bug-V281-revoke-from-owner.md) | REVOKE from an owner had no effect, and a former owner kept its grants |
| [V282](bugs/bug-V282-references-privilege.md) | A GRANT that named REFERENCES, TRIGGER or MAINTAIN failed |
| [V283](bugs/bug-V283-guard-in-check.md) | A CHECK with a guard refused valid rows |
| [V284](bugs/bug-V284-lock-keeps-other-definitions.md) | LOCK TABLE kept the old definitions of tables that it did not name |
| [V285](bugs/bug-V285-unchecked-domain-values.md) | RESTORE PARTITION and partition bounds skipped the constraints of a domain |
| [V286](bugs/bug-V286-type-change-checks.md) | ALTER COLUMN TYPE left a CHECK violated, or failed for a generated column |
| [V287](bugs/bug-V287-foreign-key-chunks.md) | A foreign key check read the referenced table again for each chunk of keys |
| [W01](bugs/bug-W01-slow-copy-input.md) | A slowly fed COPY ignored its timeout and cancel requests |
| [W02](bugs/bug-W02-unread-pipeline.md) | A pipeline whose client stopped reading kept its locks |
| [W03](bugs/bug-W03-lock-timeout-sites.md) | `lock_timeout` was ignored by several waits |
| [W04](bugs/bug-W04-cpu-after-timeout.md) | LIKE and chains of GROUP BY kept a core busy after the timeout |
| [W05](bugs/bug-W05-window-threads-spin.md) | An error in a parallel window left threads spinning |
| [W06](bugs/bug-W06-io-thread-stalls.md) | Interleaved list partitions, or one message of many lookups, stalled an I/O thread |
| [W07](bugs/bug-W07-uninterrupted-waits.md) | The wait for `min_lsn` ignored cancellation, and CREATE INDEX its timeout |
| [W08](bugs/bug-W08-cancel-requests.md) | A cancel request failed over TLS, or hit the next statement |
| [W09](bugs/bug-W09-idle-timeout-sqlstate.md) | The idle timeout closed the connection without 25P03 |
| [W20](bugs/bug-W20-idle-timeout-ends-reader.md) | The idle timeout ended a reader between two fetches |
| [W21](bugs/bug-W21-lock-timeout-behind-commit.md) | `lock_timeout` missed two waits for the previous commit |
| [W22](bugs/bug-W22-lock-timeout-ends-group-commit.md) | `lock_timeout` made concurrent inserts fail |
| [W23](bugs/bug-W23-commit-waits-for-rolled-back-table.md) | A commit waited for a table whose change it had rolled back |
| [W60](bugs/bug-W60-wait-for-rolled-back-table.md) | After ROLLBACK TO, statements still waited for the rolled-back table |
| [W90](bugs/bug-W90-write-without-effect-waits-for-ddl.md) | DDL made writes without effect on other tables fail with 55P03 |
| [W91](bugs/bug-W91-stop-closes-commit-behind-lock.md) | A stopping primary closed the connection of a commit that had waited for a lock |
| [X01](bugs/bug-X01-fill-before-member-list.md) | A replica filled from the store before it knew its peers |
| [X02](bugs/bug-X02-quadratic-split-under-sanitizer.md) | A statement took over 300 s under ThreadSanitizer |
| [X03](bugs/bug-X03-unchecked-exit-status.md) | A crashed server could pass a test |
| [X04](bugs/bug-X04-tolerant-checks.md) | Checks that tolerated too much |
| [X90](bugs/bug-X90-checks-weakened-by-fixes.md) | Fixes weakened five checks |
| [X120](bugs/bug-X120-hedged-reads-in-a-request-count.md) | A test of the index counted hedged requests |
| [X121](bugs/bug-X121-resident-directory-not-awaited.md) | A test listed the resident data of a replica that had none yet |
| [Y101](bugs/bug-Y101-index-build-needs-all-partitions.md) | `CREATE INDEX CONCURRENTLY` never ended beside loaders in two partitions |
| [Y102](bugs/bug-Y102-nowait-restarts-without-end.md) | `LIMIT 1 FOR UPDATE NOWAIT` restarted without end beside a faster consumer |
| [Y103](bugs/bug-Y103-partition-locks-restart-without-end.md) | A statement that locks partitions restarted without end beside another worker |
| [Y104](bugs/bug-Y104-definitions-discard-reserved-range.md) | Two definitions of a sequence discard each other's reserved range |
| [Y105](bugs/bug-Y105-nextval-gets-error-of-other-definition.md) | nextval gets the error of a reservation under another definition |
| [Y106](bugs/bug-Y106-skip-passes-deletion-in-loaded-partition.md) | `DO NOTHING` did not await a small deletion in a partition that its transaction had loaded |
| [Y107](bugs/bug-Y107-former-primary-keeps-wrong-clock.md) | A former primary with a wrong clock was not overruled in its next term |
| [Y201](bugs/bug-Y201-entries-of-dropped-partition.md) | An import skipped the files of a dropped partition table of the same name |
| [Y202](bugs/bug-Y202-missing-timestamp-as-infinity.md) | An import stored a missing pandas timestamp as -infinity |
| [Y203](bugs/bug-Y203-restore-of-roles.md) | Dumped roles lost SUPERUSER, and an MD5 verifier became the password |
| [Y204](bugs/bug-Y204-domain-metadata.md) | Errors and information_schema omitted the constraints of domains |
| [Y301](bugs/bug-Y301-merge-outlasts-erasure.md) | An index merge commits erased keys after the purge |
| [Y302](bugs/bug-Y302-lost-shard-not-rebuilt.md) | A merged index segment that has lost a shard is never built again |
| [Y303](bugs/bug-Y303-deleted-value-in-received-files.md) | An erased key stays in the bounds of a detached partition |
| [Y304](bugs/bug-Y304-repeated-reincarnation-refuses-its-option.md) | After a failure, the same `reincarnate --accept-loss-at-lsn` command was refused |
| [Y305](bugs/bug-Y305-backup-of-copy-connects-to-original.md) | A backup of a copy connected to the primary of the original |
| [Y306](bugs/bug-Y306-damaged-transfers-fail-log-audit.md) | Damaged transfers made `verify` and `reincarnate` call an intact log incomplete |
| [Y307](bugs/bug-Y307-purge-skips-unused-tree.md) | A purge skips the block of a clone that existed within one transaction |
| [Y308](bugs/bug-Y308-purge-forgets-expired-transfer.md) | A purge misses a staging table once the exchange is older than the history |
| [Y309](bugs/bug-Y309-promotion-overwrites-following-backup.md) | The promotion of a backup overwrote the checkpoint of the backup that followed it |
| [Y310](bugs/bug-Y310-as-of-after-backup-position.md) | On a replica of a backup, AS OF a later time omitted commits |
| [Y311](bugs/bug-Y311-history-hides-table-change.md) | The history hid a change of a table behind an added or dropped partition |
| [Y312](bugs/bug-Y312-restore-omits-volatile-default.md) | RESTORE PARTITION gave NULL to a later column with a volatile or long default |
| [Y401](bugs/bug-Y401-restore-repeats-concurrent-values.md) | A sequence repeats the values that other sessions take during a RESTORE |
| [Y402](bugs/bug-Y402-join-condition-loses-document-guard.md) | A JSON expansion with a join condition ignores the guard in WHERE |
| [Y403](bugs/bug-Y403-subquery-in-outer-join-condition.md) | A LEFT JOIN fails with 0A000 for a subquery in its condition |
| [Y404](bugs/bug-Y404-currval-precedes-earlier-call.md) | currval in a WITH query or a set-returning call precedes an earlier nextval |
| [Y405](bugs/bug-Y405-aliased-join-loses-primary-keys.md) | A join with an alias loses the primary keys of its tables |
| [Y406](bugs/bug-Y406-null-array-in-correlated-comparison.md) | `array = ALL (correlated subquery)` took a NULL array for another value |
| [Y501](bugs/bug-Y501-constant-term-loses-hash-join.md) | A constant term makes a LEFT JOIN with a subquery quadratic |
| [Y502](bugs/bug-Y502-inlined-subquery-after-variable-write.md) | An inlined subquery reads the nextval of a later row |
| [Y503](bugs/bug-Y503-variable-write-overtakes-lastval.md) | nextval of a column overtakes the lastval of earlier rows |
| [Y504](bugs/bug-Y504-history-names-drop-table.md) | The history showed `DROP TABLE` for a table that had lost only a partition |
| [Y505](bugs/bug-Y505-document-guard-in-subquery-and-lock.md) | WHERE does not guard a JSON expansion in a correlated or locking query |
| [Y601](bugs/bug-Y601-reverted-type-change.md) | After a reverted type change, a named statement misread a described type |
| [Y602](bugs/bug-Y602-cached-copy-types-of-partition.md) | A cached COPY description was missed after ATTACH or DETACH |
| [Y603](bugs/bug-Y603-import-deadlock-in-pool.md) | An import deadlocked with itself behind a small pool |
| [Y604](bugs/bug-Y604-bounds-of-restored-check.md) | A restored partition's CHECK kept outdated bounds |
| [Y701](bugs/bug-Y701-purge-misses-restored-receiver.md) | A purge misses a receiver that was emptied and then restored |
| [Y702](bugs/bug-Y702-receiver-without-history.md) | Without a history, a deleted value stays in a detached partition |
| [Y703](bugs/bug-Y703-purge-reports-dropped-receiver.md) | A purge failed with 42P01 for a staging table that a job dropped meanwhile |
| [Y704](bugs/bug-Y704-purge-counted-before-orphans.md) | A purge is counted before the orphans of a running search are deleted |
| [Y705](bugs/bug-Y705-fast-candidate-overrules-store.md) | A restarted candidate with a fast clock overruled the store |
| [Y706](bugs/bug-Y706-purge-fails-for-absent-partition.md) | Every purge failed with 40001 after a receiver had dropped an emptied partition |
| [Y707](bugs/bug-Y707-purges-refuse-each-other.md) | Two purges refuse each other |
| [Y801](bugs/bug-Y801-sentinel-row-exhausts-sequence.md) | A row at the limit makes RESTORE exhaust a sequence |
| [Y802](bugs/bug-Y802-reservation-cycles-in-advance.md) | A sequence that was changed to NO CYCLE returns to low values at a takeover |
| [Y803](bugs/bug-Y803-restore-misses-recreated-table-and-setval.md) | RESTORE repeats concurrent values after CREATE TABLE or a forward setval |
| [Y804](bugs/bug-Y804-false-refusal-of-partition-restore.md) | RESTORE PARTITION refused a later column of a domain, and a table from LIKE |
| [Y901](bugs/bug-Y901-replaced-partition-shown-as-maintenance.md) | The history showed a partition that was dropped and created again as `MAINTENANCE` |
| [Y902](bugs/bug-Y902-dropped-partition-of-renamed-table.md) | After a rename of the parent, an import skipped a dropped partition's files |
| [Y903](bugs/bug-Y903-detached-check-of-other-partition.md) | A detached table kept the restored CHECK of other partitions |
| [Y904](bugs/bug-Y904-null-safe-outer-join-is-quadratic.md) | An outer join with IS NOT DISTINCT FROM tests all pairs of rows |
| [Z101](bugs/bug-Z101-incarnation-forgets-clock.md) | The first primary after `reincarnate` follows its wrong clock |
| [Z102](bugs/bug-Z102-now-precedes-commit.md) | `AS OF now()` on the primary omits an acknowledged commit |
| [Z103](bugs/bug-Z103-deleted-value-in-moved-partition.md) | A deleted value stays in a partition that has moved to another table before the history began |
| [Z202](bugs/bug-Z202-cursors-keep-versions.md) | Open cursors kept table versions outside the budget |
| [Z301](bugs/bug-Z301-dropped-key-breaks-whole-row.md) | Dropping a primary key breaks a view with a whole row under an outer join |
| [Z302](bugs/bug-Z302-in-list-evaluates-later-items.md) | IN evaluated the items after its first match |
| [Z303](bugs/bug-Z303-sequence-calls-run-by-chunk.md) | A conditional nextval overtakes the calls of earlier rows |
| [Z304](bugs/bug-Z304-subquery-in-returning-reads-later-value.md) | A correlated subquery in RETURNING reads the nextval of a later row |
| [Z401](bugs/bug-Z401-cached-copy-types.md) | A driver's retry of a binary COPY stored wrong values |
| [Z402](bugs/bug-Z402-copy-during-import.md) | An import loaded a file again whose rows another COPY had added meanwhile |
| [Z403](bugs/bug-Z403-role-name-with-granted-by.md) | The documented copy of roles lost the membership of a name with ` GRANTED BY ` |
| [Z404](bugs/bug-Z404-foreign-keys-of-partitions.md) | The catalogs omitted the foreign keys of a partition table |
| [Z502](bugs/bug-Z502-backward-setval-during-restore.md) | RESTORE does not skip the values that another session takes and rewinds before the commit |
| [Z601](bugs/bug-Z601-quoted-vacuum-option.md) | `VACUUM` ignores a quoted or misspelled `FULL` |
| [Z602](bugs/bug-Z602-lost-identity-without-remedy.md) | `verify` names no remedy for a lost `identity` |
| [Z701](bugs/bug-Z701-copy-of-exhausted-sequence.md) | After a setval to the limit, a clone or a restored dropped table gets an exhausted sequence |
| [Z702](bugs/bug-Z702-restore-ignores-uncommitted-restart.md) | RESTORE repeats the values that followed an uncommitted RESTART of its own transaction |
| [Z703](bugs/bug-Z703-stale-position-after-unknown-setval.md) | After a setval with an unknown outcome, the primary kept the former position |
| [Z704](bugs/bug-Z704-counter-between-two-restarts.md) | RESTORE repeats the values that a committed transaction took between two RESTARTs |
| [Z801](bugs/bug-Z801-calls-after-on-conflict-in-join-order.md) | nextval after ON CONFLICT numbers the rows in the order of a join |
| [Z802](bugs/bug-Z802-currval-runs-before-a-sort.md) | currval in a select list runs before the sort |
| [Z901](bugs/bug-Z901-type-between-two-migrations.md) | Behind a pooler, a type from between two migrations was read as the last type |
| [Z902](bugs/bug-Z902-stale-files-of-databricks.md) | Import loaded the overwritten and uncommitted files of a Databricks export |
| [Z903](bugs/bug-Z903-hard-link-imported-twice.md) | Import loaded a file once for each hard link |
| [Z904](bugs/bug-Z904-default-loses-trailing-spaces.md) | A default lost its trailing spaces after changes from `text` to `char(n)` and back |
| [Z905](bugs/bug-Z905-only-drops-default-of-partition.md) | `ALTER TABLE ONLY ... DROP DEFAULT` dropped a partition's own default |

## Not a bug

| ID | Bug |
|---|---|
| [Q93](bugs/bug-Q93-forms-that-postgresql-rejects.md) | Three forms that PostgreSQL rejects are answered |
| [Z201](bugs/bug-Z201-large-drop-exceeds-budget.md) | Dropping thousands of large definitions at once fails with 53200 |
