# Bugs

Every known bug, with its state, test and journal file. [The promises](promises.md) that they break have IDs too.

## Open

The worst come first. Priority 1 is lost data, a wrong answer in ordinary use, a security hole or a crash. Priority 2 is any other wrong answer, an erased value
that survives, a hang or unbounded memory. Priority 3 is the rest.

| ID | Bug | State | Test | Priority |
|---|---|---|---|---|
| N01 | [A store that applies both a write of `lease` and a log slot late in one takeover can lose an acknowledged commit](bugs/bug-N01-late-conditional-write.md) | open | `tests/unit/simulator/replaced_slot_test.cpp::ExpectedFailureAnOutcomeIsWrongIfTheLeaseIsReplacedToo` | 1 |
| K309 | [Without a history, an import loads a file again if, during that import, its rows are deleted and exactly as many are inserted from the table that has that file](bugs/bug-K309-moved-rows-without-history.md) | partly fixed | `tests/cluster/transfer/test_import_proof.py::test_refuses_the_rows_of_an_older_entry_that_arrive_during_an_import` | 2 |
| Y702 | [With `--history-retention=0`, a purge misses a deleted value in a detached partition](bugs/bug-Y702-receiver-without-history.md) | open | `tests/cluster/test_purge_receivers.py::test_purge_without_a_history_rewrites_a_receiver` | 2 |
| Z103 | [A purge misses a deleted value in a partition that moved to another partitioned table before the history began](bugs/bug-Z103-deleted-value-in-moved-partition.md) | open | `tests/cluster/test_purge_receivers.py::test_purge_rewrites_a_partition_that_has_received_a_deleted_value_before_the_history` | 2 |
| Z304 | [If only one row of a statement calls `nextval`, a correlated subquery with `currval` in `RETURNING` gives earlier rows that value](bugs/bug-Z304-subquery-in-returning-reads-later-value.md) | open | `tests/faults/test_open_bugs.py::test_script_has_the_outcome_of_postgresql[Z304]` | 2 |
| F218 | [A correlated `EXISTS` or a shared join over an unbounded recursion runs until its timeout](bugs/bug-F218-unbounded-recursion-reads-all-rows.md) | partly fixed | `tests/faults/test_open_bugs.py::test_unbounded_recursion_ends_with_its_answer` | 3 |
| G103 | [`pg_try_advisory_lock` in a cursor, a correlated subquery or a shared `WITH` query locks more keys than in PostgreSQL](bugs/bug-G103-advisory-locks-beyond-limit.md) | partly fixed | `tests/faults/test_open_bugs.py::test_script_has_the_outcome_of_postgresql[G103]` | 3 |
| G201 | [Under an outer `LIMIT`, `nextval` skips values in a correlated subquery, a shared `WITH` query, `VALUES` or `UNION ALL`](bugs/bug-G201-nextval-beyond-limit.md) | partly fixed | `tests/faults/test_open_bugs.py::test_script_has_the_outcome_of_postgresql[G201]` | 3 |
| H202 | [Behind PgBouncer 1.21 or later, a binary parameter fails with 0A000 after a type change if values of both types can have the same size, as from `bigint` to `numeric`](bugs/bug-H202-type-change-behind-pooler.md) | partly fixed | `tests/faults/test_open_bugs.py::test_statement_that_is_described_again_accepts_a_type_of_the_same_size` | 3 |
| J210 | [PostgreSQL's dump fails if a default partition, or several hundred others, are newer than their table's `NOT VALID` check](bugs/bug-J210-restore-of-unvalidated-check.md) | partly fixed | `tests/cluster/test_dumped_defaults.py::test_restore_accepts_a_partition_that_is_newer_than_an_unvalidated_check` | 3 |
| L86 | [On a MinIO bucket with versioning or Object Lock, each commit slows later ones, until lease renewals can time out](bugs/bug-L86-lease-versions-on-minio.md) | open | `tests/faults/test_commit_confirmation.py::test_commits_do_not_add_versions_of_the_lease` | 3 |
| L87 | [If the store fails just after a commit, a server with another `--endpoint` than the primary's stops answering from its cache after `--max-staleness`](bugs/bug-L87-other-endpoint-in-store-outage.md) | open | `tests/faults/test_staleness.py::test_replica_with_another_endpoint_answers_in_a_store_outage` | 3 |
| Q41 | [Volatile functions in some positions, and a repeated empty grouping set in a correlated subquery, fail with 0A000](bugs/bug-Q41-newly-refused-forms.md) | partly fixed | `tests/cluster/test_refused_forms.py::test_gives_the_answer_of_postgresql` | 3 |
| S01 | [The loss of a zone slows lookups for some seconds](bugs/bug-S01-zone-loss-latency.md) | partly fixed | `None: it shows only in the benchmark at full size` | 3 |
| S02 | [A cluster that starts with empty caches under full load refuses queries with 40001 until they have filled](bugs/bug-S02-cold-pool-refusals.md) | partly fixed | `tests/cluster/test_store_outages.py::test_empty_pool_refuses_no_lookup` (expected failure) | 3 |
| Y204 | [The error of a domain's constraint lacks the field of the data type](bugs/bug-Y204-domain-metadata.md) | partly fixed | `tests/cluster/test_roles.py::test_domain_violation_names_the_data_type` | 3 |
| Y707 | [Two purges refuse each other with 42809 if each name has been a partition of the other table](bugs/bug-Y707-purges-refuse-each-other.md) | open | `tests/cluster/test_purge_scope.py::test_purge_accepts_two_names_that_were_partitions_of_each_other` | 3 |
| Y904 | [An outer join or `MERGE` with `IS NOT DISTINCT FROM` in its condition tests all pairs of rows, and such a `MERGE` with a subquery fails with 0A000](bugs/bug-Y904-null-safe-outer-join-is-quadratic.md) | open | `tests/faults/test_open_bugs.py::test_outer_join_with_a_null_safe_comparison_is_hashed` | 3 |

### Checks, documents and reports without a reproduction

| ID | Subject | State |
|---|---|---|
| F002 | [One of 40 replicas vanished in a warm-up](bugs/bug-F002-replica-vanished-without-log.md) | not reproduced; load runs now keep each log and exit status |
| F011 | [The pool simulator's check of the request limit](bugs/bug-F011-pool-simulator-limit-too-loose.md) | stricter in each state; it does not bound a server without a primary before the store throttles |
| F014 | [Some tests failed only now and then](bugs/bug-F014-intermittent-test-failures.md) | two causes fixed; a third was not reproduced |
| V261, V262, V321, V322, V323, V324, V351 | Found on a branch that no longer exists. Nothing is known of them, except that V321 was a remainder of V231, and may be F805 | unknown |

## Fixed: since release 3

| ID | Bug | State | Test |
|---|---|---|---|
| F001 | [A recovered database could not be verified or backed up for up to 7 days](bugs/bug-F001-recovered-database-not-backed-up.md) | fixed | `tests/faults/test_accepted_losses.py::test_recovered_database_is_verified_and_backed_up_at_once` |
| F003 | [Full caches made a server exceed its documented memory](bugs/bug-F003-caches-exceed-resident-bound.md) | fixed | `tests/faults/test_full_caches.py::test_versions_of_another_size_replace_dropped_ones` |
| F004 | [A proposed version had another definition than its locked table](bugs/bug-F004-proposal-with-former-definition.md) | fixed | `tests/faults/test_late_definitions.py::test_no_writer_builds_on_a_proposal_with_the_former_definition` |
| F005 | [`CREATE INDEX CONCURRENTLY` reported 25006 for an index that exists](bugs/bug-F005-index-build-reported-no-change.md) | fixed | `tests/cluster/test_terminated_commits.py::test_index_build_that_loses_its_primary_reports_that_the_index_exists` |
| F006 | [ALTER TABLE ONLY changes the partitions too](bugs/bug-F006-only-changes-partitions.md) | fixed | `tests/cluster/test_statements.py::test_script_matches_postgres[only_parent]` |
| F007 | [benchmark_lookups.py divided by zero](bugs/bug-F007-lookup-benchmark-divides-by-zero.md) | fixed | `scripts/benchmark_lookups.py --tables queries` |
| F008 | [The manual contradicted itself in 29 places](bugs/bug-F008-manual-contradicts-itself.md) | fixed |  |
| F012 | [The test of a lost replica accepted a temporary miss](bugs/bug-F012-lost-replica-test-retries.md) | fixed | `tests/cluster/test_staged_data.py::test_lost_replica_causes_no_store_reads_of_exchanged_data` |
| F013 | [The expected failures of S01, S02 and L87 were not strict](bugs/bug-F013-expected-failures-not-strict.md) | fixed | `tests/cluster/test_store_outages.py::test_empty_pool_refuses_no_lookup` |
| F015 | [A fault that was meant for a COMMIT slot could hit its INTENT](bugs/bug-F015-commit-fault-hits-intent.md) | fixed | `tests/tools/test_store_emulator.py::test_rule_selects_the_first_slot_with_a_record_type` |
| F101 | [A statement with a volatile subquery changed no row after a wait](bugs/bug-F101-volatile-choice-after-wait.md) | fixed | `tests/cluster/test_statement_restarts.py::test_volatile_choice_takes_a_row_after_a_wait` |
| F102 | [An UPDATE lost its row after a wait for a lock and then for memory](bugs/bug-F102-restart-for-memory-kept-keys.md) | fixed | `tests/cluster/test_statement_restarts.py::test_restart_for_memory_finds_a_row_with_a_new_key` |
| F103 | [An UPDATE that had waited mixed two positions](bugs/bug-F103-two-positions-after-wait.md) | fixed | `tests/cluster/test_statement_restarts.py::test_statement_with_another_table_has_the_result_of_one_position` |
| F104 | [`DO UPDATE ... WHERE` did not lock the rows that it left unchanged](bugs/bug-F104-conditional-upsert-took-no-lock.md) | fixed | `tests/cluster/test_upsert_locks.py::test_interleaving_equals_postgres` |
| F105 | [An upsert under REPEATABLE READ ignored a committed change](bugs/bug-F105-skipped-row-was-not-checked.md) | fixed | `tests/cluster/test_upsert_locks.py::test_row_is_inserted_after_a_concurrent_deletion` |
| F106 | [A key that passed to another row did not await `FOR KEY SHARE`](bugs/bug-F106-reused-key-ignored-key-share.md) | fixed | `tests/cluster/test_lock_waits.py::test_key_that_passes_to_another_row_awaits_its_references` |
| F107 | [A committed transaction was answered with 57P01](bugs/bug-F107-57P01-after-commit.md) | fixed | `tests/cluster/test_terminated_commits.py::test_session_that_ends_during_its_commit` |
| F108 | [A statement that ran again read the `lastval()` of its own first run](bugs/bug-F108-discarded-run-set-lastval.md) | fixed | `tests/cluster/test_statement_restarts.py::test_second_run_reads_the_sequence_values_of_the_session` |
| F109 | [A cursor that restarted for memory read two positions](bugs/bug-F109-cursor-restarted-at-later-position.md) | fixed | `tests/cluster/test_statement_restarts.py::test_cursor_does_not_restart_at_the_position_of_a_later_read` |
| F110 | [`ON CONFLICT DO NOTHING` skipped a row outside the named partition](bugs/bug-F110-skipped-row-outside-partition.md) | fixed | `tests/cluster/test_upsert_locks.py::test_skipped_row_must_be_within_the_named_partition` |
| F111 | [A lock holder waited for the memory of its waiters](bugs/bug-F111-lock-wait-with-active-memory.md) | fixed | `tests/cluster/test_lock_waits.py::test_lock_holder_does_not_await_the_memory_of_its_waiters` |
| F112 | [A slow `SKIP LOCKED` query never got a row](bugs/bug-F112-skip-locked-starved.md) | fixed | `tests/cluster/test_statement_restarts.py::test_skip_locked_gets_a_row_behind_a_moving_head` |
| F113 | [An UPDATE ran again without end beside a load of other rows](bugs/bug-F113-endless-restarts-during-ingestion.md) | fixed | `tests/cluster/test_statement_restarts.py::test_load_of_the_same_table_restarts_an_update_once` |
| F114 | [A cursor `WITH HOLD` delayed the other commits of its table](bugs/bug-F114-held-cursor-in-commit-queue.md) | fixed | `tests/cluster/test_lock_waits.py::test_held_cursor_delays_no_other_commit_of_its_table` |
| F115 | [The locks of an idle transaction outlasted a takeover](bugs/bug-F115-lock-survived-takeover.md) | fixed | `tests/cluster/test_lock_waits.py::test_locks_of_an_idle_transaction_end_at_a_takeover` |
| F116 | [`CREATE INDEX CONCURRENTLY` blocked writers behind an open transaction](bugs/bug-F116-concurrent-index-blocked-writers.md) | fixed | `tests/cluster/test_lock_waits.py::test_concurrent_index_change_lets_writers_pass` |
| F117 | [Waits for a sequence blocked unrelated queries](bugs/bug-F117-sequence-waits-took-all-threads.md) | fixed | `tests/cluster/test_lock_waits.py::test_waits_for_a_sequence_delay_no_query` |
| F118 | [An upsert failed on the old values of a row that was being changed](bugs/bug-F118-upsert-checked-old-row.md) | fixed | `tests/cluster/test_upsert_locks.py::test_interleaving_equals_postgres` |
| F119 | [A statement that ran again took its advisory locks twice](bugs/bug-F119-discarded-run-kept-advisory-locks.md) | fixed | `tests/cluster/test_statement_restarts.py::test_discarded_run_leaves_no_advisory_lock` |
| F120 | [`pg_advisory_xact_lock(unnest(keys))` took its keys out of order](bugs/bug-F120-deferred-advisory-lock-overtaken.md) | fixed | `tests/cluster/test_lock_waits.py::test_advisory_locks_are_taken_in_the_order_of_the_rows` |
| F121 | [Advisory locks in the select list ignored `ORDER BY`](bugs/bug-F121-advisory-locks-ignored-order-by.md) | fixed | `tests/cluster/test_lock_waits.py::test_advisory_locks_are_taken_in_the_order_of_the_rows` |
| F122 | [`FOR UPDATE` locked in the order of the primary key](bugs/bug-F122-for-update-ignored-order-by.md) | fixed | `tests/cluster/test_lock_waits.py::test_rows_are_locked_in_the_order_of_the_query` |
| F201 | [A nested UNION ALL of sorted inputs lost rows](bugs/bug-F201-nested-union-loses-rows.md) | fixed | `tests/cluster/test_row_order.py::test_nested_union_returns_all_inputs` |
| F202 | [An untyped parameter that is compared with char(n) became text](bugs/bug-F202-char-parameter-inferred-as-text.md) | fixed | `tests/cluster/test_inferred_parameters.py::test_parameter_of_char_comparison_ignores_trailing_spaces` |
| F203 | [A correlated subquery reordered the rows of a function or of VALUES](bugs/bug-F203-subquery-reorders-function-rows.md) | fixed | `tests/cluster/test_row_order.py::test_subquery_keeps_the_order_of_its_outer_rows` |
| F204 | [LIMIT took other rows of a sorted WITH query](bugs/bug-F204-limit-of-materialized-with-query.md) | fixed | `tests/cluster/test_row_order.py::test_large_source_keeps_its_order` |
| F205 | [ON CONFLICT kept another duplicate of a sorted WITH query](bugs/bug-F205-on-conflict-keeps-other-duplicate.md) | fixed | `tests/cluster/test_row_order.py::test_large_source_keeps_its_order` |
| F206 | [`array = ALL (subquery)` was wrong after a NULL array](bugs/bug-F206-array-comparison-after-null.md) | fixed | `tests/cluster/test_sql_differential.py::test_statements_match_postgres[array_subqueries]` |
| F207 | [An aggregate ignored the order of a subquery with a set-returning call](bugs/bug-F207-order-of-set-returning-select-list.md) | fixed | `tests/cluster/test_row_order.py::test_large_source_keeps_its_order` |
| F208 | [A correlated recursive query swapped its columns](bugs/bug-F208-correlated-recursion-swaps-columns.md) | fixed | `tests/cluster/test_sql_differential.py::test_statements_match_postgres[correlated_recursion]` |
| F209 | [A numeric sum wrapped around](bugs/bug-F209-numeric-sum-wraps-around.md) | fixed | `tests/cluster/test_wide_sums.py::test_sum_beyond_38_digits_fails` |
| F210 | [An array that was cast to varchar(n) was not checked](bugs/bug-F210-array-to-varchar-length.md) | fixed | `tests/cluster/test_statements.py::test_script_matches_postgres[stored_values]` |
| F211 | [A parameter that was cast to a domain was truncated](bugs/bug-F211-domain-parameter-truncated.md) | fixed | `tests/cluster/test_inferred_parameters.py::test_parameter_of_domain_type_is_not_truncated` |
| F212 | [A computed bpchar value lost its trailing spaces](bugs/bug-F212-bpchar-loses-padding.md) | fixed | `tests/cluster/test_statements.py::test_script_matches_postgres[stored_values]` |
| F213 | [An UPDATE computed unrelated generated columns again](bugs/bug-F213-update-recomputes-generated-column.md) | fixed | `tests/cluster/test_statements.py::test_script_matches_postgres[stored_values]` |
| F214 | [The JSON of a view's row had the column aliases as keys](bugs/bug-F214-json-keys-of-aliased-view.md) | fixed | `tests/cluster/test_statements.py::test_script_matches_postgres[stored_values]` |
| F215 | [A correlated recursive query with a lateral join failed with XX000](bugs/bug-F215-correlated-recursion-fails-to-bind.md) | fixed | `tests/cluster/test_sql_differential.py::test_statements_match_postgres[correlated_recursion]` |
| F216 | [A moving sum of intervals failed for rows outside its frames](bugs/bug-F216-interval-sum-overflows-outside-frame.md) | fixed | `tests/cluster/test_wide_sums.py::test_moving_sum_ignores_rows_outside_its_frames` |
| F217 | [A guard in AND or OR did not protect a boolean value](bugs/bug-F217-guard-in-boolean-value.md) | fixed | `tests/cluster/test_sql_differential.py::test_statements_match_postgres[guarded_values]` |
| F219 | [Binary input of an enum array from another database failed](bugs/bug-F219-binary-array-element-oid.md) | fixed | `tests/cluster/test_inferred_parameters.py::test_binary_array_may_have_the_element_oid_of_another_database` |
| F301 | [Sequence values ignored ORDER BY above 122,880 rows](bugs/bug-F301-sequence-values-out-of-order.md) | fixed | `tests/cluster/test_row_order.py::test_sequence_values_follow_order_by` |
| F302 | [COPY gave each row the currval of the last row](bugs/bug-F302-copy-currval-default.md) | fixed | `tests/cluster/test_sequence_calls.py::test_copy_evaluates_the_defaults_row_by_row` |
| F303 | [An exchange repeated identity values](bugs/bug-F303-exchange-repeats-identity-values.md) | fixed | `tests/cluster/test_sequence_calls.py::test_staging_table_may_not_bring_its_own_identity_values` |
| F304 | [currval in VALUES preceded the serial default](bugs/bug-F304-currval-before-serial-default.md) | fixed | `tests/cluster/test_statements.py::test_script_matches_postgres[stored_values]` |
| F305 | [A session with fenceline.as_of could change sequences](bugs/bug-F305-as-of-session-changes-sequences.md) | fixed | `tests/cluster/test_sequence_calls.py::test_session_that_reads_the_past_cannot_change_a_sequence` |
| F306 | [A cursor changed currval and lastval beyond its fetched rows](bugs/bug-F306-cursor-changes-currval.md) | fixed | `tests/cluster/test_sequence_calls.py::test_cursor_gives_the_session_only_the_values_of_fetched_rows` |
| F307 | [setval after an uncommitted ALTER SEQUENCE survived the rollback](bugs/bug-F307-setval-survives-rollback-of-alter.md) | fixed | `tests/cluster/test_sequence_calls.py::test_setval_beyond_the_committed_bounds_belongs_to_the_transaction` |
| F308 | [array_length evaluated a volatile argument twice](bugs/bug-F308-array-length-evaluates-twice.md) | fixed | `tests/cluster/test_statements.py::test_script_matches_postgres[stored_values]` |
| F309 | [setval got the error of a concurrent nextval](bugs/bug-F309-setval-gets-error-of-nextval.md) | fixed | `tests/cluster/test_sequence_calls.py::test_setval_ignores_the_failure_of_a_reservation` |
| F310 | [OFFSET skipped the calls of nextval](bugs/bug-F310-offset-skips-nextval.md) | fixed | `tests/cluster/test_row_order.py::test_offset_calls_nextval_for_skipped_rows` |
| F311 | [A volatile bound of generate_series was evaluated twice](bugs/bug-F311-series-bound-evaluated-twice.md) | fixed | `tests/cluster/test_row_order.py::test_planning_does_not_evaluate_a_volatile_series_bound` |
| F312 | [A default could not name a sequence of its own new table](bugs/bug-F312-default-names-own-sequence.md) | fixed | `tests/cluster/test_sequence_calls.py::test_default_can_name_the_sequence_of_its_new_table` |
| F401 | [A partition from ADD PARTITION becomes a table](bugs/bug-F401-add-partition-becomes-table.md) | fixed | `tests/cluster/test_partition_names.py::test_add_partition_never_creates_a_table` |
| F402 | [A view with column aliases on a join reads an added column](bugs/bug-F402-join-alias-reads-added-column.md) | fixed | `tests/cluster/test_statements.py::test_script_matches_postgres[join_aliases]` |
| F403 | [The whole row of a join in a view exposes an added column](bugs/bug-F403-join-row-exposes-added-column.md) | fixed | `tests/cluster/test_statements.py::test_script_matches_postgres[join_aliases]` |
| F404 | [A type change gives a CHECK another meaning](bugs/bug-F404-type-change-reinterprets-check.md) | fixed | `tests/cluster/test_statements.py::test_script_matches_postgres[converted_checks]` |
| F405 | [LOCK TABLE makes a replica answer with a former definition](bugs/bug-F405-lock-keeps-old-definition.md) | fixed | `tests/cluster/test_kept_snapshot.py::test_ordinary_lock_never_returns_a_former_definition` |
| F406 | [Another user takes the name of a partition](bugs/bug-F406-name-of-partition-taken.md) | fixed | `tests/cluster/test_partition_names.py::test_partition_of_another_table_does_not_take_the_name` |
| F407 | [A rename misses the expression of an open transaction](bugs/bug-F407-rename-misses-open-transaction.md) | fixed | `tests/cluster/test_stored_expressions.py::test_rename_reaches_the_expression_of_an_open_transaction` |
| F408 | [A change of a type misses a table after a lock wait](bugs/bug-F408-type-change-misses-table.md) | fixed | `tests/cluster/test_stored_expressions.py::test_type_change_reaches_a_use_that_began_during_its_wait` |
| F409 | [A default resolves its sequence at each INSERT](bugs/bug-F409-default-resolves-sequence-late.md) | fixed | `tests/cluster/test_statements.py::test_script_matches_postgres[stored_literals]` |
| F410 | [ATTACH drops the sequence of a serial column](bugs/bug-F410-attach-drops-sequence.md) | fixed | `tests/cluster/test_statements.py::test_script_matches_postgres[attached_sequences]` |
| F411 | [A statement that waits for ATTACH finds no table](bugs/bug-F411-wait-for-attach.md) | fixed | `tests/cluster/test_partition_names.py::test_statement_that_waits_for_attach_can_be_retried` |
| F412 | [A literal that is read as two types follows the session's zone](bugs/bug-F412-literal-of-two-types.md) | fixed | `tests/cluster/test_statements.py::test_script_matches_postgres[stored_literals]` |
| F413 | [An index or a sequence takes the name of a partition](bugs/bug-F413-index-takes-name-of-partition.md) | fixed | `tests/cluster/test_partition_names.py::test_index_or_sequence_does_not_take_the_name` |
| F414 | [A plan ignores the enum in a domain's CHECK](bugs/bug-F414-plan-ignores-type-in-domain-check.md) | fixed | `tests/cluster/test_statements.py::test_script_matches_postgres[stored_literals]` |
| F415 | [ATTACH discards the default of the table](bugs/bug-F415-attach-discards-default.md) | fixed | `tests/cluster/test_stored_expressions.py::test_attach_refuses_another_default` |
| F416 | [CREATE OR REPLACE VIEW changes the domain of a column](bugs/bug-F416-replace-view-changes-domain.md) | fixed | `tests/cluster/test_statements.py::test_script_matches_postgres[stored_literals]` |
| F417 | [DETACH drops the INCLUDE list of an index](bugs/bug-F417-detach-drops-include.md) | fixed | `tests/cluster/test_partition_names.py::test_detach_keeps_included_columns` |
| F418 | [A CHECK fails between two type changes](bugs/bug-F418-check-between-type-changes.md) | fixed | `tests/cluster/test_statements.py::test_script_matches_postgres[combined_actions]` |
| F419 | [The CHECK of a new column cannot name a later one](bugs/bug-F419-column-check-before-later-column.md) | fixed | `tests/cluster/test_statements.py::test_script_matches_postgres[combined_actions]` |
| F501 | [A failed PURGE HISTORY has ended the history](bugs/bug-F501-failed-purge-destroys-history.md) | fixed | `tests/cluster/test_purge_scope.py::test_purge_is_logged_without_a_wait_for_a_writer` |
| F502 | [A purge ends the history of a table that only shares a staging table](bugs/bug-F502-purge-follows-staging-table.md) | fixed | `tests/cluster/test_purge_scope.py::test_purge_spares_a_table_that_only_shares_its_staging_table` |
| F503 | [RESTORE PARTITION installs values from before a rewrite](bugs/bug-F503-restore-across-rewrite.md) | fixed | `tests/cluster/test_restore_meaning.py::test_partition_from_before_a_rewrite_is_refused` |
| F504 | [RESTORE PARTITION gives a backfilled column NULL](bugs/bug-F504-restore-gives-backfilled-column-null.md) | fixed | `tests/cluster/test_restore_meaning.py::test_partition_from_before_a_rewrite_is_refused` |
| F505 | [RESTORE replaces a table's sequence by an older copy](bugs/bug-F505-restore-replaces-sequence.md) | fixed | `tests/cluster/test_restore_meaning.py::test_restore_keeps_the_present_sequence` |
| F506 | [RESTORE leaves a sequence before the restored IDs](bugs/bug-F506-restore-after-setval.md) | fixed | `tests/cluster/test_restore_meaning.py::test_restore_skips_each_value_from_before_a_restart` |
| F507 | [AS OF reads another table under a former partition's name](bugs/bug-F507-past-partition-name.md) | fixed | `tests/cluster/test_past_reads.py::test_name_of_a_former_partition_precedes_that_of_a_present_table` |
| F508 | [AS OF a past time omits a commit whose slot is delayed](bugs/bug-F508-past-time-changes.md) | fixed | `tests/faults/test_history_clocks.py::test_time_after_a_pending_intent_awaits_its_outcome` |
| F509 | [RESTORE installs rows that violate a validated CHECK](bugs/bug-F509-restore-violates-check.md) | fixed | `tests/cluster/test_restore_meaning.py::test_order_of_a_recreated_enum_is_validated` |
| F510 | [A restored default uses an unrelated sequence of the same name](bugs/bug-F510-restored-default-takes-namesake.md) | fixed | `tests/cluster/test_restore_meaning.py::test_tables_share_the_copy_of_their_dropped_sequence` |
| F511 | [RESTORE leaves a definition that DDL would refuse](bugs/bug-F511-restore-skips-definition-checks.md) | fixed | `tests/cluster/test_restore_meaning.py::test_generated_column_below_a_cascading_key_is_refused` |
| F512 | [fenceline.history omits a former name for an ordinary user](bugs/bug-F512-history-filter-omits-former-name.md) | fixed | `tests/cluster/test_past_reads.py::test_history_of_a_former_name_is_visible_to_the_owner` |
| F513 | [AS OF on a sequence returns today's position](bugs/bug-F513-past-sequence-position.md) | fixed | `tests/cluster/test_past_reads.py::test_sequence_has_its_former_position` |
| F514 | [Nobody can read the past of a dropped view](bugs/bug-F514-past-of-dropped-view.md) | fixed | `tests/cluster/test_past_reads.py::test_only_a_superuser_reads_a_dropped_view` |
| F515 | [AS OF a parameter fails with 40001 for ever](bugs/bug-F515-past-parameter-type.md) | fixed | `tests/cluster/test_past_reads.py::test_parameter_keeps_its_type_at_a_position_before_a_type_change` |
| F516 | [RESTORE leaves a sequence with an unrelated column](bugs/bug-F516-sequence-of-other-column.md) | fixed | `tests/cluster/test_restore_meaning.py::test_sequence_of_a_replaced_column_is_dropped` |
| F601 | [A purge takes a dropped table of an earlier schema](bugs/bug-F601-purge-resolves-to-dropped-table.md) | fixed | `tests/cluster/test_purge_scope.py::test_name_of_two_schemas_is_refused` |
| F602 | [A purge misses a table whose rows changed on their way](bugs/bug-F602-purge-misses-changed-source.md) | fixed | `tests/cluster/test_purge_scope.py::test_purge_reaches_each_table_that_has_held_the_rows` |
| F603 | [A purge misses a table that existed within one transaction](bugs/bug-F603-purge-misses-transient-table.md) | fixed | `tests/cluster/test_purge_scope.py::test_purge_finds_a_dropped_table_by_each_name` |
| F604 | [A purge misses a dropped table that was renamed before](bugs/bug-F604-purge-misses-former-name.md) | fixed | `tests/cluster/test_purge_scope.py::test_purge_finds_a_dropped_table_by_each_name` |
| F605 | [The backup of a backup keeps purged objects](bugs/bug-F605-backup-of-backup-keeps-purged-objects.md) | fixed | `tests/cluster/test_backup_erasure.py::test_sweep_deletes_what_a_backup_as_source_has_yet_to_sweep` |
| F606 | [A backup keeps what its source failed to delete](bugs/bug-F606-backup-ignores-deferred-garbage.md) | fixed | `tests/cluster/test_backup_erasure.py::test_sweep_deletes_what_the_source_has_failed_to_delete` |
| F607 | [An interrupted first copy keeps the blocks of a dropped table](bugs/bug-F607-interrupted-backup-keeps-blocks.md) | fixed | `tests/cluster/test_backup_erasure.py::test_sweep_deletes_the_blocks_of_an_interrupted_first_copy` |
| F608 | [The purge of an expired table misses its former parent](bugs/bug-F608-purge-of-expired-table.md) | fixed | `tests/cluster/test_merged_index.py::test_purge_of_an_expired_table_finds_its_former_parent` |
| F609 | [A purge misses a detach that happened without a history](bugs/bug-F609-transfer-without-history.md) | fixed | `tests/cluster/test_merged_index.py::test_purge_finds_the_former_parent_after_the_detach_and_the_segments_have_expired` |
| F610 | [A purge misses a parent after the loss of a history segment](bugs/bug-F610-purge-after-lost-transfer.md) | fixed | `tests/cluster/test_merged_index.py::test_purge_finds_the_former_parent_after_the_loss_of_the_detach` |
| F611 | [No purge finds a table that a recovery has dropped](bugs/bug-F611-purge-of-table-dropped-by-recovery.md) | fixed | `tests/cluster/test_purge_scope.py::test_purge_finds_a_table_that_a_recovery_has_dropped` |
| F612 | [The disk cache keeps a dropped table whose history has expired](bugs/bug-F612-expired-table-stays-in-cache.md) | fixed | `tests/cluster/test_purge_scope.py::test_purge_of_an_expired_table_erases_the_disk_cache` |
| F613 | [The residency plan keeps an erased key without a replica](bugs/bug-F613-residency-plan-without-replica.md) | fixed | `tests/cluster/test_erasure.py::test_an_erased_key_leaves_the_residency_plan_without_a_replica` |
| F614 | [Orphans keep an erased value](bugs/bug-F614-orphans-keep-erased-value.md) | fixed | `tests/faults/test_late_uploads.py::test_upload_that_lands_after_a_takeover_keeps_no_erased_value` |
| F615 | [A purge is counted although cache files could not be deleted](bugs/bug-F615-cache-deletion-fails-silently.md) | fixed | `tests/cluster/test_purge_scope.py::test_purge_is_counted_only_after_the_cache_files_are_deleted` |
| F616 | [fenceline_erased_purges is absent without a disk cache](bugs/bug-F616-metric-without-disk-cache.md) | fixed | `tests/cluster/test_purge_scope.py::test_server_without_a_disk_cache_counts_a_purge` |
| F701 | [Late writes of `checkpoint` and of a slot revived a failed commit](bugs/bug-F701-late-checkpoint-revives-commit.md) | fixed | `tests/faults/test_late_checkpoint.py::test_outcomes_stay_true_after_a_late_slot_and_a_late_checkpoint` |
| F702 | [Late writes of `checkpoint` and of a slot forked the log before acknowledged commits](bugs/bug-F702-late-checkpoint-forks-log.md) | fixed | `tests/faults/test_late_checkpoint.py::test_outcomes_stay_true_after_a_late_slot_and_a_late_checkpoint` |
| F703 | [A lost block of the sequence counters left no recovery point](bugs/bug-F703-lost-sequence-counters.md) | fixed | `tests/faults/test_accepted_losses.py::test_sequences_refuse_values_after_the_loss_of_their_counters` |
| F704 | [A replaced fence made `verify` fail for good](bugs/bug-F704-replaced-fence-fails-verify.md) | fixed | `tests/faults/test_late_checkpoint.py::test_database_with_a_replaced_fence_is_verified_copied_and_promoted` |
| F705 | [A replaced fence stopped an existing backup for good](bugs/bug-F705-replaced-fence-stops-backup.md) | fixed | `tests/faults/test_late_checkpoint.py::test_database_with_a_replaced_fence_is_verified_copied_and_promoted` |
| F706 | [One late write of `checkpoint` stopped a healthy primary](bugs/bug-F706-late-checkpoint-stops-primary.md) | fixed | `tests/faults/test_late_checkpoint.py::test_primary_replaces_its_own_late_checkpoint` |
| F707 | [A backup took another database's objects for its own](bugs/bug-F707-foreign-objects-in-target.md) | fixed | `tests/faults/test_backup_damage.py::test_target_with_objects_of_another_database_is_refused` |
| F708 | [A lost merged index segment outlasted TRUNCATE, and failed every purge](bugs/bug-F708-lost-merged-segment.md) | fixed | `tests/faults/test_accepted_losses.py::test_lost_merged_segment_is_replaced` |
| F709 | [An `--accept-loss-at-lsn` value accepted a further loss of history](bugs/bug-F709-loss-option-accepts-more.md) | fixed | `tests/faults/test_accepted_losses.py::test_option_of_a_point_accepts_no_further_loss_of_history` |
| F710 | [`backup --follow` exited with 0 without any complete pass](bugs/bug-F710-follow-exits-without-pass.md) | fixed | `tests/faults/test_backup_damage.py::test_following_backup_without_a_complete_pass_fails_at_the_signal` |
| F711 | [`backup --follow` exited at one 403 in its first pass](bugs/bug-F711-follow-exits-at-denial.md) | fixed | `tests/faults/test_backup_damage.py::test_following_backup_retries_a_denial_in_its_first_pass` |
| F712 | [A scan failed after 4 s while it waited for quota](bugs/bug-F712-scan-expires-in-quota-wait.md) | fixed | `tests/cluster/test_backup_replica.py::test_scan_waits_for_its_quota` |
| F713 | [The lag of a stopped backup vanished at a takeover](bugs/bug-F713-backup-lag-after-takeover.md) | fixed | `tests/faults/test_backup_damage.py::test_lag_of_a_stopped_backup_outlasts_a_takeover` |
| F714 | [`pg_last_xact_replay_timestamp()` was always NULL](bugs/bug-F714-replay-timestamp.md) | fixed | `tests/cluster/test_backup_replica.py::test_replay_timestamp_is_that_of_the_last_commit` |
| F715 | [A drain succeeded although no other replica could load the data](bugs/bug-F715-drain-without-successor.md) | fixed | `tests/faults/test_drain_successor.py::test_drain_is_refused_unless_another_replica_can_fill` |
| F716 | [A replica never loaded the row groups that a restore brought back](bugs/bug-F716-restored-row-groups.md) | fixed | `tests/cluster/test_restored_residency.py::test_piece_with_gaps_is_loaded_again_after_a_restore` |
| F717 | [Reports on an enum, `char(n)`, `inet` or `interval` column were not aggregated by block](bugs/bug-F717-partial-scan-of-sort-keys.md) | fixed | `tests/cluster/test_partial_sort_keys.py::test_report_is_aggregated_by_block` |
| F801 | [`pg_dump --inserts` wrote no row of a table with `ADD PARTITION`](bugs/bug-F801-dump-with-inserts-omits-rows.md) | fixed | `tests/cluster/test_dump_fidelity.py::test_dump_has_the_rows_of_every_kind_of_partition` |
| F802 | [A dump omitted a partition that was added after a catalog query](bugs/bug-F802-dump-omits-added-partition.md) | fixed | `tests/cluster/test_dump_fidelity.py::test_dump_has_the_rows_of_every_kind_of_partition` |
| F803 | [An import doubled the rows that had come through a staging table](bugs/bug-F803-import-after-staging-table.md) | fixed | `tests/cluster/transfer/test_import_ledger.py::test_refuses_files_whose_rows_came_through_a_staging_table` |
| F804 | [An import after a dump and restore loaded every file again](bugs/bug-F804-import-after-dump.md) | fixed | `tests/cluster/transfer/test_import_ledger.py::test_tables_that_swap_oids_in_a_dump_keep_each_row_once` |
| F805 | [An import into a restored table doubled its old files after a new one](bugs/bug-F805-import-into-restored-table.md) | fixed | `tests/cluster/transfer/test_import_ledger.py::test_refuses_old_files_of_a_restored_table_after_a_new_one` |
| F806 | [Import took an empty directory marker as its input](bugs/bug-F806-import-of-directory-marker.md) | fixed | `tests/cluster/transfer/test_import_listing.py::test_reads_the_directory_beside_an_empty_marker` |
| F807 | [Import ignored a failed listing of a Delta Lake log](bugs/bug-F807-import-ignores-failed-listing.md) | fixed | `tests/cluster/transfer/test_import_listing.py::test_fails_if_the_listing_of_a_log_fails` |
| F808 | [An export of a former version had wrong values](bugs/bug-F808-export-of-former-version.md) | fixed | `tests/cluster/transfer/test_export_history.py::test_export_of_a_former_version_has_its_columns` |
| F809 | [A dump has the rows of another table's partition](bugs/bug-F809-dump-confuses-partitions.md) | fixed | `tests/cluster/test_partition_names.py::test_catalogs_show_only_the_partition_that_has_the_name` |
| F810 | [An exchange made a finished index invalid, and a dump omitted it](bugs/bug-F810-exchange-invalidates-index.md) | fixed | `tests/cluster/test_concurrent_index.py::test_exchange_builds_the_index_that_the_other_table_has_not_finished` |
| F811 | [A dump has the schemas of one position and the tables of another](bugs/bug-F811-dump-has-two-positions.md) | fixed | `tests/cluster/test_kept_snapshot.py::test_dump_has_the_schemas_of_its_snapshot` |
| F812 | [A partitioned table without partitions was dumped as an ordinary table](bugs/bug-F812-dump-of-table-without-partitions.md) | fixed | `tests/cluster/test_dump_fidelity.py::test_dump_keeps_the_key_of_a_table_without_partitions` |
| F813 | [An import into a partition table could not continue](bugs/bug-F813-import-into-partition-table.md) | fixed | `tests/cluster/transfer/test_import_ledger.py::test_continues_in_a_partition_table` |
| F814 | [A file loaded twice after an OID collision](bugs/bug-F814-import-during-oid-collision.md) | fixed | `tests/cluster/transfer/test_import_ledger.py::test_refuses_files_that_were_recorded_under_a_former_oid` |
| F815 | [A concurrent import skipped a changed object](bugs/bug-F815-concurrent-import-of-changed-object.md) | fixed | `tests/cluster/transfer/test_import_ledger.py::test_refuses_an_object_that_another_import_records_with_other_content` |
| F816 | [Import discarded parts of times, intervals and array elements](bugs/bug-F816-import-discards-parts-of-times.md) | fixed | `tests/cluster/transfer/test_import_times.py::test_keeps_or_refuses_each_part` |
| F817 | [A restore removed U+FEFF from a table's first value](bugs/bug-F817-restore-removes-byte-order-mark.md) | fixed | `tests/cluster/test_dump_fidelity.py::test_restore_keeps_a_leading_byte_order_mark` |
| F818 | [A default with a keyword operator did not restore](bugs/bug-F818-dump-of-default-with-keyword.md) | fixed | `tests/cluster/test_dump_fidelity.py::test_dump_restores_defaults_with_keyword_operators` |
| F819 | [A dump created a domain before a type that it uses](bugs/bug-F819-dump-orders-domain-too-early.md) | fixed | `tests/cluster/test_dump_fidelity.py::test_dump_orders_a_domain_after_what_its_expressions_name` |
| F820 | [The documented dump of roles lost their memberships](bugs/bug-F820-role-dump-loses-memberships.md) | fixed | `tests/cluster/test_dump_fidelity.py::test_documented_role_dump_copies_memberships` |
| F821 | [The documented restore of large tables failed on a foreign key](bugs/bug-F821-data-only-restore-and-foreign-keys.md) | fixed | `tests/cluster/test_dump_fidelity.py::test_documented_restore_of_large_tables_keeps_foreign_keys` |
| F822 | [A dump was refused after a `NOT NULL` column had been renamed and replaced](bugs/bug-F822-restore-of-replaced-not-null-column.md) | fixed | `tests/cluster/test_dump_fidelity.py::test_restore_accepts_a_name_that_not_null_would_generate` |
| F823 | [`--jobs` was ignored for a table of `ADD PARTITION`](bugs/bug-F823-import-jobs-for-added-partitions.md) | fixed | `tests/cluster/transfer/test_import_ledger.py::test_loads_the_batches_of_added_partitions_in_parallel` |
| F901 | [An operator on constructed JSON of over 500 levels never ended](bugs/bug-F901-deep-json-loop.md) | fixed | `tests/cluster/test_definition_limits.py::test_json_constructor_checks_the_depth` |
| F902 | [A table with deeply nested domains was unreadable on other servers](bugs/bug-F902-nested-domains.md) | fixed | `tests/cluster/test_definition_limits.py::test_deepest_domain_is_readable_on_a_replica` |
| F903 | [A referential action ran with the caller's privileges](bugs/bug-F903-action-runs-as-caller.md) | fixed | `tests/cluster/test_acting_role.py::test_default_of_an_action_lacks_the_privileges_of_the_caller` |
| F904 | [A committed password change was lost](bugs/bug-F904-lost-password-change.md) | fixed | `tests/cluster/test_acting_role.py::test_password_changes_take_effect_in_order` |
| F905 | [TRUNCATE restarted a sequence of another owner](bugs/bug-F905-truncate-restarts-foreign-sequence.md) | fixed | `tests/cluster/test_acting_role.py::test_only_the_owner_restarts_an_identity` |
| F906 | [A table gets a name in a schema without CREATE](bugs/bug-F906-new-name-without-create.md) | fixed | `tests/cluster/test_partition_names.py::test_new_name_requires_create_on_the_schema` |
| F907 | [Domains whose constraints cast to each other overflowed the stack](bugs/bug-F907-domain-checks-overflow-stack.md) | fixed | `tests/cluster/test_definition_limits.py::test_constraints_of_domains_count_as_nesting` |
| F908 | [A table with many columns of a large domain aborted the primary](bugs/bug-F908-large-definition-aborts.md) | fixed | `tests/cluster/test_definition_limits.py::test_definition_with_its_types_has_a_size_limit` |
| F909 | [The catalogs of many partition tables exhausted the memory](bugs/bug-F909-catalogs-of-partition-tables.md) | fixed | `tests/cluster/test_partition_catalogs.py::test_memory_does_not_grow_with_the_columns_of_partitions` |
| F910 | [Held cursors could take all file descriptors](bugs/bug-F910-held-cursors-exhaust-descriptors.md) | fixed | `tests/cluster/test_held_cursors.py::test_cursors_of_a_session_share_one_file` |
| F911 | [A long DDL statement ignores its timeout and blocks other connections](bugs/bug-F911-ddl-ignores-timeout.md) | fixed | `tests/cluster/test_long_definitions.py::test_table_has_a_limit_of_indexes` |
| F912 | [The cache of versions did not count the text of a definition](bugs/bug-F912-version-cache-undercounts.md) | fixed | `tests/unit/catalog/table_version_size_test.cpp` |
| F913 | [The tables of AS OF positions are outside the memory budget](bugs/bug-F913-past-snapshots-outside-budget.md) | fixed | `tests/cluster/test_past_reads.py::test_positions_of_open_cursors_are_shared_and_charged` |
| F914 | [Versions of enum types and domains were never freed](bugs/bug-F914-user-types-never-freed.md) | fixed | `tests/cluster/test_type_lifetime.py::test_versions_that_are_rolled_back_are_freed` |
| F915 | [TLS handshakes on the HTTP listener starved /ready](bugs/bug-F915-https-handshakes-starve-health-checks.md) | fixed | `tests/cluster/test_listener_sockets.py::test_https_listener_signs_no_closed_handshake` |
| F916 | [A credential_process could inherit a client's socket](bugs/bug-F916-inherited-sockets.md) | fixed | `tests/cluster/test_listener_sockets.py::test_no_child_process_can_inherit_a_connection` |
| G101 | [References to a table without a primary key deadlocked with its insertions](bugs/bug-G101-keyless-reference-deadlock.md) | fixed | `tests/cluster/test_lock_waits.py::test_references_to_a_table_without_a_primary_key_pass_its_insertions` |
| G102 | [`FOR UPDATE` did not lock the rows that `OFFSET` skips](bugs/bug-G102-offset-rows-not-locked.md) | fixed | `tests/cluster/test_lock_waits.py::test_rows_before_the_offset_are_locked` |
| G301 | [NO MAXVALUE with a new type fails on a descending sequence](bugs/bug-G301-sequence-limit-after-type-change.md) | fixed | `tests/cluster/test_statements.py::test_script_matches_postgres[combined_actions]` |
| G302 | [Malformed intervals are accepted](bugs/bug-G302-malformed-intervals.md) | fixed | `tests/cluster/test_statements.py::test_script_matches_postgres[interval_input]` |
| G303 | [A generated column that is a literal follows the session's zone](bugs/bug-G303-generated-literal-follows-session.md) | fixed | `tests/cluster/test_statements.py::test_script_matches_postgres[stored_literals]` |
| G304 | [An IN list in a CHECK changed its meaning with char(n)](bugs/bug-G304-in-list-after-char-change.md) | fixed | `tests/cluster/test_statements.py::test_script_matches_postgres[converted_checks]` |
| G305 | [A view of a whole row blocks DROP COLUMN](bugs/bug-G305-whole-row-blocks-drop-column.md) | fixed | `tests/cluster/test_statements.py::test_script_matches_postgres[view_rows]` |
| G306 | [A name in a constant of a view does not follow a rename](bugs/bug-G306-names-in-view-constants.md) | fixed | `tests/cluster/test_statements.py::test_script_matches_postgres[view_constants]` |
| G401 | [Frequent purges stop the clock of the history](bugs/bug-G401-purges-stop-history-clock.md) | fixed | `tests/cluster/test_purge_scope.py::test_purge_erases_the_objects_of_a_lost_history_segment` |
| G501 | [Import and export denied that a partition table exists](bugs/bug-G501-transfer-of-unlisted-partition.md) | fixed | `tests/cluster/transfer/test_export_history.py::test_transfers_a_partition_table_that_the_catalogs_omit` |
| G502 | [`SET DEFAULT` refused `IS NULL`, `NOT LIKE` and `COLLATE`](bugs/bug-G502-set-default-with-keyword.md) | fixed | `tests/cluster/test_dump_fidelity.py::test_dump_restores_defaults_with_keyword_operators` |
| G503 | [PostgreSQL's dump of `interval '1' month` did not restore](bugs/bug-G503-restore-of-interval-with-field.md) | fixed | `tests/cluster/test_dump_fidelity.py::test_restore_accepts_intervals_with_a_field` |
| G504 | [A default `nextval(CAST('name' AS regclass))` was dumped without its schema](bugs/bug-G504-dump-of-sequence-in-cast.md) | fixed | `tests/cluster/test_dump_fidelity.py::test_dump_qualifies_a_sequence_in_a_cast` |
| G601 | [The fence of a stalled candidate could replace an acknowledged slot](bugs/bug-G601-stalled-candidate-replaces-slot.md) | fixed | `models/replacement.pml` |
| H101 | [CREATE TABLE AS took its columns and its rows from two versions](bugs/bug-H101-table-from-query-mixes-versions.md) | fixed | `tests/cluster/test_nested_query_versions.py::test_table_from_a_query_notices_a_change_of_its_source` |
| H102 | [COPY of a partition sent one version's columns with the next one's rows](bugs/bug-H102-copy-of-partition-mixes-versions.md) | fixed | `tests/cluster/test_nested_query_versions.py::test_copy_of_a_partition_has_the_columns_of_its_rows` |
| H103 | [A slow clock dates a commit before earlier ones](bugs/bug-H103-commit-dated-in-the-past.md) | fixed | `tests/faults/test_history_clocks.py::test_clock_that_is_set_back_dates_no_commit_before_an_earlier_one` |
| H104 | [A replica's own clock decides whether it has replayed a time](bugs/bug-H104-replica-clock-decides-time.md) | fixed | `tests/faults/test_history_clocks.py::test_replica_finds_a_commit_by_the_time_of_the_primary` |
| H105 | [`pg_terminate_backend` did not end a commit whose uploads stalled](bugs/bug-H105-termination-did-not-end-commit.md) | fixed | `tests/cluster/test_terminated_commits.py::test_termination_rolls_back_a_commit_whose_uploads_stall` |
| H106 | [A cursor on the past does not defer the garbage of an expiry](bugs/bug-H106-past-cursor-is-not-pinned.md) | fixed | `tests/cluster/test_past_reads.py::test_cursor_on_the_past_defers_the_garbage_of_an_expiry` |
| H107 | [A message with a syntax error kept the effects of its earlier statements](bugs/bug-H107-syntax-error-kept-effects.md) | fixed | `tests/cluster/test_message_syntax.py::test_earlier_statement_has_no_effect` |
| H108 | [CREATE TABLE AS with a parameter as its position used today's columns](bugs/bug-H108-table-from-past-parameter.md) | fixed | `tests/cluster/test_nested_query_versions.py::test_table_from_a_position_in_a_parameter_has_the_past_columns` |
| H201 | [COPY of returned rows used the types from before a wait](bugs/bug-H201-copy-of-returned-rows.md) | fixed | `tests/cluster/test_nested_query_versions.py::test_copy_of_returned_rows_follows_a_type_change` |
| H203 | [The text of a date was accepted as an interval](bugs/bug-H203-date-is-read-as-interval.md) | fixed | `tests/cluster/test_statements.py::test_script_matches_postgres[stored_values]` |
| H204 | [An Execute message for a held cursor crashed the server](bugs/bug-H204-execute-of-held-cursor.md) | fixed | `tests/cluster/test_extended_protocol.py::test_replies_equal_those_of_postgres[execute_of_a_held_cursor]` |
| H301 | [A backup that lacked a slot passed `verify`, and its promotion discarded the later commits](bugs/bug-H301-backup-with-lost-slot.md) | fixed | `tests/faults/test_backup_damage.py::test_each_lost_slot_is_reported` |
| H302 | [A restored partition hides behind the detached table](bugs/bug-H302-restored-partition-is-hidden.md) | fixed | `tests/cluster/test_partition_tables.py` |
| H303 | [Import gave rows the IDs of other rows, from a pandas `RangeIndex`](bugs/bug-H303-import-invents-range-index.md) | fixed | `tests/cluster/transfer/test_import_writer_metadata.py::test_range_index_must_describe_the_file` |
| H304 | [RESTORE PARTITION empties a column that has replaced one of its name](bugs/bug-H304-restore-empties-replaced-column.md) | fixed | `tests/cluster/test_restore_meaning.py::test_partition_from_before_a_rewrite_is_refused` |
| H305 | [Import read Spark's intervals as seconds](bugs/bug-H305-import-reads-spark-interval.md) | fixed | `tests/cluster/transfer/test_import_writer_metadata.py::test_refuses_values_without_a_unit` |
| H306 | [RESTORE repeats IDs after two restarts, for an unowned sequence, or in a recreated table](bugs/bug-H306-restore-repeats-ids.md) | fixed | `tests/cluster/test_restore_meaning.py::test_restore_skips_each_value_from_before_a_restart` |
| H307 | [RESTORE drops a sequence whose owning column is newer](bugs/bug-H307-restore-drops-moved-sequence.md) | fixed | `tests/cluster/test_restore_meaning.py::test_sequence_outlives_a_newer_owning_column` |
| H308 | [A table with a domain over a recreated type cannot be restored](bugs/bug-H308-restore-of-nested-domain.md) | fixed | `tests/cluster/test_restore_meaning.py::test_recreated_domain_can_have_a_recreated_base` |
| H309 | [Beside another run, `backup` said that the source was restored](bugs/bug-H309-overlapping-backups.md) | fixed | `tests/faults/test_backup_damage.py::test_run_continues_after_another_has_overtaken_it` |
| H310 | [A backup with a lost or damaged snapshot or slot could not be repaired](bugs/bug-H310-backup-with-lost-snapshot.md) | fixed | `tests/faults/test_backup_damage.py::test_next_run_repairs_each_lost_or_damaged_object_of_the_log` |
| H311 | [RESTORE gives a table two constraints of one name](bugs/bug-H311-restore-repeats-constraint-name.md) | fixed | `tests/cluster/test_restore_meaning.py::test_constraint_with_the_name_of_a_foreign_key_is_refused` |
| H312 | [A dump omits the rows of a restored partition](bugs/bug-H312-dump-after-restored-partition.md) | fixed | `tests/cluster/test_partition_tables.py` |
| H313 | [A dump omitted release 1's indexes until their rebuild had ended](bugs/bug-H313-dump-omits-unfinished-index.md) | fixed | `tests/cluster/test_concurrent_index.py::test_dump_has_an_unfinished_index` |
| H314 | [A backup that was restored in place replayed a later primary's remaining slots](bugs/bug-H314-restored-backup-replays-later-primary.md) | fixed | `tests/faults/test_backup_damage.py::test_slots_of_a_later_primary_are_not_replayed_on_a_restored_backup` |
| H401 | [A statement that runs again as a whole never ended beside a writer of new rows](bugs/bug-H401-endless-restarts-on-new-rows.md) | fixed | `tests/cluster/test_statement_restarts.py::test_statement_ends_although_each_run_finds_another_changed_row` |
| H402 | [`LIMIT 1 FOR UPDATE` starved on a moving queue](bugs/bug-H402-for-update-starved-on-queue.md) | fixed | `tests/cluster/test_statement_restarts.py::test_statement_ends_although_each_run_finds_another_changed_row` |
| H403 | [`DO NOTHING` waited for a load of other rows](bugs/bug-H403-do-nothing-awaited-load.md) | fixed | `tests/cluster/test_upsert_locks.py::test_interleaving_equals_postgres` |
| H404 | [The bounds of a partition have no size limit](bugs/bug-H404-unbounded-partition-bounds.md) | fixed | `tests/cluster/test_long_definitions.py::test_value_of_a_bound_has_a_size_limit` |
| H405 | [CREATE TABLE AS truncated a parameter that was cast to a domain](bugs/bug-H405-create-table-as-truncates-parameter.md) | fixed | `tests/cluster/test_inferred_parameters.py::test_create_table_as_does_not_truncate_a_domain_parameter` |
| H406 | [`DO NOTHING` awaited only its first writer](bugs/bug-H406-do-nothing-awaited-one-writer.md) | fixed | `tests/cluster/test_upsert_locks.py::test_skip_awaits_the_writers_of_each_partition_and_key` |
| H501 | [An outer ORDER BY with fewer keys discarded the order of a sorted subquery](bugs/bug-H501-order-by-discards-input-order.md) | fixed | `tests/cluster/test_row_order.py::test_order_by_keeps_the_ties_of_its_sorted_input` |
| H502 | [nextval in a correlated subquery or in a UNION ALL was out of order](bugs/bug-H502-nextval-in-subquery-and-union.md) | fixed | `tests/cluster/test_row_order.py::test_correlated_subquery_calls_nextval_in_the_order_of_its_outer_rows` |
| H503 | [A subquery of a one-row INSERT read the previous row's currval](bugs/bug-H503-subquery-precedes-serial-default.md) | fixed | `tests/cluster/test_statements.py::test_script_matches_postgres[stored_values]` |
| H504 | [A term that both sides of OR share ran before its guards](bugs/bug-H504-shared-term-precedes-guards.md) | fixed | `tests/cluster/test_sql_differential.py::test_statements_match_postgres[guarded_values]` |
| H505 | [A long generate_series failed under a window or with a volatile bound](bugs/bug-H505-long-series-fails.md) | fixed | `tests/cluster/test_row_order.py::test_long_series_streams` |
| H506 | [`$1::varchar::domain` failed instead of truncating](bugs/bug-H506-cast-to-domain-does-not-truncate.md) | fixed | `tests/cluster/test_inferred_parameters.py::test_parameter_of_domain_type_is_not_truncated` |
| H507 | [After the entry of a partition table was deleted, an import into the parent skipped the file](bugs/bug-H507-import-after-deleted-partition-entry.md) | fixed | `tests/cluster/transfer/test_import_ledger.py::test_deleted_entry_of_a_partition_or_its_parent_applies_to_both` |
| H601 | [A purge follows a staging table that DELETE has emptied](bugs/bug-H601-delete-keeps-lineage.md) | fixed | `tests/cluster/test_purge_scope.py::test_purge_spares_a_table_that_only_shares_its_staging_table` |
| H602 | [RESTORE can exhaust the sequence of another user](bugs/bug-H602-restore-moves-foreign-sequence.md) | fixed | `tests/cluster/test_restore_meaning.py::test_restore_moves_no_sequence_of_another_user` |
| H603 | [A restored table and its staging table get different sequences](bugs/bug-H603-restored-tables-split-sequence.md) | fixed | `tests/cluster/test_restore_meaning.py::test_table_and_its_staging_table_share_their_sequence_again` |
| H604 | [RESTORE misses an owned sequence without a default, and a reversed one](bugs/bug-H604-restore-misses-owned-sequence.md) | fixed | `tests/cluster/test_restore_meaning.py::test_owned_sequence_follows_the_restored_values` |
| H605 | [RESTORE advances an unrelated sequence, or past a corrected setval](bugs/bug-H605-restore-advances-too-far.md) | fixed | `tests/cluster/test_restore_meaning.py::test_restore_skips_a_set_position_below_the_limit` |
| H606 | [RESTORE PARTITION misses a rewrite by release 3 across a drop](bugs/bug-H606-unrecorded-rewrite-of-dropped-table.md) | fixed | `tests/cluster/test_release_3_history.py::test_partition_is_restored_only_without_a_rewrite` |
| H607 | [RESTORE misses more expressions over a recreated enum](bugs/bug-H607-restore-ignores-named-enum.md) | fixed | `tests/cluster/test_restore_meaning.py::test_expression_that_names_a_recreated_enum_is_validated` |
| H701 | [ROLLBACK TO SAVEPOINT undid setval after an earlier ALTER SEQUENCE](bugs/bug-H701-savepoint-undoes-setval.md) | fixed | `tests/cluster/test_sequence_calls.py::test_setval_belongs_to_the_savepoint_of_the_last_alter_sequence` |
| H702 | [nextval repeated values after ALTER SEQUENCE and setval in one transaction](bugs/bug-H702-setval-after-alter-repeats-values.md) | fixed | `tests/cluster/test_sequence_calls.py::test_setval_after_alter_sequence_repeats_no_value_of_another_session` |
| H703 | [ATTACH refuses a default that a dump gives the parent later](bugs/bug-H703-dump-with-owned-sequence-default.md) | fixed | `tests/cluster/test_dumped_defaults.py::test_dump_restores_the_default_of_a_partition` |
| H704 | [FROM ONLY returns the rows of all partitions](bugs/bug-H704-only-reads-partitions.md) | fixed | `tests/cluster/test_dump_fidelity.py::test_only_follows_the_kind_in_the_catalogs` |
| H705 | [A type change validates a CHECK that its statement drops](bugs/bug-H705-check-of-dropped-column-validated.md) | fixed | `tests/cluster/test_statements.py::test_script_matches_postgres[combined_actions]` |
| H801 | [A backup of a backup with a lost slot lacked the later commits](bugs/bug-H801-copy-of-damaged-backup.md) | fixed | `tests/faults/test_backup_damage.py::test_copy_of_a_backup_with_a_lost_slot_is_refused` |
| H802 | [One commit under a fast clock postdated the later ones](bugs/bug-H802-fast-clock-postdates-commits.md) | fixed | `tests/faults/test_history_clocks.py::test_past_time_selects_the_rows_of_that_time` |
| H803 | [RESTORE failed after the loss of the sequence counters](bugs/bug-H803-restore-after-lost-counters.md) | fixed | `tests/faults/test_accepted_losses.py::test_tables_are_restored_after_the_loss_of_the_counters` |
| H804 | [A damaged identity in the target stopped every backup](bugs/bug-H804-damaged-identity-of-backup.md) | fixed | `tests/faults/test_backup_damage.py::test_next_run_repairs_each_lost_or_damaged_object_of_the_log` |
| H805 | [A slow clock changed AS OF a time after the last commit](bugs/bug-H805-slow-clock-after-last-commit.md) | fixed | `tests/faults/test_history_clocks.py::test_primary_with_a_wrong_clock_continues_the_time_of_its_predecessor` |
| J101 | [A volatile OFFSET or LIMIT was evaluated several times](bugs/bug-J101-volatile-offset-evaluated-twice.md) | fixed | `tests/cluster/test_sequence_calls.py::test_limit_and_offset_are_evaluated_once` |
| J102 | [Among equal workers of `LIMIT 1 FOR UPDATE`, some got no job](bugs/bug-J102-queue-worker-starves.md) | fixed | `tests/cluster/test_statement_restarts.py::test_new_worker_does_not_overtake_a_statement_with_many_restarts` |
| J103 | [Beside a statement with many restarts, `SKIP LOCKED` skipped free rows](bugs/bug-J103-exclusion-blocks-unrelated-rows.md) | fixed | `tests/cluster/test_statement_restarts.py::test_new_worker_does_not_overtake_a_statement_with_many_restarts` |
| J104 | [A `latest` read without `lease` took a truncated slot for the end of the log](bugs/bug-J104-stale-latest-read-without-lease.md) | fixed | `tests/faults/test_late_checkpoint.py::test_latest_read_without_the_lease_takes_no_truncated_slot_for_the_end` |
| J105 | [A purge leaves the blocks of a manifest whose loss only the collector has met](bugs/bug-J105-purge-misses-loss-in-collection.md) | fixed | `tests/cluster/test_purge_orphans.py::test_purge_erases_the_blocks_of_a_manifest_that_the_collector_has_missed` |
| J106 | [The definitions of an open transaction were outside the memory budget](bugs/bug-J106-uncommitted-bounds-outside-budget.md) | fixed | `tests/cluster/test_long_definitions.py::test_uncommitted_bounds_count_towards_the_budget` |
| J201 | [Batches that share a commit let an import double restored rows](bugs/bug-J201-shared-commit-hides-copy.md) | fixed | `tests/cluster/transfer/test_import_proof.py::test_entry_without_a_batch_hides_no_other_copy` |
| J202 | [A rename beside ADD PARTITION lets an import double a rebuilt table's rows](bugs/bug-J202-rename-hides-copied-rows.md) | fixed | `tests/cluster/transfer/test_import_proof.py::test_refuses_files_of_a_rebuilt_table` |
| J203 | [The deletion of a partition's or a parent's entry leaves the other one](bugs/bug-J203-deleted-entry-leaves-counterpart.md) | fixed | `tests/cluster/transfer/test_import_proof.py::test_corrected_file_loads_after_the_deletion_of_either_entry` |
| J204 | [`pg_restore --jobs` attached a partition's key before it existed](bugs/bug-J204-parallel-restore-attaches-key-early.md) | fixed | `tests/cluster/test_dump_fidelity.py::test_dump_has_the_dependencies_of_postgresql` |
| J205 | [A dump did not restore if a partition's default replaced that of a domain](bugs/bug-J205-domain-default-refuses-partition.md) | fixed | `tests/cluster/test_dump_fidelity.py::test_restore_accepts_a_partition_whose_default_replaces_that_of_a_domain` |
| J206 | [The documented restore of large tables failed on a `NOT VALID` check](bugs/bug-J206-large-restore-checks-old-rows.md) | fixed | `tests/cluster/test_dump_fidelity.py::test_documented_restore_of_large_tables_keeps_rows_that_precede_a_check` |
| J207 | [After a dump, an import skips the files of a dropped table of the same name](bugs/bug-J207-entries-of-dropped-namesake.md) | fixed | `tests/cluster/transfer/test_import_proof.py::test_refuses_the_entries_of_a_namesake_in_another_database` |
| J208 | [`key_column_usage` took quadratic time in the number of tables](bugs/bug-J208-key-column-usage-is-quadratic.md) | fixed | `tests/cluster/test_partition_catalogs.py::test_key_columns_do_not_pair_the_equal_names_of_all_tables` |
| J209 | [A restore silently dropped a partition's own default](bugs/bug-J209-restore-drops-partition-default.md) | fixed | `tests/cluster/test_dumped_defaults.py::test_restore_keeps_the_default_of_one_partition` |
| J211 | [Overlapping imports into two tables refuse every later one](bugs/bug-J211-overlapping-imports-refused.md) | fixed | `tests/cluster/transfer/test_import_proof.py::test_batch_that_spans_the_entry_of_another_table_is_its_own` |
| J301 | [A purge misses the staging table of rows that moved between partitions](bugs/bug-J301-purge-misses-moved-rows.md) | fixed | `tests/cluster/test_purge_scope.py::test_purge_follows_rows_between_partitions` |
| J302 | [An early purge keeps a later one from erasing the objects of a damaged table](bugs/bug-J302-early-purge-ends-orphan-search.md) | fixed | `tests/cluster/test_purge_orphans.py::test_early_purge_leaves_the_search_for_orphans_to_a_later_one` |
| J303 | [A restored table takes a copy of its sequence that another user owns](bugs/bug-J303-restore-takes-foreign-sequence.md) | fixed | `tests/cluster/test_restore_sequence_copies.py::test_identity_does_not_take_the_copy_of_another_user` |
| J304 | [RESTORE advances a sequence past an unrelated one that has had its name](bugs/bug-J304-restore-follows-namesake-sequence.md) | fixed | `tests/cluster/test_restore_sequence_copies.py::test_dropped_sequence_of_the_same_name_is_no_copy` |
| J305 | [Restored tables that shared a sequence return the same IDs](bugs/bug-J305-restored-tables-split-sequence.md) | fixed | `tests/cluster/test_restore_sequence_copies.py::test_tables_share_a_sequence_although_one_had_got_a_new_one` |
| J306 | [RESTORE PARTITION misses some rewrites by release 3](bugs/bug-J306-restore-misses-rewrite-of-release-3.md) | fixed | `tests/cluster/test_release_3_history.py::test_rewrite_of_an_empty_or_an_intermediate_table_is_noticed` |
| J307 | [A damaged unused manifest makes each purge of its table fail](bugs/bug-J307-damaged-unused-tree-blocks-purge.md) | fixed | `tests/cluster/test_purge_orphans.py::test_purge_erases_the_blocks_of_a_damaged_unused_manifest` |
| J401 | [A subquery read the previous row's currval](bugs/bug-J401-subquery-overtakes-sequence-call.md) | fixed | `tests/cluster/test_sequence_calls.py::test_subquery_that_would_overtake_a_sequence_call_is_refused` |
| J402 | [A type change validated keys and generated columns that its statement drops](bugs/bug-J402-type-change-validates-dropped-constraints.md) | fixed | `tests/cluster/test_statements.py::test_script_matches_postgres[combined_actions]` |
| J403 | [A second setval after ALTER SEQUENCE repeated the values of other sessions](bugs/bug-J403-second-setval-repeats-values.md) | fixed | `tests/cluster/test_sequence_calls.py::test_second_setval_cannot_return_to_the_values_of_other_sessions` |
| J404 | [A filter reordered the rows of a set-returning function](bugs/bug-J404-filter-reorders-function-rows.md) | fixed | `tests/cluster/test_function_rows.py::test_filter_keeps_the_order_of_the_elements` |
| J405 | [jsonb_array_elements in FROM needed a copy of the document for each element](bugs/bug-J405-elements-copy-their-document.md) | fixed | `tests/cluster/test_function_rows.py::test_elements_need_no_copy_of_their_document` |
| J501 | [A time between a step back of the clock and the next commit was not refused](bugs/bug-J501-time-before-next-commit.md) | fixed | `tests/faults/test_history_clocks.py::test_time_that_the_primaries_have_shown_twice_is_refused` |
| J502 | [A wrong `Date` during a takeover overruled a correct clock](bugs/bug-J502-wrong-date-at-takeover.md) | fixed | `tests/unit/replication/commit_clock_test.cpp::a_store_that_jumps_at_the_takeover_does_not_overrule_a_standby` |
| J503 | [A late upload of a failed statement kept an erased value](bugs/bug-J503-late-upload-of-failed-statement.md) | fixed | `tests/faults/test_late_uploads.py::test_upload_of_a_failed_statement_that_lands_after_both_sweeps_is_deleted` |
| J504 | [A backup lacked the blocks of a returned manifest](bugs/bug-J504-blocks-of-returned-manifest.md) | fixed | `tests/faults/test_accepted_losses.py::test_blocks_of_a_returned_manifest_reach_the_backup_through_its_successor` |
| J601 | [With a `lock_timeout`, `SKIP LOCKED` skipped free rows](bugs/bug-J601-lock-timeout-skips-free-rows.md) | fixed | `tests/cluster/test_statement_restarts.py::test_new_worker_does_not_overtake_a_statement_with_many_restarts` |
| J602 | [Queue workers got 40P01 beside a producer that updates their counter](bugs/bug-J602-exclusion-causes-deadlocks.md) | fixed | `tests/cluster/test_statement_restarts.py::test_delay_of_a_new_writer_causes_no_deadlock` |
| J603 | [Beside a worker with `NOWAIT`, a statement restarted for ever and delayed all other writers](bugs/bug-J603-nowait-prolongs-exclusion.md) | fixed | `tests/cluster/test_statement_restarts.py::test_new_worker_does_not_overtake_a_statement_with_many_restarts` |
| J604 | [A restore dropped a partition's `nextval` default without a warning](bugs/bug-J604-restore-drops-nextval-default.md) | fixed | `tests/cluster/test_dumped_defaults.py::test_restore_keeps_the_default_of_one_partition` |
| J605 | [Domains were outside the memory budget and the version cache](bugs/bug-J605-domains-outside-budget.md) | fixed | `tests/cluster/test_long_definitions.py::test_uncommitted_domains_count_towards_the_budget` |
| J606 | [An open transaction kept evicted table versions outside the budget](bugs/bug-J606-transaction-keeps-versions-outside-budget.md) | fixed | `tests/cluster/test_long_definitions.py::test_versions_that_a_transaction_keeps_count_towards_the_budget` |
| J701 | [RESTORE ignores the setval that followed the load of the restored rows](bugs/bug-J701-restore-ignores-setval-of-restored-rows.md) | fixed | `tests/cluster/test_restore_meaning.py::test_restore_skips_a_set_position_below_the_limit` |
| J702 | [DROP TABLE and RESTORE in one transaction repeat IDs](bugs/bug-J702-drop-and-restore-in-one-transaction.md) | fixed | `tests/cluster/test_restore_sequence_copies.py::test_restore_skips_the_values_of_a_copy_that_its_transaction_has_dropped` |
| J703 | [A column's new sequence splits a shared one at a restore](bugs/bug-J703-owned-successor-splits-sequence.md) | fixed | `tests/cluster/test_restore_sequence_copies.py::test_sequence_of_another_column_does_not_replace_a_shared_one` |
| J704 | [RESTORE takes the serial sequence of an unrelated table](bugs/bug-J704-restore-spreads-wrong-default.md) | fixed | `tests/cluster/test_restore_sequence_copies.py::test_sequence_of_another_column_does_not_replace_a_shared_one` |
| J705 | [RESTORE exhausts a sequence whose setval to the limit was corrected](bugs/bug-J705-restore-undoes-restart-after-setval.md) | fixed | `tests/cluster/test_restore_sequence_copies.py::test_restore_ignores_an_earlier_setval_to_the_limit` |
| J706 | [A cached plan misses the rename of a table in a view's constant](bugs/bug-J706-cached-view-plan-keeps-name.md) | fixed | `tests/cluster/test_view_dependencies_on_names.py::test_cached_plan_follows_the_rename_of_a_named_table` |
| J707 | [The whole row of a table in a join with an alias shows a dropped column](bugs/bug-J707-whole-row-in-aliased-join.md) | fixed | `tests/cluster/test_statements.py::test_script_matches_postgres[rows_in_joins]` |
| J708 | [The statement in import's error confirms a discarded file](bugs/bug-J708-confirmation-copies-discarded-file.md) | fixed | `tests/cluster/transfer/test_import_archive.py::test_confirmation_omits_a_discarded_file` |
| J709 | [The purge of a dropped partition's name misses it if a table has also had that name](bugs/bug-J709-purge-of-partition-with-namesake.md) | fixed | `tests/cluster/test_purge_scope.py::test_purge_of_a_namesake_follows_that_of_the_former_parent` |
| J710 | [One corrupt read lets a purge delete the blocks of another table](bugs/bug-J710-corrupt-read-deletes-live-blocks.md) | fixed | `tests/cluster/test_purge_orphans.py::test_corrupt_read_deletes_no_block_of_another_table` |
| J711 | [A purge leaves the blocks of a manifest that reads as corrupt only in its plan](bugs/bug-J711-corrupt-reads-leave-erased-value.md) | fixed | `tests/cluster/test_purge_orphans.py::test_corrupt_reads_leave_no_erased_value` |
| J712 | [RESTORE PARTITION misses a rewrite by release 3 beside a TRUNCATE or a first INSERT](bugs/bug-J712-rewrite-beside-row-change.md) | fixed | `tests/cluster/test_release_3_history.py::test_rewrite_beside_a_truncation_is_noticed` |
| J801 | [The check of J401 refuses statements that had the right answer](bugs/bug-J801-unused-subquery-refuses-sequence-call.md) | fixed | `tests/cluster/test_sequence_calls.py::test_subquery_in_an_unused_branch_does_not_fail` |
| J802 | [An assigned subquery or a WITH query read the previous currval](bugs/bug-J802-assigned-subquery-overtakes-sequence-call.md) | fixed | `tests/cluster/test_sequence_calls.py::test_subquery_that_would_overtake_a_sequence_call_is_refused` |
| J803 | [The column of jsonb_array_elements in FROM was not named value](bugs/bug-J803-json-elements-lack-value-column.md) | fixed | `tests/cluster/test_function_rows.py::test_column_of_json_elements_is_named_value` |
| J804 | [UPDATE ... FROM expanded documents that join no target row](bugs/bug-J804-update-expands-unjoined-documents.md) | fixed | `tests/cluster/test_function_rows.py::test_change_expands_only_the_documents_of_its_target_rows` |
| J805 | [USING could not read a generated column whose input its statement drops](bugs/bug-J805-using-cannot-read-cascaded-column.md) | fixed | `tests/cluster/test_statements.py::test_script_matches_postgres[combined_actions]` |
| J901 | [Beside a worker with `FOR SHARE`, a statement restarted for ever and delayed all other writers](bugs/bug-J901-for-share-prolongs-exclusion.md) | fixed | `tests/cluster/test_statement_restarts.py::test_new_worker_does_not_overtake_a_statement_with_many_restarts` |
| J902 | [After the loss of the counters, RESTORE left a sequence below the restored rows](bugs/bug-J902-restore-after-lost-counters-repeats-ids.md) | fixed | `tests/faults/test_accepted_losses.py::test_restore_passes_on_the_loss_of_the_position_at_its_version` |
| J903 | [Many open transactions kept evicted table versions outside the budget](bugs/bug-J903-transactions-keep-versions.md) | fixed | `tests/cluster/test_version_memory.py` |
| J904 | [A domain took twice its counted size](bugs/bug-J904-domains-take-twice-their-size.md) | fixed | `tests/cluster/test_long_definitions.py::test_uncommitted_domains_count_towards_the_budget` |
| J951 | [Two corrupt reads of a former manifest let a purge keep the value](bugs/bug-J951-corrupt-reads-of-former-version.md) | fixed | `tests/cluster/test_purge_orphans.py::test_corrupt_reads_of_a_former_version_leave_no_erased_value` |
| J952 | [Candidates that started together exceeded the request limit](bugs/bug-J952-candidates-start-together.md) | fixed | `tests/faults/test_store_behavior.py::test_candidates_that_start_together_stay_within_the_limit` |
| K101 | [An object that returned to the source never reached the backup](bugs/bug-K101-returned-object-not-backed-up.md) | fixed | `tests/faults/test_accepted_losses.py::test_object_that_returns_to_the_source_reaches_the_backup` |
| K102 | [A backup of a busy source with a damaged object never gave up](bugs/bug-K102-blocked-backup-never-ends.md) | fixed | `tests/faults/test_backup_damage.py::test_new_commits_do_not_prolong_a_run_that_meets_a_damaged_object` |
| K103 | [A replica of a backup with a lost slot answered from before the gap](bugs/bug-K103-replica-of-damaged-backup.md) | fixed | `tests/faults/test_backup_damage.py::test_replica_refuses_a_backup_with_a_lost_slot` |
| K104 | [A purge was counted before the sweep of a crashed primary's uploads](bugs/bug-K104-purge-counted-before-sweep.md) | fixed | `tests/faults/test_late_uploads.py::test_purge_is_counted_after_the_sweep_of_a_crashed_primary` |
| K201 | [lastval ignored the removal of its sequence and of the privilege](bugs/bug-K201-lastval-ignores-drop-and-revoke.md) | fixed | `tests/cluster/test_sequence_calls.py::test_lastval_needs_its_sequence_and_a_privilege` |
| K202 | [IN compared a volatile operand in another order than PostgreSQL](bugs/bug-K202-order-of-in-comparisons.md) | fixed | `tests/cluster/test_sequence_calls.py::test_volatile_operand_of_in_is_compared_in_the_order_of_postgresql` |
| K203 | [FOR UPDATE with WITH TIES did not lock the rows that OFFSET skips](bugs/bug-K203-with-ties-skips-unlocked-rows.md) | fixed | `tests/cluster/test_lock_waits.py::test_rows_before_the_offset_are_locked` |
| K204 | [first_value over a window lost the order of a sorted input](bugs/bug-K204-window-loses-order-of-peers.md) | fixed | `tests/cluster/test_row_order.py::test_window_reads_peers_in_the_order_of_its_sorted_input` |
| K301 | [An import doubled the rows of a staging table whose entries were deleted](bugs/bug-K301-deleted-staging-entries.md) | fixed | `tests/cluster/transfer/test_import_archive.py::test_refuses_files_of_a_staging_table_without_entries` |
| K302 | [The purge of a dropped table's partition succeeds and purges nothing](bugs/bug-K302-purge-of-partition-of-dropped-table.md) | fixed | `tests/cluster/test_purge_scope.py::test_purge_names_the_dropped_table_of_a_partition` |
| K303 | [An unqualified name misses the history of a dropped schema](bugs/bug-K303-history-of-dropped-schema.md) | fixed | `tests/cluster/test_past_reads.py::test_name_of_a_partition_in_a_dropped_schema_precedes_that_of_a_later_schema` |
| K304 | [RESTORE PARTITION is refused after release 3 has added a key](bugs/bug-K304-restore-refused-after-key-of-release-3.md) | fixed | `tests/cluster/test_release_3_history.py::test_partition_is_restored_across_a_new_key` |
| K305 | [A generated key name repeats that of another constraint](bugs/bug-K305-generated-key-name-repeats.md) | fixed | `tests/cluster/test_statements.py::test_script_matches_postgres[generated_key_names]` |
| K306 | [An open CREATE TABLE ... LIKE blocks the restart of its source's sequence](bugs/bug-K306-default-blocks-restart.md) | fixed | `tests/cluster/test_sequence_name_locks.py::test_open_copy_of_a_default_does_not_delay_a_restart` |
| K307 | [A restored identity column keeps a narrower sequence](bugs/bug-K307-restored-identity-keeps-narrow-sequence.md) | fixed | `tests/cluster/test_restore_meaning.py::test_identity_sequence_gets_the_restored_type_of_its_column` |
| K308 | [RESTORE TABLE says that a partition did not exist](bugs/bug-K308-restore-of-partition-table-names-no-parent.md) | fixed | `tests/cluster/test_restore_meaning.py::test_restore_of_a_partition_table_names_its_parent` |
| K310 | [A restore by an owner without USAGE leaves a sequence that repeats IDs](bugs/bug-K310-restore-without-usage-repeats-ids.md) | fixed | `tests/cluster/test_restore_sequence_copies.py::test_restore_without_usage_is_refused_if_ids_would_repeat` |
| K311 | [A restored sequence shows a last_value beyond its limit](bugs/bug-K311-restored-sequence-beyond-limit.md) | fixed | `tests/cluster/test_restore_sequence_copies.py::test_exhausted_sequence_is_restored_at_its_limit` |
| K401 | [Table versions held map pages that no cache counted](bugs/bug-K401-map-pages-outside-the-cache.md) | fixed | `tests/unit/cache/memory_cache_test.cpp::bounds_the_map_pages_that_its_table_versions_hold` |
| K501 | [JSON functions expanded a value outside the memory budget](bugs/bug-K501-json-functions-outside-budget.md) | fixed | `tests/faults/test_resident_size.py::test_expanded_value_stays_within_the_documented_size` |
| K502 | [An error that quoted a large value took 40 times its size](bugs/bug-K502-error-message-outside-budget.md) | fixed | `tests/faults/test_resident_size.py::test_expanded_value_stays_within_the_documented_size` |
| K503 | [An upsert that changed a key refused a later row with the former key](bugs/bug-K503-upsert-of-former-key.md) | fixed | `tests/cluster/test_upsert_keys.py` |
| M94 | [Index builds exceeded the documented memory](bugs/bug-M94-index-builds-outside-budget.md) | fixed | `tests/faults/test_resident_size.py::test_blocking_build_of_a_large_partition_stays_within_the_documented_size` |
| Q46 | [An outer column in an outer join or a window works only on the lookup path](bugs/bug-Q46-outer-columns-in-joins-and-windows.md) | fixed | `tests/cluster/test_sql_differential.py::test_statements_match_postgres[outer_join_subqueries]` |
| Q99 | [A condition on the result of EXCEPT fails for a removed row](bugs/bug-Q99-condition-below-except.md) | fixed | `tests/cluster/test_except_conditions.py::test_condition_does_not_fail_for_removed_row` |
| V132 | [the purge of a detached partition left its keys in the former parent](bugs/bug-V132-purge-leaves-merged-entries.md), whose remainder was F609 | fixed | `tests/cluster/test_merged_index.py::test_purge_finds_the_former_parent_after_the_detach_and_the_segments_have_expired` |
| V231 | The same bug as F803 | fixed | `tests/cluster/transfer/test_import_ledger.py::test_refuses_files_whose_rows_came_through_a_staging_table` |
| Y101 | [`CREATE INDEX CONCURRENTLY` never ended beside loaders in two partitions](bugs/bug-Y101-index-build-needs-all-partitions.md) | fixed | `tests/cluster/test_concurrent_index.py::test_build_needs_no_two_busy_partitions_at_once` |
| Y102 | [`LIMIT 1 FOR UPDATE NOWAIT` restarted without end](bugs/bug-Y102-nowait-restarts-without-end.md) | fixed | `tests/cluster/test_statement_restarts.py::test_every_kind_of_row_lock_delays_new_writers_after_many_restarts` |
| Y103 | [A statement that locks partitions restarted without end](bugs/bug-Y103-partition-locks-restart-without-end.md) | fixed | `tests/cluster/test_statement_restarts.py::test_every_kind_of_row_lock_delays_new_writers_after_many_restarts` |
| Y104 | [Two definitions of a sequence discard each other's reserved range](bugs/bug-Y104-definitions-discard-reserved-range.md) | fixed | `tests/cluster/test_sequences.py::test_sessions_with_different_options_share_the_reserved_range` |
| Y105 | [nextval gets the error of a reservation under another definition](bugs/bug-Y105-nextval-gets-error-of-other-definition.md) | fixed | `tests/cluster/test_sequences.py::test_widened_sequence_ignores_the_errors_of_other_sessions` |
| Y106 | [`DO NOTHING` did not await a small deletion in a loaded partition](bugs/bug-Y106-skip-passes-deletion-in-loaded-partition.md) | fixed | `tests/cluster/test_upsert_locks.py::test_skip_awaits_a_small_deletion_after_a_load_of_one_partition` |
| Y107 | [A former primary with a wrong clock was not overruled in its next term](bugs/bug-Y107-former-primary-keeps-wrong-clock.md) | fixed | `tests/unit/replication/commit_clock_test.cpp::a_former_holder_with_a_wrong_clock_is_overruled_in_its_next_term` |
| Y201 | [An import skipped the files of a dropped partition table of the same name](bugs/bug-Y201-entries-of-dropped-partition.md) | fixed | `tests/cluster/transfer/test_import_ledger.py::test_refuses_the_entries_of_a_dropped_partition_table` |
| Y202 | [An import stored a missing pandas timestamp as -infinity](bugs/bug-Y202-missing-timestamp-as-infinity.md) | fixed | `tests/cluster/transfer/test_import_times.py::test_lowest_integer_is_not_read_as_negative_infinity` |
| Y203 | [Dumped roles lost SUPERUSER, and an MD5 verifier became the password](bugs/bug-Y203-restore-of-roles.md) | fixed | `tests/cluster/test_roles.py::test_md5_verifier_does_not_become_the_password` |
| Y301 | [An index merge commits erased keys after the purge](bugs/bug-Y301-merge-outlasts-erasure.md) | fixed | `tests/cluster/test_purge_orphans.py::test_merge_that_outlasts_the_erasure_of_all_rows_is_discarded` |
| Y302 | [A merged index segment that has lost a shard is never built again](bugs/bug-Y302-lost-shard-not-rebuilt.md) | fixed | `tests/cluster/test_merged_index.py::test_merged_segment_with_a_lost_shard_is_built_again` |
| Y303 | [An erased key stays in the bounds of a detached partition](bugs/bug-Y303-deleted-value-in-received-files.md) | fixed | `tests/cluster/test_purge_receivers.py::test_purge_rewrites_a_table_that_has_received_a_deleted_value` |
| Y304 | [After a failure, the same `reincarnate --accept-loss-at-lsn` command was refused](bugs/bug-Y304-repeated-reincarnation-refuses-its-option.md) | fixed | `tests/faults/test_repeated_reincarnation.py` |
| Y305 | [A backup of a copy connected to the primary of the original](bugs/bug-Y305-backup-of-copy-connects-to-original.md) | fixed | `tests/faults/test_backup_link.py` |
| Y306 | [Damaged transfers made `verify` and `reincarnate` call an intact log incomplete](bugs/bug-Y306-damaged-transfers-fail-log-audit.md) | fixed | `tests/faults/test_backup_damage.py::test_damaged_transfer_of_each_slot_is_repeated` |
| Y307 | [A purge skips the block of a clone that existed within one transaction](bugs/bug-Y307-purge-skips-unused-tree.md) | fixed | `tests/unit/history/history_test.cpp::a_purge_takes_an_unused_tree_without_the_children_that_another_table_needs` |
| Y308 | [A purge misses a staging table once the exchange is older than the history](bugs/bug-Y308-purge-forgets-expired-transfer.md) | fixed | `tests/cluster/test_purge_receivers.py::test_purge_ends_the_versions_of_a_receiver_after_the_transfer_has_expired` |
| Y309 | [The promotion of a backup overwrote the checkpoint of the backup that followed it](bugs/bug-Y309-promotion-overwrites-following-backup.md) | fixed | `tests/faults/test_backup_damage.py::test_copy_of_a_backup_is_unchanged_by_the_promotion_of_its_source` |
| Y310 | [On a replica of a backup, AS OF a later time omitted commits](bugs/bug-Y310-as-of-after-backup-position.md) | fixed | `tests/cluster/test_backup_replica.py::test_time_after_the_last_commit_of_the_backup_is_refused` |
| Y311 | [The history hid a change of a table behind an added or dropped partition](bugs/bug-Y311-history-hides-table-change.md) | fixed | `tests/cluster/test_history.py::test_partition_rows_hide_no_change_of_the_table` |
| Y312 | [RESTORE PARTITION gave NULL to a later column with a volatile or long default](bugs/bug-Y312-restore-omits-volatile-default.md) | fixed | `tests/cluster/test_restore_meaning.py::test_partition_from_before_a_default_without_one_value_is_refused` |
| Y401 | [A sequence repeats the values that other sessions take during a RESTORE](bugs/bug-Y401-restore-repeats-concurrent-values.md) | fixed | `tests/cluster/test_concurrent_sequence_restore.py::test_restored_sequence_follows_the_values_of_other_sessions` |
| Y402 | [A JSON expansion with a join condition ignores the guard in WHERE](bugs/bug-Y402-join-condition-loses-document-guard.md) | fixed | `tests/cluster/test_function_rows.py::test_conditions_on_a_table_guard_the_expansion_of_its_documents` |
| Y403 | [A LEFT JOIN fails with 0A000 for a subquery in its condition](bugs/bug-Y403-subquery-in-outer-join-condition.md) | fixed | `tests/cluster/test_sql_differential.py::test_statements_match_postgres[outer_join_subqueries]` |
| Y404 | [currval in a WITH query or a set-returning call precedes an earlier nextval](bugs/bug-Y404-currval-precedes-earlier-call.md) | fixed | `tests/cluster/test_sequence_calls.py::test_subquery_that_would_overtake_a_sequence_call_is_refused` |
| Y405 | [A join with an alias loses the primary keys of its tables](bugs/bug-Y405-aliased-join-loses-primary-keys.md) | fixed | `tests/cluster/test_statements.py::test_script_matches_postgres[rows_in_joins]` |
| Y406 | [`array = ALL (correlated subquery)` took a NULL array for another value](bugs/bug-Y406-null-array-in-correlated-comparison.md) | fixed | `tests/cluster/test_sql_differential.py::test_statements_match_postgres[array_subqueries]` |
| Y501 | [A constant term makes a LEFT JOIN with a subquery quadratic](bugs/bug-Y501-constant-term-loses-hash-join.md) | fixed | `tests/cluster/test_sql_differential.py::test_statements_match_postgres[outer_join_subqueries]` |
| Y502 | [An inlined subquery reads the nextval of a later row](bugs/bug-Y502-inlined-subquery-after-variable-write.md) | fixed | `tests/cluster/test_sequence_calls.py::test_subquery_that_would_overtake_a_sequence_call_is_refused` |
| Y503 | [nextval of a column overtakes the lastval of earlier rows](bugs/bug-Y503-variable-write-overtakes-lastval.md) | fixed | `tests/cluster/test_sequence_calls.py::test_write_for_one_row_is_ordered_with_the_reads_of_other_rows` |
| Y504 | [The history showed `DROP TABLE` for a table that had lost only a partition](bugs/bug-Y504-history-names-drop-table.md) | fixed | `tests/cluster/test_history.py::test_partition_rows_hide_no_change_of_the_table` |
| Y505 | [WHERE does not guard a JSON expansion in a correlated or locking query](bugs/bug-Y505-document-guard-in-subquery-and-lock.md) | fixed | `tests/cluster/test_function_rows.py::test_conditions_guard_an_expansion_that_stays_in_its_join` |
| Y601 | [After a reverted type change, a named statement misread a described type](bugs/bug-Y601-reverted-type-change.md) | fixed | `tests/cluster/test_migrated_types.py::test_reverted_migration_misreads_no_described_type` |
| Y602 | [A cached COPY description was missed after ATTACH or DETACH](bugs/bug-Y602-cached-copy-types-of-partition.md) | fixed | `tests/cluster/test_migrated_types.py::test_cached_description_follows_the_name_of_a_partition` |
| Y603 | [An import deadlocked with itself behind a small pool](bugs/bug-Y603-import-deadlock-in-pool.md) | fixed | `tests/cluster/transfer/test_import_proof.py::test_batch_reads_its_proof_on_its_own_connection` |
| Y604 | [A restored partition's CHECK kept outdated bounds](bugs/bug-Y604-bounds-of-restored-check.md) | fixed | `tests/cluster/test_dumped_defaults.py::test_restore_keeps_the_check_of_single_partitions` |
| Y701 | [A purge misses a receiver that was emptied and then restored](bugs/bug-Y701-purge-misses-restored-receiver.md) | fixed | `tests/cluster/test_purge_receivers.py::test_purge_rewrites_a_receiver_that_was_emptied_and_restored` |
| Y703 | [A purge failed with 42P01 for a staging table that a job dropped meanwhile](bugs/bug-Y703-purge-reports-dropped-receiver.md) | fixed | `tests/cluster/test_purge_changed_receivers.py::test_purge_can_be_retried_if_the_receiver_loses_its_name` |
| Y704 | [A purge is counted before the orphans of a running search are deleted](bugs/bug-Y704-purge-counted-before-orphans.md) | fixed | `tests/unit/history/orphan_search_test.cpp::counts_the_searched_purges_after_their_orphans_and_ends_after_a_day` |
| Y705 | [A restarted candidate with a fast clock overruled the store](bugs/bug-Y705-fast-candidate-overrules-store.md) | fixed | `tests/unit/replication/commit_clock_test.cpp::the_served_time_of_a_fast_clock_does_not_confirm_that_clock` |
| Y706 | [Every purge failed with 40001 after a receiver had dropped an emptied partition](bugs/bug-Y706-purge-fails-for-absent-partition.md) | fixed | `tests/cluster/test_purge_changed_receivers.py::test_purge_succeeds_after_the_removal_of_an_emptied_partition` |
| Y801 | [A row at the limit makes RESTORE exhaust a sequence](bugs/bug-Y801-sentinel-row-exhausts-sequence.md) | fixed | `tests/cluster/test_restore_sequence_copies.py::test_restore_ignores_special_rows_at_or_beyond_the_limit` |
| Y802 | [A sequence that was changed to NO CYCLE returns to low values at a takeover](bugs/bug-Y802-reservation-cycles-in-advance.md) | fixed | `tests/cluster/test_sequences.py::test_reservation_does_not_cycle_in_advance` |
| Y803 | [RESTORE repeats concurrent values after CREATE TABLE or a forward setval](bugs/bug-Y803-restore-misses-recreated-table-and-setval.md) | fixed | `tests/cluster/test_concurrent_sequence_restore.py::test_restored_sequence_follows_a_block_that_another_session_has_reserved` |
| Y804 | [RESTORE PARTITION refused a later column of a domain, and a table from LIKE](bugs/bug-Y804-false-refusal-of-partition-restore.md) | fixed | `tests/cluster/test_restore_meaning.py::test_domain_of_a_later_column_decides_about_null` |
| Y901 | [The history showed a partition that was dropped and created again as `MAINTENANCE`](bugs/bug-Y901-replaced-partition-shown-as-maintenance.md) | fixed | `tests/cluster/test_history.py::test_partition_rows_hide_no_change_of_the_table` |
| Y902 | [After a rename of the parent, an import skipped a dropped partition's files](bugs/bug-Y902-dropped-partition-of-renamed-table.md) | fixed | `tests/cluster/transfer/test_import_ledger.py::test_refuses_the_entries_of_a_dropped_partition_after_a_rename` |
| Y903 | [A detached table kept the restored CHECK of other partitions](bugs/bug-Y903-detached-check-of-other-partition.md) | fixed | `tests/cluster/test_dumped_defaults.py::test_restore_keeps_the_check_of_single_partitions` |
| Z101 | [The first primary after reincarnate follows its wrong clock](bugs/bug-Z101-incarnation-forgets-clock.md) | fixed | `tests/faults/test_history_clocks.py::test_first_primary_of_an_incarnation_continues_the_time` |
| Z102 | [AS OF now() on the primary omits an acknowledged commit](bugs/bug-Z102-now-precedes-commit.md) | fixed | `tests/faults/test_history_clocks.py::test_present_time_selects_a_commit_that_is_dated_ahead_of_the_clock` |
| Z201 | [Dropping thousands of large definitions at once fails with 53200](bugs/bug-Z201-large-drop-exceeds-budget.md) | not a bug | `tests/cluster/test_version_memory.py::test_statement_with_too_many_tables_changes_nothing` |
| Z202 | [Open cursors kept table versions outside the budget](bugs/bug-Z202-cursors-keep-versions.md) | fixed | `tests/cluster/test_version_memory.py::test_versions_of_open_cursors_add_up` |
| Z301 | [Dropping a primary key breaks a view with a whole row under an outer join](bugs/bug-Z301-dropped-key-breaks-whole-row.md) | fixed | `tests/cluster/test_statements.py::test_script_matches_postgres[rows_in_joins]` |
| Z302 | [IN evaluated the items after its first match](bugs/bug-Z302-in-list-evaluates-later-items.md) | fixed | `tests/cluster/test_sql_differential.py::test_statements_match_postgres[guarded_values]` |
| Z303 | [A conditional nextval overtakes the calls of earlier rows](bugs/bug-Z303-sequence-calls-run-by-chunk.md) | fixed | `tests/cluster/test_sequence_calls.py::test_write_for_one_row_is_ordered_with_the_reads_of_other_rows` |
| Z401 | [A driver's retry of a binary COPY stored wrong values](bugs/bug-Z401-cached-copy-types.md) | fixed | `tests/cluster/test_migrated_types.py::test_binary_copy_that_repeats_a_cached_description_ends_the_connection` |
| Z402 | [An import loaded a file again whose rows another COPY had added meanwhile](bugs/bug-Z402-copy-during-import.md) | fixed | `tests/cluster/transfer/test_import_proof.py::test_refuses_the_rows_of_an_older_entry_that_arrive_during_an_import` |
| Z403 | [The documented copy of roles lost the membership of a name with ` GRANTED BY `](bugs/bug-Z403-role-name-with-granted-by.md) | fixed | `tests/cluster/test_pg_dump.py::test_documented_copy_of_roles_keeps_a_name_with_keywords` |
| Z404 | [The catalogs omitted the foreign keys of a partition table](bugs/bug-Z404-foreign-keys-of-partitions.md) | fixed | `tests/cluster/test_dump_fidelity.py::test_catalogs_show_the_foreign_keys_of_a_partition` |

## Fixed: found between releases 2 and 3

| ID | Bug | State | Test |
|---|---|---|---|
| Q96 | [A guard that calls a function runs after the condition that it guards](bugs/bug-Q96-guard-that-calls-a-function.md) | fixed | `tests/cluster/test_refused_forms.py::test_outer_condition_stays_outside_materialized_query` |
| Q124 | [An IN list of one item does not match an equality key](bugs/bug-Q124-false-errors-of-in-lists.md) | fixed | `tests/cluster/test_refused_forms.py::test_gives_the_values_of_postgresql` |
| V05 | [EXISTS does not end a recursion that it reads through a query with two references](bugs/bug-V05-recursion-through-named-query.md) | fixed | `tests/cluster/test_refused_forms.py::test_exists_ends_a_recursion_through_another_named_query` |
| V204 | [Views and CREATE TABLE AS dropped the domains of columns](bugs/bug-V204-domains-of-outputs.md) | fixed | `tests/cluster/statement_scripts/domain_outputs.sql`, `tests/cluster/test_feature_combinations.py::test_table_from_query_keeps_the_domain_of_a_cast` |
| V241 | [A burst of more than 128 connections waited for a second](bugs/bug-V241-listen-backlog.md) | fixed | |
| V251 | [An erased key stayed in `residency-plan`](bugs/bug-V251-erased-key-in-residency-plan.md) | fixed | |
| V252 | [The dependents of a table that `reincarnate` dropped were unusable](bugs/bug-V252-dependents-of-a-lost-table.md) | fixed | |
| V253 | [`fenceline_erased_purges` rose while the bucket still had the value](bugs/bug-V253-purge-counted-before-deletion.md) | fixed | |
| V281 | [REVOKE from an owner had no effect, and a former owner kept its grants](bugs/bug-V281-revoke-from-owner.md) | fixed | |
| V282 | [A GRANT that named REFERENCES, TRIGGER or MAINTAIN failed](bugs/bug-V282-references-privilege.md) | fixed | |
| V283 | [A CHECK with a guard refused valid rows](bugs/bug-V283-guard-in-check.md) | fixed | |
| V284 | [LOCK TABLE kept the old definitions of tables that it did not name](bugs/bug-V284-lock-keeps-other-definitions.md) | fixed | |
| V285 | [RESTORE PARTITION and partition bounds skipped the constraints of a domain](bugs/bug-V285-unchecked-domain-values.md) | fixed | |
| V286 | [ALTER COLUMN TYPE left a CHECK violated, or failed for a generated column](bugs/bug-V286-type-change-checks.md) | fixed | |
| V287 | [A foreign key check read the referenced table again for each chunk of keys](bugs/bug-V287-foreign-key-chunks.md) | fixed | |
| I120 | [Import loaded a grand total after a missed subtotal](bugs/bug-I120-grand-total-after-missed-subtotal.md) | fixed | `tests/cluster/transfer/test_import_row_structure.py::test_refuses_the_totals_of_a_spreadsheet`, `test_refuses_a_grand_total_above_a_numeric_footer` |
| I121 | [Import stored the escapes of COPY's text format unless the delimiter was a tab](bugs/bug-I121-copy-text-with-other-delimiter.md) | fixed | `tests/cluster/transfer/test_import_fidelity.py::test_an_ambiguous_file_needs_the_option_that_the_error_names`, `test_refuses_control_sequences_beside_a_value_in_quotes` |
| L58 | [A cleanly stopped primary of release 1 is never forgotten](bugs/bug-L58-release-1-primary-not-forgotten.md) | fixed | `tests/faults/test_staleness.py::test_reads_continue_in_an_outage_after_a_stop_that_only_the_lease_records` |
| M93 | [UPDATE ... FROM and DELETE ... USING held all their rows in memory](bugs/bug-M93-update-from-holds-all-rows.md) | fixed | `tests/cluster/test_streamed_rows.py::test_joined_update_exceeds_the_budget` |
| N01 | [A late conditional slot write lost an acknowledged commit](bugs/bug-N01-late-conditional-write.md) | fixed | `tests/faults/test_commit_replacement.py`, `tests/unit/simulator/replaced_slot_test.cpp` |
| N02 | [Import loaded deleted rows from a part of a table with a transaction log](bugs/bug-N02-part-of-a-table-with-a-log.md) | fixed | `tests/cluster/transfer/test_import_table_formats.py` |
| N03 | [Import shifted early dates of Spark and Hive](bugs/bug-N03-hybrid-calendar.md) | fixed | `tests/unit/transfer/parquet_source_test.cpp` |
| N04 | [ALTER TABLE ONLY changed the partitions](bugs/bug-N04-alter-table-only.md) | fixed | `tests/cluster/test_partitions.py::test_refused_change_has_its_sqlstate_and_changes_nothing` |
| N05 | [A truncated file replaced a partition](bugs/bug-N05-truncated-file-replaces-partition.md) | fixed | `tests/cluster/transfer/test_transfer_outcome.py::test_shrinks_a_partition_by_more_than_half_only_on_request`, `test_counts_a_concurrent_writers_rows_before_shrinking` |
| N06 | [One refused object stopped all garbage collection](bugs/bug-N06-refused-object-stops-collection.md) | fixed | `tests/faults/test_collection.py::test_refused_object_keeps_no_other_garbage` |
| N07 | [A recursive query that names itself in ORDER BY closed the connection](bugs/bug-N07-recursive-reference-in-order-by.md), as did [any exception](bugs/bug-N07-uncaught-exceptions.md) | fixed | `tests/cluster/test_sql_differential.py::test_statements_match_postgres[recursive_queries]`, `tests/unit/server/query_handler_test.cpp` |
| N08 | [EXISTS over an unbounded recursion ran until the timeout](bugs/bug-N08-exists-over-unbounded-recursion.md) | fixed | `tests/cluster/test_sql_differential.py::test_statements_match_postgres[recursive_queries]` |
| N09 | [An expired token reloaded no credentials](bugs/bug-N09-expired-token.md) | fixed | `tests/cluster/test_store_credentials.py::test_commit_succeeds_with_new_keys_after_the_store_rejects_the_old_ones`, `test_failed_source_is_not_replaced_by_the_next_one` |
| N10 | [One 409 or 408 on an upload failed the transaction](bugs/bug-N10-transient-store-responses.md) | fixed | `tests/store_contract/amazon_behavior_test.cpp::repeats_each_request_except_a_conditional_write`, `tests/faults/test_store_behavior.py::test_commit_succeeds_once_after_a_transient_refusal` |
| N11 | [Under 503s, changing DNS answers discarded the connections](bugs/bug-N11-changing-dns-answers.md) | fixed | `tests/store_contract/amazon_behavior_test.cpp::keeps_its_connections_after_throttling_although_the_dns_answer_changes`, `tests/unit/object_store/address_selector_test.cpp` |
| N12 | [An idle TLS connection took 101 KiB outside the budget](bugs/bug-N12-idle-tls-connections.md) | fixed | `tests/cluster/test_tls_connections.py::test_idle_connections_keep_no_record_buffers` |
| N13 | [The fill omitted the filters of a divided index shard](bugs/bug-N13-fill-omits-index-filters.md) | fixed | `tests/unit/residency/filler_test.cpp::loads_only_the_index_pages_and_filters_of_the_owned_hashes` |
| N14 | [Lookups on a replica make changes on an idle primary fail](request-quota.md) | fixed | `tests/cluster/test_request_quota.py::test_change_proceeds_while_lookups_use_the_limit` |
| N15 | [`latest` reads bypass the request limit](request-quota.md) | fixed | `tests/cluster/test_request_quota.py::test_latest_reads_stay_within_the_limit` |
| N16 | [A replica that loses the primary keeps a scan quota of zero](request-quota.md) | fixed | `tests/cluster/test_request_quota.py::test_report_runs_after_the_primary_is_lost_in_an_overload` |
| N17 | [A reconnect storm of TLS clients never ended](bugs/bug-N17-reconnect-storm.md) | fixed | `tests/unit/server/handshake_queue_test.cpp`, `handshake_pool_test.cpp`, `tests/cluster/test_tls_connections.py::test_drops_a_closed_handshake_only_before_its_signature` |
| N18 | [`CREATE INDEX CONCURRENTLY` blocked writers](background-index-builds.md) | fixed | `tests/cluster/test_concurrent_index.py::test_writer_waits_for_no_upload_of_the_build`, `test_build_follows_changes_and_blocks_none` |
| N19 | [Deleted values stayed in the bucket and in disk caches](bugs/bug-N19-erasure.md) | fixed | `tests/cluster/test_erasure.py::test_the_runbook_erases_a_key_an_indexed_value_and_a_dropped_column` |
| N20 | [Sequelize cannot connect](bugs/bug-N20-N23-driver-statements.md) | fixed | `tests/cluster/test_driver_statements.py::test_sequelize_sets_its_time_zone` |
| N21 | [Active Record cannot connect](bugs/bug-N20-N23-driver-statements.md) | fixed | `tests/cluster/test_driver_statements.py::test_active_record_sets_its_interval_style` |
| N22 | [ADBC cannot connect](bugs/bug-N20-N23-driver-statements.md) | fixed | `tests/cluster/test_driver_statements.py::test_adbc_reads_the_receive_functions` |
| N23 | [Errors lack the constraint, table and column fields](bugs/bug-N20-N23-driver-statements.md) | fixed | `tests/cluster/test_driver_statements.py::test_duplicate_key_error_names_its_constraint` |
| Q104 | [Grouping sets confused a column with its cast](bugs/bug-Q104-column-and-cast-in-grouping-sets.md) | fixed | `tests/cluster/test_sql_differential.py::test_refuses_queries_that_duckdb_answers_wrongly_or_cannot_plan` |
| Q106 | [BETWEEN and IN did not match some keys of grouping sets](bugs/bug-Q106-comparison-keys-in-grouping-sets.md) | fixed | `tests/cluster/test_sql_differential.py::test_refuses_condition_that_resembles_a_grouping_set_key` |
| Q109 | [JOIN USING of two types reads another input than PostgreSQL](bugs/bug-Q109-input-of-join-using.md) | fixed | `tests/cluster/test_sql_differential.py::test_equal_values_keep_their_sign_and_scale` |
| Q110 | [NOT IN matches the key IN of a grouping set](bugs/bug-Q110-not-in-matches-key.md) | fixed | `tests/cluster/test_sql_differential.py::test_refuses_condition_that_resembles_a_grouping_set_key` |
| Q125 | [A negated array comparison matches another key of grouping sets](bugs/bug-Q125-negated-array-comparison-matches-key.md) | fixed | `tests/cluster/test_sql_differential.py::test_refuses_queries_that_duckdb_answers_wrongly_or_cannot_plan` |
| Q141 | [EXCEPT and INTERSECT mishandle a float -0](bugs/bug-Q141-negative-zero-in-set-operations.md) | fixed | `tests/cluster/test_sql_differential.py::test_equal_values_keep_their_sign_and_scale` |
| Q91 | [A constant key of grouping sets makes every equal constant NULL](bugs/bug-Q91-constant-grouping-set-key.md) | fixed | `tests/cluster/test_sql_differential.py::test_refuses_queries_that_duckdb_answers_wrongly_or_cannot_plan` |
| R125 | [A copy of a stopped release 1 database lost its last commit silently](bugs/bug-R125-release-1-copy-without-last-slot.md) | fixed | `tests/unit/maintenance/stored_log_test.cpp::refuses_copy_of_crashed_release_1`, `tests/cluster/test_released_formats.py::test_copy_of_release_1_without_its_last_commit_is_refused` |
| R129 | [A complete release 1 database is refused after a failed commit](bugs/bug-R129-complete-release-1-database-is-refused.md) | fixed | `tests/unit/maintenance/stored_log_test.cpp::reports_no_damage_after_a_failed_commit_of_stopped_release_1` |
| R130 | [A replica that is paused during a standby's stop awaits it in store outages](bugs/bug-R130-replica-paused-during-standby-stop.md) | fixed | `tests/faults/test_staleness.py::test_replica_that_is_paused_during_the_stop_of_a_standby_does_not_await_it` |
| R97 | [Staleness is unbounded if a candidate with an alias starts after the primary has lost the store](bugs/bug-R97-alias-candidate-starts-in-outage.md) | fixed | `tests/faults/test_staleness.py::test_candidate_with_an_alias_that_starts_in_a_store_outage_is_awaited` |
| S04 | [A repeated migration step blocked writers](bugs/bug-S04-migration-blocks-writers.md) | fixed | `tests/cluster/test_format_1_indexes.py::test_migration_reads_no_block_under_the_lock`, `test_migration_follows_a_change_and_blocks_no_writer`, `test_migration_ends_under_continuous_writes_and_blocks_none` |
| T102 | [After a migration, drivers stored values converted to the old type](bugs/bug-T102-jdbc-retry-declares-old-type.md) | fixed | `tests/clients/test_drivers.py::test_jdbc_stores_no_value_in_the_type_before_a_migration`, `tests/cluster/test_migrated_types.py` |
| T131 | [A newly parsed query failed with 0A000 after a concurrent ADD COLUMN](bugs/bug-T131-changed-result-is-not-retryable.md) | fixed | `tests/cluster/test_lock_handover.py::test_newly_named_statement_runs_or_is_retryable_after_a_new_column` |
| T140 | [A retry acknowledged a commit whose slot write had no outcome yet](bugs/bug-T140-retry-acknowledges-unconfirmed-write.md) | fixed | `tests/faults/test_commit_confirmation.py::test_retry_waits_for_a_commit_that_is_visible_before_its_write_has_an_outcome` |
| T65 | [COMMIT did not report the error of a cursor WITH HOLD](bugs/bug-T65-held-cursor-error-after-commit.md) | fixed | `tests/cluster/test_held_cursors.py::test_error_after_the_buffered_rows_prevents_the_commit` |
| V01 | [Import skipped rows above an empty line as titles](bugs/bug-V01-rows-above-an-empty-line.md) | fixed | `tests/cluster/transfer/test_import_row_structure.py::test_an_empty_line_does_not_turn_complete_rows_into_titles` |
| V02 | [An IN list with a float column compared exact numbers as floats](bugs/bug-V02-in-list-converts-operand.md) | fixed | `tests/cluster/test_sql_differential.py::test_statements_match_postgres[in_lists]` |
| V03 | [Subtotals by prefixes or by age were refused](bugs/bug-V03-refused-subtotals.md) | fixed | `tests/cluster/test_sql_differential.py::test_statements_match_postgres[subtotal_reports]` |
| V04 | [--header-line parsed the lines that it skips](bugs/bug-V04-header-line-parses-titles.md) | fixed | `tests/cluster/transfer/test_import_row_structure.py::test_header_line_skips_a_title_with_an_unclosed_quote` |
| V06 | [A grouping set key that folds to a constant gave a false NULL](bugs/bug-V06-key-folds-to-constant.md) | fixed | `tests/cluster/test_sql_differential.py::test_refuses_queries_that_duckdb_answers_wrongly_or_cannot_plan` |
| V07 | [corr and regr_r2 tested the product of two sums for zero](bugs/bug-V07-zero-test-of-correlation.md) | fixed | `tests/cluster/test_sql_differential.py::test_statements_match_postgres[float_windows]` |
| V101 | [A proxy's own page with status 200 confirmed an upload](bugs/bug-V101-proxy-confirms-upload.md) | fixed | `tests/cluster/test_store_proxy.py::test_repeats_an_upload_that_the_proxy_answers_itself` |
| V102 | [A read without an ETag made the next compare-and-swap unconditional](bugs/bug-V102-empty-entity-tag.md) | fixed | `tests/store_contract/amazon_behavior_test.cpp::sends_no_unconditional_write_after_a_read_without_an_entity_tag` |
| V103 | [A proxy's refusal was reported as a failed connection](bugs/bug-V103-refused-tunnel.md) | fixed | `tests/store_contract/amazon_behavior_test.cpp::names_the_status_of_a_refused_tunnel` |
| V104 | [`no_proxy` did not match a name with a trailing dot](bugs/bug-V104-trailing-dot-in-no-proxy.md) | fixed | `tests/unit/object_store/proxy_selection_test.cpp::matches_a_domain_only_if_its_labels_end_the_host` |
| V105 | [A window's keys changed the type of an IN list](bugs/bug-V105-window-call-in-a-list.md) | fixed | `tests/cluster/test_sql_differential.py::test_statements_match_postgres[in_lists]` |
| V111 | [A clone shares the counter of a fully reserved sequence](bugs/bug-V111-clone-shares-a-sequence-counter.md) | fixed | `tests/cluster/test_restored_sequences.py::test_clone_of_a_fully_reserved_sequence_has_its_own_counter` |
| V112 | [A copied sequence misses a later RESTART](bugs/bug-V112-copied-sequence-misses-a-restart.md) | fixed | `tests/cluster/test_restored_sequences.py::test_restored_sequence_continues_after_a_later_restart` |
| V131 | [A table's first index merge brought erased keys back](bugs/bug-V131-merge-outlasts-vacuum.md) | fixed | `tests/cluster/test_merged_index.py::test_first_merge_keeps_no_key_that_vacuum_full_has_erased` |
| V141 | [A clone took the name of another table's partition](bugs/bug-V141-partition-table-names.md) | fixed | `tests/cluster/test_partition_tables.py::test_no_other_table_takes_the_name_of_a_partition`, `test_restored_partitions_are_tables` |
| V142 | [Sequence functions ran for other rows than in PostgreSQL](bugs/bug-V142-order-of-sequence-calls.md) | fixed | `tests/cluster/test_sequences.py::test_currval_does_not_return_the_value_of_another_row`, `tests/cluster/statement_scripts/sequences.sql` |
| V143 | [A rolled-back ALTER SEQUENCE made values repeat](bugs/bug-V143-rolled-back-direction.md) | fixed | `tests/cluster/test_sequences.py::test_rolled_back_options_repeat_no_value` |
| V144 | [RESTORE gave defaults the wrong sequence or position](bugs/bug-V144-restored-defaults.md) | fixed | `tests/cluster/test_restored_sequences.py` |
| V145 | [RESTORE PARTITION was refused after SET NOT NULL](bugs/bug-V145-restore-after-not-null.md) | fixed | `tests/cluster/test_partition_tables.py::test_restore_of_a_partition_checks_a_later_not_null` |
| V146 | [LOCK TABLE and LIKE did not find a partition](bugs/bug-V146-lock-of-a-partition.md) | fixed | `tests/cluster/test_partition_tables.py::test_lock_and_like_accept_a_partition` |
| V147 | [An advisory lock did not prevent a lost update after an unknown outcome](bugs/bug-V147-advisory-lock-and-late-commit.md) | fixed | `tests/faults/test_open_transactions.py::test_late_commit_fails_a_lock_holder` |
| V148 | [A change with a subquery found no row after a wait](bugs/bug-V148-restart-with-subquery.md) | fixed | `tests/cluster/test_row_locks.py::test_subquery_selects_a_row_after_a_wait` |
| V149 | [A purge left the rows of a table that ATTACH had rewritten](bugs/bug-V149-purge-after-rewriting-attach.md) | fixed | `tests/cluster/test_partition_tables.py::test_purge_ends_the_history_of_a_table_that_attach_has_rewritten` |
| V171 | [A replica crashed when a plan took a partition's blocks from it](bugs/bug-V171-fill-crashes-after-plan-change.md) | fixed | `tests/unit/residency/fill_source_test.cpp::lists_no_block_once_it_holds_only_metadata` |
| V190 | [A cached plan ignored a new partition that hides its table](bugs/bug-V190-partition-hides-planned-table.md) | fixed | `tests/cluster/test_partition_tables.py::test_new_partition_in_an_earlier_schema_hides_a_planned_table` |
| V191 | [An exception through some functions aborted the server](bugs/bug-V191-empty-unwind-entries.md) | fixed | the lead's CI check |
| V201 | [AS OF showed a replaced query through another view](bugs/bug-V201-replaced-inner-view.md) | fixed | `tests/cluster/test_feature_combinations.py::test_outer_view_does_not_show_a_replaced_query` |
| V202 | [A second foreign key acted on rows that the first had cascaded](bugs/bug-V202-second-referential-action.md) | fixed | `tests/cluster/test_feature_combinations.py::test_second_action_does_not_take_cascaded_rows` |
| V203 | [Restored expressions kept the former names of types](bugs/bug-V203-types-in-restored-expressions.md) | fixed | `tests/cluster/test_feature_combinations.py::test_restored_expressions_follow_their_types` |
| V205 | [A column reference ignored its schema, and DELETE removed every row](bugs/bug-V205-schema-of-column-reference.md) | fixed | `tests/cluster/statement_scripts/qualified_columns.sql`, `tests/cluster/test_feature_combinations.py::test_view_does_not_depend_on_the_schemas_of_columns` |
| V206 | [A past view cast to today's type of the same name](bugs/bug-V206-types-of-past-views.md) | fixed | `tests/cluster/test_feature_combinations.py::test_past_view_casts_to_the_types_of_its_position` |
| V207 | [The default of a domain did not follow its sequence](bugs/bug-V207-sequence-in-domain-default.md) | fixed | `tests/cluster/test_feature_combinations.py::test_domain_refuses_a_sequence_in_its_default` |
| V208 | [A type change dropped a default that equalled the domain's](bugs/bug-V208-own-default-equal-to-domain.md) | fixed | `tests/cluster/test_feature_combinations.py::test_own_default_survives_a_domain_with_the_same_default` |
| V221 | [An import recorded its files for a table that had been replaced](bugs/bug-V221-table-replaced-during-import.md) | fixed | `tests/cluster/transfer/test_import_objects.py::test_refuses_a_table_that_is_replaced_between_batches` |
| V222 | [An import loaded its files again into a restored table](bugs/bug-V222-import-into-restored-table.md) | fixed | `tests/cluster/transfer/test_import_objects.py::test_refuses_files_whose_rows_a_restored_table_has` |
| V51 | [A successor with stalled snapshot writes kept the lease for minutes](bugs/bug-V51-stalled-snapshot-keeps-lease.md) | fixed | `tests/faults/test_commit_replacement.py::test_successor_that_cannot_write_a_checkpoint_is_replaced` |
| V52 | [A stalled truncation blocked commits after a short expiry of the lease](bugs/bug-V52-truncation-blocks-commits.md) | fixed | `tests/unit/replication/protocol_node_test.cpp::stalled_truncation_does_not_delay_the_checkpoint_of_a_contested_slot` |
| V53 | [Throttling by KMS no longer lowered the read rate](bugs/bug-V53-kms-throttling-keeps-read-rate.md) | fixed | `tests/unit/object_store/admission_control_test.cpp::reports_throttling_with_status_400` |
| V54 | [A database's first primary did not replace a successor with another endpoint](bugs/bug-V54-first-primary-refuses-takeover.md) | fixed | `tests/faults/test_takeover.py::test_first_primary_replaces_its_successor_with_another_endpoint` |
| V81 | [A background build gave sliced blocks no bounds](bugs/bug-V81-sliced-blocks-get-no-bounds.md) | fixed | `tests/cluster/test_concurrent_index.py::test_build_gives_bounds_to_the_small_manifests_of_sliced_blocks` |
| V82 | [Lock waits stalled the builds of other tables](bugs/bug-V82-lock-waits-stall-other-builds.md) | fixed | `tests/cluster/test_concurrent_index.py::test_locked_tables_delay_no_build_of_another_table` |
| V83 | [`DROP COLUMN` kept the objects of the indexes that it dropped](bugs/bug-V83-drop-column-keeps-index-objects.md) | fixed | `tests/cluster/test_concurrent_index.py::test_drop_column_releases_the_objects_of_its_index` |
| V84 | [`CREATE INDEX CONCURRENTLY` never reported refused uploads](bugs/bug-V84-build-hides-refused-uploads.md) | fixed | `tests/cluster/test_concurrent_index.py::test_statement_reports_refused_uploads` |

## Fixed: known in release 1

| ID | Bug | State | Test |
|---|---|---|---|
| A01 | [LIMIT over GROUP BY, DISTINCT or UNION loses its rows](bugs/bug-A01-limit-loses-rows.md) | fixed | `tests/cluster/test_sql_differential.py::test_statements_match_postgres[subquery_limits]` |
| A02 | [Doubled sums, lost rows, a false comparison, the wrong relation and the wrong zone](bugs/bug-A02-wrong-answers-of-rewrites.md) | fixed | `tests/cluster/test_sql_differential.py::test_statements_match_postgres[grouping_sets]` |
| A04 | [Rarer wrong answers and false errors](bugs/bug-A04-rare-wrong-answers.md) | fixed | `tests/cluster/test_sql_differential.py::test_statements_match_postgres[function_edge_cases]` |
| B01 | [A dropped superuser kept its rights in REPEATABLE READ](bugs/bug-B01-superuser-in-repeatable-read.md) | fixed | `tests/cluster/test_privilege_changes.py::test_repeatable_read_of_a_dropped_superuser_runs_nothing` |
| B02 | [The start-up sweep deleted a nested database and foreign files](bugs/bug-B02-probe-sweep.md) | fixed | `tests/faults/test_restores.py::test_sweeps_keep_nested_databases_and_foreign_files` |
| B03 | [An incomplete copy was accepted](bugs/bug-B03-incomplete-copy.md) | fixed | `tests/faults/test_restores.py::test_copy_that_lacks_only_commits_after_the_last_renewal_is_refused` |
| B04 | [A primary that was paused through a restore ruined the bucket](bugs/bug-B04-paused-primary-after-restore.md) | fixed | `tests/faults/test_restores.py::test_paused_servers_of_an_earlier_incarnation_exit_without_writing` |
| B05 | [A replica answered from a discarded history](bugs/bug-B05-replica-after-restore.md) | fixed | `tests/faults/test_restores.py::test_replica_stops_when_the_bucket_is_restored` |
| B06 | [A candidate started on a log with a gap](bugs/bug-B06-log-gap.md) | fixed | `tests/faults/test_restores.py::test_log_with_missing_slots_is_refused` |
| B07 | [`s3://b/tenant#2` opened the database `tenant`](bugs/bug-B07-store-url-suffix.md) | fixed | `tests/faults/test_store_behavior.py::test_ambiguous_store_url_is_refused` |
| B08 | [A replica that was cut off served dropped users and tables for ever](bugs/bug-B08-unbounded-staleness.md) | fixed | `tests/faults/test_staleness.py::test_isolated_replica_refuses_and_resumes` |
| B09 | [The detail of 23505 showed values to a user without SELECT](bugs/bug-B09-key-values-in-errors.md) | fixed | `tests/cluster/test_privilege_changes.py::test_errors_show_no_values_without_the_select_privilege` |
| B10 | [A store with non-atomic preconditions passed the start-up check](bugs/bug-B10-non-atomic-store.md) | fixed | `tests/faults/test_store_behavior.py::test_refusal_of_a_non_atomic_store_stands_until_it_is_deleted` |
| B11 | [Other local users could read and delete a local cluster](bugs/bug-B11-local-cluster-privacy.md) | fixed | `tests/cluster/test_local_privacy.py::test_cluster_writes_only_private_files`, `test_only_the_owner_gets_the_secrets_of_the_store` |
| B12 | [The catalogs showed the old definition in REPEATABLE READ](bugs/bug-B12-catalogs-in-repeatable-read.md) | fixed | `tests/cluster/test_catalog_freshness.py::test_every_catalog_shows_the_replayed_definitions` |
| C01 | [A dead client's statement kept its table lock](bugs/bug-C01-dead-client-lock.md) | fixed | `tests/cluster/test_client_connection.py::test_closed_client_loses_its_locks_and_its_pending_requests` |
| C02 | [A timeout or cancel request waited for a stalled store](bugs/bug-C02-timeout-on-stalled-store.md) | fixed | `tests/cluster/test_cancellation.py::test_interrupts_a_commit_whose_upload_stalls` |
| C03 | [One bad address of the store stopped writes](bugs/bug-C03-bad-store-address.md) | fixed | `tests/store_contract/amazon_behavior_test.cpp::avoids_a_failing_address_for_conditional_writes_too` |
| C04 | [A stalled request was not retried](bugs/bug-C04-stalled-request.md) | fixed | `tests/faults/test_store_behavior.py::test_commit_succeeds_once_although_a_write_stalls` |
| C05 | [A slow listing stopped truncation and collection](bugs/bug-C05-slow-listing.md) | fixed | `tests/faults/test_store_behavior.py::test_truncation_and_collection_continue_with_slow_listings` |
| C06 | [Object Lock, encryption policies and versioning caused endless retries](bugs/bug-C06-bucket-settings.md) | fixed | `tests/store_contract/amazon_behavior_test.cpp::satisfies_a_policy_that_requires_encryption_headers_or_names_the_option` |
| C07 | [SIGHUP ended the server](bugs/bug-C07-sighup-ends-server.md) | fixed | `tests/cluster/test_certificate_reload.py::test_sighup_without_a_certificate_keeps_the_server_running` |
| C08 | [A certificate with a key of another type crashed the start](bugs/bug-C08-key-of-other-type.md) | fixed | `tests/cluster/test_certificate_reload.py::test_refuses_a_key_of_another_algorithm_and_names_both_files` |
| C09 | [Sync did not flush](bugs/bug-C09-sync-flush.md) | fixed | `tests/cluster/test_client_connection.py::test_sync_flushes_before_the_next_statement_completes` |
| C10 | [An early follower report dereferenced an empty optional](bugs/bug-C10-early-follower-report.md) | fixed | `tests/unit/replication/replication_node_test.cpp`, `refuses_a_follower_that_reports_during_construction` |
| C11 | [Scans stalled after the loss of the primary](bugs/bug-C11-scans-stall-after-takeover.md) | fixed | `tests/unit/pool_simulator/simulation_test.cpp`, seed 9446 |
| D01 | [Import misreads MariaDB's CSV, Parquet timestamps and Hive paths](bugs/bug-D01-misread-files.md) | fixed | `tests/cluster/transfer/test_import_fidelity.py::test_imports_exactly_what_was_exported` |
| E05 | [A cache owner without the store was never bypassed](bugs/bug-E05-owner-without-store.md) | fixed | `tests/faults/test_pool_failover.py::test_peers_read_the_misses_of_a_replica_without_a_store` |
| E06 | [Concurrent wide lookups took gigabytes outside the budget](bugs/bug-E06-wide-lookups-memory.md) | fixed | `tests/cluster/test_wide_lookups.py::test_bounds_memory_of_concurrent_wide_lookups` |
| E07 | [Idle connections kept their output buffers](bugs/bug-E07-idle-output-buffers.md) | fixed | `tests/cluster/test_memory_queue.py::test_releases_buffers_of_idle_connections` |
| E09 | [Large constants occupied an I/O thread](bugs/bug-E09-large-constants-on-io-thread.md) | fixed | `tests/cluster/test_costly_binding.py::test_large_constants_are_bound_outside_the_io_threads` |
| E10 | [Large statements that each fit failed each other](bugs/bug-E10-large-statements-fail-each-other.md) | fixed | `tests/cluster/test_memory_queue.py::test_runs_large_queries_in_turn` |
| E13 | [EXPLAIN and EXPLAIN ANALYZE name different paths](bugs/bug-E13-explain-paths.md) | fixed | `tests/cluster/test_portal_queries.py::test_explain_shows_the_plan_that_runs` |
| I01 | [`HEADER MATCH` accepts empty input](bugs/bug-I01-header-match-empty-input.md) | fixed | `tests/cluster/test_copy.py::test_input_is_read_as_postgres_reads_it` |
| I02 | [Import skips rows above the header](bugs/bug-I02-rows-above-header.md) | fixed | `tests/cluster/transfer/test_import_row_structure.py::test_refuses_rows_above_the_header` |
| I03 | [Import merges rows at a stray quote](bugs/bug-I03-stray-quote-merges-rows.md) | fixed | `tests/cluster/transfer/test_import_row_structure.py::test_does_not_merge_rows_between_two_quotes` |
| I04 | [Import commits a prefix of a truncated file](bugs/bug-I04-file-changes-during-import.md) | fixed | `tests/cluster/transfer/test_transfer_outcome.py::test_refuses_a_file_that_is_rewritten` |
| I05 | [Import shifts the fields of an overlong row](bugs/bug-I05-shifted-fields.md) | fixed | `tests/cluster/transfer/test_import_row_structure.py::test_refuses_a_row_with_shifted_fields` |
| I06 | [Import misreports its commit, and a retry doubles the rows](bugs/bug-I06-import-outcome.md) | fixed | `tests/cluster/transfer/test_transfer_outcome.py::test_reports_an_unknown_outcome_after_a_signal_in_the_commit` |
| I07 | [`--partition ""` appends](bugs/bug-I07-empty-partition-name.md) | fixed | `tests/cluster/transfer/test_transfer_outcome.py::test_refuses_an_empty_partition_name` |
| I08 | [Import discards a time of day or a UTC offset](bugs/bug-I08-import-discards-time.md) | fixed | `tests/cluster/transfer/test_import_values.py::test_refuses_to_discard_a_time_or_an_offset` |
| I09 | [The text of `--null` decides the notation](bugs/bug-I09-null-text-decides-notation.md) | fixed | `tests/cluster/transfer/test_import_values.py::test_null_text_does_not_decide_the_notation` |
| I10 | [Parquet floats and quoted `bytea` change on import](bugs/bug-I10-converted-values-change.md) | fixed | `tests/cluster/transfer/test_import_values.py::test_keeps_a_parquet_value_of_another_type` |
| I11 | [Import loads an ignored column, and drops an unnamed one](bugs/bug-I11-ignored-and-unnamed-columns.md) | fixed | `tests/cluster/transfer/test_import_values.py::test_ignores_a_column_in_any_spelling` |
| I12 | [A total row loads as data](bugs/bug-I12-total-rows.md) | fixed | `tests/cluster/transfer/test_import_row_structure.py::test_refuses_a_total_row_in_a_table_without_a_key` |
| I13 | [Export replaces a file, its mode or a symbolic link](bugs/bug-I13-export-replaces-file.md) | fixed | `tests/cluster/transfer/test_transfer_outcome.py::test_export_keeps_a_file_that_appears_meanwhile` |
| I14 | [Import aborts on a Parquet batch above 4 GiB](bugs/bug-I14-large-parquet-batch.md) | fixed | `tests/unit/transfer/parquet_source_test.cpp::bounds_the_bytes_of_a_batch` |
| I15 | [Import refuses listed numbers and some exported files](bugs/bug-I15-refused-valid-files.md) | fixed | `tests/cluster/transfer/test_import_values.py::test_loads_an_integer_with_an_exponent_unless_it_may_be_rounded` |
| I16 | [Exponents in text, the staging schema, and a partial file](bugs/bug-I16-float-text-staging-schema-partial-file.md) | fixed | `tests/cluster/transfer/test_transfer_outcome.py::test_export_deletes_its_temporary_file_on_a_signal` |
| L01 | [A holder with slow writes kept the standby out](bugs/bug-L01-unconfirmed-renewals.md) | fixed | `tests/faults/test_lease.py::test_holder_whose_renewals_are_never_confirmed_is_replaced` |
| L02 | [A read of the log never ended under steady commits](bugs/bug-L02-endless-log-read.md) | fixed | `tests/faults/test_log_reads.py::test_reads_of_the_log_end_under_continuous_commits` |
| L03 | [Write load cost the primary its lease](bugs/bug-L03-uploads-delay-lease.md) | fixed | `tests/unit/object_store/upload_queue_test.cpp::limits_concurrent_uploads_and_extends_the_deadlines_of_a_backlog` |
| L04 | [A deletion of over 60 s stopped collection](bugs/bug-L04-long-deletion.md) | fixed | `tests/store_contract/amazon_behavior_test.cpp::gives_each_batch_of_a_deletion_its_own_timeout` |
| L05 | [A damaged `lease` or `checkpoint` left no primary and no message](bugs/bug-L05-damaged-lease-or-checkpoint.md) | fixed | `tests/faults/test_log_reads.py::test_primary_repairs_a_damaged_checkpoint` |
| L06 | [A former primary answered writes with 40001 or 0A000](bugs/bug-L06-former-primary-sqlstate.md) | fixed | `tests/faults/test_open_transactions.py::test_primary_without_the_store_sends_writers_elsewhere` |
| L07 | [A restarted primary followed itself](bugs/bug-L07-primary-follows-itself.md) | fixed | `tests/faults/test_lease.py::test_restarted_primary_does_not_connect_to_itself` |
| L08 | [A stalled `credential_process` ended all reloads](bugs/bug-L08-credential-process.md) | fixed | `tests/cluster/test_store_credentials.py::test_stalled_process_has_no_sockets_and_is_replaced` |
| L09 | [A store outage stopped a replica that had not read the users](bugs/bug-L09-users-not-loaded.md) | fixed | `tests/cluster/test_store_outages.py::test_idle_replica_reads_changed_users_before_an_outage`, `test_server_is_not_ready_until_it_has_read_the_users` |
| L10 | [A slot that took two lease periods to download was unreadable](bugs/bug-L10-large-slot.md) | fixed | `tests/store_contract/amazon_behavior_test.cpp::continues_a_log_read_past_its_deadline_while_it_makes_progress` |
| L11 | [A draining standby took the lease, and a switchover failed between lease periods](bugs/bug-L11-switchover.md) | fixed | `tests/faults/test_lease.py::test_draining_standby_leaves_the_lease_to_others` |
| L12 | [A catalog query on a cold primary made writes fail](bugs/bug-L12-catalog-query-starves-writes.md) | fixed | `tests/cluster/test_store_outages.py::test_catalog_query_on_cold_primary_leaves_quota_to_writes` |
| L13 | [A join waited twice in a store outage](bugs/bug-L13-join-waits-twice.md) | fixed | `tests/cluster/test_store_outages.py::test_join_does_not_repeat_a_read_that_timed_out` |
| M01 | [A GROUP BY beyond the memory budget aborted the server](bugs/bug-M01-aggregate-destructors-abort.md) | fixed | `tests/cluster/test_memory_queue.py::test_ends_statement_whose_cleanup_exceeds_the_budget` |
| M02 | [A negative oid in a binary array aborted the server](bugs/bug-M02-oid-array-aborts.md) | fixed | `tests/cluster/test_array_transfer.py::test_converts_negative_integers_to_oids_and_back` |
| M03 | [PREPARE with the type unknown[] aborted the server](bugs/bug-M03-unknown-array-aborts.md) | fixed | `tests/cluster/test_array_transfer.py::test_refuses_the_array_type_of_unknown` |
| M04 | [A GROUP BY that was not read to its end leaked its states](bugs/bug-M04-aggregate-states-leak.md) | fixed | `tests/cluster/test_memory_release.py::test_frees_states_of_groups_that_are_not_read` |
| M05 | [Small requests took gigabytes outside the budget](bugs/bug-M05-allocations-outside-budget.md) | fixed | `tests/cluster/test_amplified_requests.py::test_refuses_lookup_that_repeats_a_long_column` |
| M06 | [Refused statements lowered the engine's memory limit](bugs/bug-M06-refusals-lower-engine-limit.md) | fixed | `tests/cluster/test_memory_release.py::test_refused_statements_leave_the_whole_budget_to_later_ones` |
| M07 | [operator new threw inside DuckDB](bugs/bug-M07-throwing-operator-new.md) | fixed | `tests/cluster/test_planning_limits.py::test_refuses_planning_beyond_budget` |
| M08 | [Canceled ordered aggregates kept part of the budget](bugs/bug-M08-canceled-aggregates-keep-budget.md) | fixed | `tests/cluster/test_memory_release.py::test_frees_states_of_groups_that_are_not_read` |
| M09 | [A timestamptz[] parameter at the minimum closed the connection](bugs/bug-M09-minimum-timestamp-array.md) | fixed | `tests/cluster/test_array_transfer.py::test_accepts_the_minimum_instant_in_a_western_time_zone` |
| O01 | [The benchmark passes after every replica has died](bugs/bug-O01-benchmark-passes-without-replicas.md) | fixed | `tests/cluster/test_bench_exit_status.py::test_fails_if_the_replicas_die_after_the_job` |
| O02 | [A second `cluster up` forgot its options](bugs/bug-O02-cluster-up-forgets-options.md) | fixed | `tests/cluster/test_local_cluster.py::test_up_keeps_store_and_server_options` |
| O03 | [`cluster down` on a copy stopped the original](bugs/bug-O03-copied-cluster-directory.md) | fixed | `tests/cluster/test_local_cluster.py::test_copied_directory_has_no_processes` |
| O04 | [The write DSN hung behind a frozen primary](bugs/bug-O04-write-dsn-hangs.md) | fixed | `tests/cluster/test_local_cluster.py::test_write_dsn_passes_frozen_candidate` |
| O05 | [`verify` waited for ever for an unreachable store](bugs/bug-O05-verify-without-store.md) | fixed | `tests/faults/test_log_reads.py::test_verify_fails_if_the_store_never_answers_its_listing` |
| O06 | [`cluster up` ignored signals, and raced `start-node`](bugs/bug-O06-cluster-up-signals-and-races.md) | fixed | `tests/cluster/test_local_cluster.py::test_signal_ends_up_while_store_is_unreachable`, `test_start_node_waits_for_up` |
| O07 | [An invalid configuration started a server](bugs/bug-O07-invalid-configuration.md) | fixed | `tests/cluster/test_configuration.py::test_refuses_invalid_configuration` |
| O08 | [A candidate started without the permission to delete](bugs/bug-O08-permission-to-delete.md) | fixed | `tests/faults/test_takeover.py::test_server_refuses_a_store_that_denies_access` |
| O09 | [Metrics omitted denied requests and refused connections](bugs/bug-O09-metrics-omit-failures.md) | fixed | `tests/cluster/test_store_outages.py::test_failure_metric_counts_denied_requests`, `test_error_metric_counts_refused_logins` |
| O10 | [The benchmark passes without a job or a report](bugs/bug-O10-benchmark-exit-status.md) | fixed | `tests/cluster/test_bench_exit_status.py::test_fails_if_it_cannot_do_what_an_option_requests` |
| Q01 | [A window aggregate over a million partitions is wrong](bugs/bug-Q01-window-over-many-partitions.md) | fixed | `tests/cluster/test_large_aggregates.py::test_ordered_window_aggregate_reads_only_its_partition` |
| Q02 | [A parameter gets its type from the wrong use](bugs/bug-Q02-parameter-type-inference.md) | fixed | `tests/cluster/test_sql_differential.py::test_statements_match_postgres[parameter_types]` |
| Q03 | [A timestamptz literal in a default follows the inserting session](bugs/bug-Q03-default-literal-time-zone.md) | fixed | `tests/cluster/test_sql_differential.py::test_statements_match_postgres[column_defaults]` |
| Q04 | [PREPARE applies the precision of a parameter type](bugs/bug-Q04-parameter-type-modifier.md) | fixed | `tests/cluster/test_sql_differential.py::test_statements_match_postgres[parameter_types]` |
| Q05 | [ROLLUP gives a subtotal the wrong key](bugs/bug-Q05-rollup-of-nested-keys.md) | fixed | `tests/cluster/test_sql_differential.py::test_statements_match_postgres[group_key_matching]` |
| Q06 | [CST in Asia/Shanghai is read as Chicago time](bugs/bug-Q06-session-zone-abbreviations.md) | fixed | `tests/cluster/test_sql_differential.py::test_statements_match_postgres[zone_abbreviations]` |
| Q07 | [json_agg over a large sorted subquery loses the order](bugs/bug-Q07-order-of-large-subquery.md) | fixed | `tests/cluster/test_large_aggregates.py::test_aggregate_keeps_order_of_large_sorted_subquery` |
| Q08 | [An upsert gives a false 21000, and skips a NOT NULL check](bugs/bug-Q08-upsert-checks.md) | fixed | `tests/cluster/test_sql_differential.py::test_statements_match_postgres[conflict_conditions]` |
| Q09 | [A join before LEFT JOIN LATERAL becomes a cross product](bugs/bug-Q09-join-before-lateral.md) | fixed | `tests/cluster/test_lateral_join_memory.py::test_join_condition_applies_before_the_lateral_join` |
| Q10 | [An IN list of five constants fails in a shared WITH query, and escapes CASE](bugs/bug-Q10-in-list-as-join.md) | fixed | `tests/cluster/test_sql_differential.py::test_statements_match_postgres[in_lists]` |
| Q11 | [CREATE INDEX breaks a prepared sum](bugs/bug-Q11-prepared-result-type.md) | fixed | `tests/cluster/test_extended_protocol.py::test_prepared_aggregate_survives_a_change_of_its_access_path` |
| Q12 | [The actions of one ALTER TABLE run in another order](bugs/bug-Q12-alter-table-order.md) | fixed | `tests/cluster/test_sql_differential.py::test_statements_match_postgres[alter_table_order]` |
| Q13 | [A date compared with an instant in a repeated midnight hour](bugs/bug-Q13-date-in-repeated-midnight.md) | fixed | `tests/cluster/test_sql_differential.py::test_statements_match_postgres[date_comparisons]` |
| Q14 | [An exchange swaps the defaults 0 and -0](bugs/bug-Q14-exchange-zero-defaults.md) | fixed | `tests/cluster/test_exchanged_defaults.py::test_exchange_keeps_the_sign_of_a_zero_default` |
| Q15 | [uuidv7() does not ascend, and clock_timestamp() is constant in a batch](bugs/bug-Q15-clock-functions.md) | fixed | `tests/cluster/test_sql_differential.py::test_statements_match_postgres[volatile_functions]` |
| Q16 | [Different answers were documented instead of fixed](bugs/bug-Q16-listed-differences.md) | fixed | `tests/cluster/test_sql_differential.py::test_statements_match_postgres[json]` |
| Q17 | [FILTER does not guard sort keys](bugs/bug-Q17-filter-and-sort-keys.md) | fixed | `tests/cluster/test_sql_differential.py::test_statements_match_postgres[aggregate_arguments]` |
| Q18 | [An invalid default is accepted](bugs/bug-Q18-invalid-default.md) | fixed | `tests/cluster/test_sql_differential.py::test_statements_match_postgres[column_defaults]` |
| Q19 | [Four settings are accepted without their effect](bugs/bug-Q19-settings-without-effect.md) | fixed | `tests/cluster/test_sql_differential.py::test_statements_match_postgres[setting_effects]` |
| Q20 | [AKST is unknown, and the array limit counts a batch](bugs/bug-Q20-false-errors.md) | fixed | `tests/cluster/test_sql_differential.py::test_statements_match_postgres[zone_abbreviations]` |
| R01 | [Without `checkpoint`, a candidate deleted every table](bugs/bug-R01-missing-checkpoint.md) | fixed | `tests/faults/test_restores.py::test_reincarnation_recovers_every_commit_without_a_mutable_object` |
| R02 | [A flipped bit in a listing or a deletion result deleted a live object](bugs/bug-R02-corrupt-store-reply.md) | fixed | `tests/store_contract/amazon_behavior_test.cpp::repeats_a_listing_with_a_key_outside_its_prefix` |
| R03 | [An acknowledged row of 385 MB could never be read or deleted](bugs/bug-R03-long-row-unreadable.md) | fixed | `tests/faults/test_long_rows.py::test_reads_and_deletes_a_row_whose_transfer_outlasts_the_store_timeout` |
| R04 | [`reincarnate` and `verify` accepted a gap within the listing delay](bugs/bug-R04-gap-within-listing-delay.md) | fixed | `tests/faults/test_restores.py::test_gap_that_listings_do_not_show_yet_is_refused` |
| R05 | [A primary survived the emptying of its bucket](bugs/bug-R05-emptied-bucket.md) | fixed | `tests/faults/test_restores.py::test_primary_stops_when_a_slow_deletion_of_the_database_reaches_identity` |
| R06 | [A server on a copy followed the primary of the original](bugs/bug-R06-copy-follows-original.md) | fixed | `tests/faults/test_restores.py::test_replica_on_a_copy_does_not_follow_the_primary_of_the_original` |
| R07 | [The emulator discards confirmed writes after a flipped bit](bugs/bug-R07-emulator-bit-flip.md) | fixed | `tests/tools/test_store_emulator_recovery.py::test_ignores_a_flipped_bit_in_a_deleted_object_and_refuses_one_in_a_live_object` |
| R08 | [An emulator with closed standard streams overwrites its data](bugs/bug-R08-closed-standard-streams.md) | fixed | `tests/tools/test_store_emulator_recovery.py::test_keeps_objects_when_started_with_closed_standard_streams` |
| R09 | [Deleting `lease` gave two primaries](bugs/bug-R09-deleted-lease.md) | fixed | `tests/faults/test_lease.py::test_lost_lease_is_replaced_only_after_its_validity` |
| R10 | [A jump of a standby's clock ended a valid lease](bugs/bug-R10-standby-clock-jump.md) | fixed | `tests/faults/test_lease.py::test_clock_jump_of_a_standby_does_not_end_a_valid_lease` |
| R11 | [Truncation deleted foreign keys](bugs/bug-R11-truncation-of-foreign-keys.md) | fixed | `tests/faults/test_restores.py::test_sweeps_keep_nested_databases_and_foreign_files` |
| R12 | [A foreign key hid a gap from `verify`](bugs/bug-R12-gap-behind-foreign-key.md) | fixed | `tests/faults/test_restores.py::test_gap_after_the_last_lease_renewal_is_refused` |
| R13 | [A late write of an interrupted `reincarnate` prevented every start](bugs/bug-R13-late-write-of-reincarnate.md) | fixed | `tests/faults/test_restores.py::test_late_write_of_an_interrupted_reincarnation_has_no_effect` |
| R14 | [A candidate replaced a missing `identity`](bugs/bug-R14-missing-identity.md) | fixed | `tests/faults/test_restores.py::test_copy_without_identity_does_not_become_a_new_database` |
| R15 | [`reincarnate` accepted a missing fence, and leaked uploads when repeated](bugs/bug-R15-reincarnate-fences-and-epochs.md) | fixed | `tests/faults/test_restores.py::test_repeated_reincarnation_collects_the_uploads_of_a_discarded_epoch` |
| R16 | [With a dot segment in the prefix, nothing was collected](bugs/bug-R16-dot-segments.md) | fixed | `tests/unit/object_store/store_url_test.cpp::resolves_dot_segments` |
| R17 | [`verify` reported damage on a healthy bucket](bugs/bug-R17-false-damage.md) | fixed | `tests/faults/test_log_reads.py::test_verify_takes_a_collected_object_neither_as_damage_nor_as_an_orphan` |
| R18 | [An unknown record type aborted `serve` and `verify`](bugs/bug-R18-unknown-record-type.md) | fixed | `tests/unit/log/log_reader_test.cpp::refuses_slot_with_unknown_record_type` |
| T01 | [A lock on an unchanged table was released before the commit was visible](bugs/bug-T01-early-lock-release.md) | fixed | `tests/cluster/test_lock_handover.py::test_next_lock_holder_sees_the_commit_of_the_previous_one` |
| T02 | [A transaction that was open across a takeover read its old table versions](bugs/bug-T02-lock-holder-after-takeover.md) | fixed | `tests/faults/test_open_transactions.py::test_takeover_fails_a_lock_holder` |
| T03 | [A lock holder missed a commit that appeared after 08007](bugs/bug-T03-lock-holder-after-late-commit.md) | fixed | `tests/faults/test_open_transactions.py::test_late_commit_fails_a_lock_holder` |
| T04 | [A table that shadowed the target of a waiting write crashed the primary](bugs/bug-T04-shadowed-write-target.md) | fixed | `tests/cluster/test_lock_handover.py::test_write_follows_a_name_that_is_shadowed_during_its_lock_wait` |
| T05 | [DDL in REPEATABLE READ used the old catalog](bugs/bug-T05-ddl-in-repeatable-read.md) | fixed | `tests/cluster/test_catalog_freshness.py::test_statements_do_not_resolve_names_in_a_replaced_catalog` |
| T06 | [A pipelined COMMIT appeared after the documented check found it absent](bugs/bug-T06-commit-of-closed-connection.md) | fixed | `tests/cluster/test_lock_handover.py::test_transaction_of_a_closed_connection_does_not_commit_after_a_later_one` |
| T07 | [57P01 or 40001 was reported for a job that had committed](bugs/bug-T07-refusal-after-commit.md) | fixed | `tests/faults/test_open_transactions.py::test_stopping_server_answers_what_follows_a_commit` |
| T08 | [`latest` was ignored once REPEATABLE READ had a snapshot](bugs/bug-T08-latest-after-snapshot.md) | fixed | `tests/faults/test_open_transactions.py::test_latest_applies_after_repeatable_read_has_a_snapshot` |
| T09 | [The next writer saw a structure change that later failed](bugs/bug-T09-failed-definition-seen.md) | fixed | `tests/cluster/test_lock_handover.py::test_next_writer_does_not_see_a_definition_whose_commit_fails` |
| T10 | [Describe of a prepared statement gave the old columns](bugs/bug-T10-outdated-description.md) | fixed | `tests/cluster/test_session_protocol.py::test_description_of_a_statement_is_not_outdated` |
| T11 | [Transaction modes could change within a savepoint](bugs/bug-T11-modes-in-savepoint.md) | fixed | `tests/cluster/test_session_protocol.py::test_savepoint_fixes_the_transaction_modes` |
| T12 | [`fenceline_commit_lsn()` was 0 after an idempotent retry](bugs/bug-T12-commit-lsn-without-change.md) | fixed | `tests/cluster/test_lock_handover.py::test_commit_lsn_covers_what_a_write_without_effect_has_read` |
| T13 | [An empty Query reported idle without a commit](bugs/bug-T13-empty-query-without-commit.md) | fixed | `tests/cluster/test_session_protocol.py::test_empty_query_commits_the_statements_before_it` |
| U01 | [A dropped user's unused session became the next user of that name](bugs/bug-U01-recreated-user-session.md) | fixed | `tests/cluster/test_privilege_changes.py::test_session_without_a_statement_does_not_become_a_recreated_user` |
| U02 | [A waiting statement or a bound portal kept a revoked SUPERUSER](bugs/bug-U02-superuser-during-wait.md) | fixed | `tests/cluster/test_privilege_changes.py::test_statement_is_authorized_after_its_wait_for_a_new_name` |
| U03 | [A dropped user's waiting ALTER USER set the recreated user's password](bugs/bug-U03-password-of-recreated-user.md) | fixed | `tests/cluster/test_privilege_changes.py::test_waiting_statement_does_not_act_as_a_recreated_user` |
| U04 | [REVOKE ON ALL TABLES missed a table that was renamed during its wait](bugs/bug-U04-revoke-misses-renamed-table.md) | fixed | `tests/cluster/test_lock_handover.py::test_revocation_on_all_tables_covers_tables_that_appear_during_its_wait` |
| U05 | [An open password change blocked all administration](bugs/bug-U05-password-change-blocks-administration.md) | fixed | `tests/cluster/test_privilege_changes.py::test_open_password_change_does_not_block_administration` |
| U06 | [A start-up parameter could store invalid UTF-8](bugs/bug-U06-startup-parameter-encoding.md) | fixed | `tests/cluster/test_session_protocol.py::test_startup_parameter_must_be_valid_text` |
| U07 | [Sockets that never logged in used up `--max-connections`](bugs/bug-U07-sockets-without-login.md) | fixed | `tests/cluster/test_session_protocol.py::test_sockets_without_a_login_do_not_count_as_connections` |
| W01 | [A slowly fed COPY ignored its timeout and cancel requests](bugs/bug-W01-slow-copy-input.md) | fixed | `tests/cluster/test_session_protocol.py::test_timeout_ends_a_slowly_fed_copy` |
| W02 | [A pipeline whose client stopped reading kept its locks](bugs/bug-W02-unread-pipeline.md) | fixed | `tests/cluster/test_session_protocol.py::test_timeout_releases_the_lock_of_a_pipeline_that_is_not_read` |
| W03 | [`lock_timeout` was ignored by several waits](bugs/bug-W03-lock-timeout-sites.md) | fixed | `tests/cluster/test_lock_handover.py::test_lock_timeout_limits_the_wait_for_the_previous_commit` |
| W04 | [LIKE and chains of GROUP BY kept a core busy after the timeout](bugs/bug-W04-cpu-after-timeout.md) | fixed | `tests/cluster/test_planning_limits.py::test_plans_a_long_chain_of_steps` |
| W05 | [An error in a parallel window left threads spinning](bugs/bug-W05-window-threads-spin.md) | fixed | `tests/cluster/test_memory_release.py::test_error_in_a_parallel_window_ends_all_its_threads` |
| W06 | [Interleaved list partitions, or one message of many lookups, stalled an I/O thread](bugs/bug-W06-io-thread-stalls.md) | fixed | `tests/cluster/test_list_partition_search.py::test_cost_does_not_depend_on_the_interleaving_of_list_values` |
| W07 | [The wait for `min_lsn` ignored cancellation, and CREATE INDEX its timeout](bugs/bug-W07-uninterrupted-waits.md) | fixed | `tests/cluster/test_cancellation.py::test_interrupts_a_wait_for_a_position` |
| W08 | [A cancel request failed over TLS, or hit the next statement](bugs/bug-W08-cancel-requests.md) | fixed | `tests/cluster/test_session_protocol.py::test_cancel_request_over_tls_ends_a_copy_without_input` |
| W09 | [The idle timeout closed the connection without 25P03](bugs/bug-W09-idle-timeout-sqlstate.md) | fixed | `tests/cluster/test_session_protocol.py::test_idle_timeout_reports_its_sqlstate` |
| X01 | [A replica filled from the store before it knew its peers](bugs/bug-X01-fill-before-member-list.md) | fixed | `tests/cluster/test_resident_data.py::test_copies_damaged_pieces_from_the_other_owner` |
| X02 | [A statement took over 300 s under ThreadSanitizer](bugs/bug-X02-quadratic-split-under-sanitizer.md) | fixed | `tests/cluster/test_planning_limits.py::test_refuses_planning_beyond_budget` |
| X03 | [A crashed server could pass a test](bugs/bug-X03-unchecked-exit-status.md) | fixed | `tests/cluster/test_local_cluster.py::test_crashed_server_fails_the_test` |
| X04 | [Checks that tolerated too much](bugs/bug-X04-tolerant-checks.md) | fixed | `tests/cluster/test_client_connection.py::test_fast_pipeline_shares_packets_among_its_replies` |

## Fixed: found between releases 1 and 2

| ID | Bug | State | Test |
|---|---|---|---|
| C120 | [The retry advice doubled the rows of a JDBC batch in autocommit mode](bugs/bug-C120-jdbc-batch-retry-advice.md) | fixed | None: only the documents changed |
| C121 | [The connection advice named options that asyncpg lacks](bugs/bug-C121-connection-advice-names-libpq-options.md) | fixed | None: only the documents changed |
| C122 | [The advice on reading one's own writes failed behind a transaction pooler](bugs/bug-C122-commit-lsn-behind-a-pooler.md) | fixed | None: only the documents changed |
| I122 | [Import refused an exported file with a path](bugs/bug-I122-export-without-mark.md) | fixed | `tests/cluster/transfer/test_import_fidelity.py`, the exported table with `C:\temp` |
| I20 | [A repeated header loads as a row](bugs/bug-I20-repeated-header.md) | fixed | `tests/cluster/transfer/test_import_row_structure.py::test_refuses_a_repeated_header` |
| I21 | [Import skips the empty file of a failed export in a directory](bugs/bug-I21-empty-file-in-directory.md) | fixed | `tests/cluster/transfer/test_import_row_structure.py::test_refuses_an_empty_data_file_in_a_directory` |
| I22 | [Import commits the truncated output of a pipe](bugs/bug-I22-truncated-pipe.md) | fixed | `tests/cluster/transfer/test_import_inputs.py::test_refuses_a_pipe_that_ends_inside_a_line` |
| I30 | [With escapes, `NULL` loads as text](bugs/bug-I30-escaped-file-null-word.md) | fixed | `tests/cluster/transfer/test_import_inputs.py::test_refuses_ambiguous_columns_without_names` |
| I31 | [`--escape backslash` strips quotes and merges rows](bugs/bug-I31-escaped-file-quotes.md) | fixed | `tests/cluster/transfer/test_import_inputs.py::test_refuses_ambiguous_columns_without_names` |
| I32 | [`--escape backslash` changes carriage returns, BLOBs and numeric escapes](bugs/bug-I32-escaped-file-values.md) | fixed | `tests/cluster/transfer/test_import_inputs.py::test_reads_escaped_bytea_as_bytes_or_hexadecimal` |
| I33 | [A directory import loads an unfinished export](bugs/bug-I33-directory-loads-partial-export.md) | fixed | `tests/cluster/transfer/test_transfer_outcome.py::test_import_skips_the_file_of_an_unfinished_export` |
| I34 | [Standard input takes values from the working directory, and `--columns` shifts fields](bugs/bug-I34-values-from-wrong-source.md) | fixed | `tests/cluster/transfer/test_import_inputs.py::test_standard_input_takes_no_value_from_the_working_directory` |
| I41 | [A stray quote merges rows that have no typed values](bugs/bug-I41-stray-quote-without-typed-values.md) | fixed | `tests/cluster/transfer/test_import_row_structure.py::test_does_not_merge_rows_without_typed_values` |
| I42 | [A total loads after a row number, with `--null`, or with the sum 0](bugs/bug-I42-total-after-row-number.md) | fixed | `tests/cluster/transfer/test_import_row_structure.py::test_refuses_a_total_with_a_row_number_null_text_or_zero_sum` |
| I43 | [`--ignore-column _id` discards `id`](bugs/bug-I43-ignored-underscore-name.md) | fixed | `tests/cluster/transfer/test_import_values.py::test_ignoring_a_name_with_a_leading_underscore_keeps_the_plain_name` |
| I44 | [A second header in another spelling or order loads as a row](bugs/bug-I44-second-header-spelling.md) | fixed | `tests/cluster/transfer/test_import_row_structure.py::test_refuses_a_second_header_in_any_order_and_spelling` |
| I45 | [Fields shift after an ignored column, or below a trailing delimiter](bugs/bug-I45-shift-after-ignored-column.md) | fixed | `tests/cluster/transfer/test_import_row_structure.py::test_refuses_a_row_with_shifted_fields` |
| I46 | [Import refuses ordinary files of release 1](bugs/bug-I46-ordinary-files-refused.md) | fixed | `tests/cluster/transfer/test_import_row_structure.py::test_skips_titles_above_a_text_column`, `test_loads_trailing_delimiters_that_shift_no_field` |
| I47 | [The emulator takes a flipped bit for a torn append](bugs/bug-I47-flipped-bit-resembles-torn-append.md) | fixed | `tests/unit/store_emulator/segment_store_test.cpp::keeps_contents_or_refuses_to_open_after_any_bit_flip` |
| I48 | [SIGHUP ends `nohup fenceline cluster up`](bugs/bug-I48-nohup-cluster-up.md) | fixed | `tests/cluster/test_local_cluster.py::test_up_ignores_sighup_under_nohup` |
| I49 | [A Parquet FLOAT loads as another number than in release 1](bugs/bug-I49-parquet-float-upgrade.md) | fixed | `tests/cluster/transfer/test_import_values.py::test_keeps_a_parquet_value_of_another_type` |
| I50 | [A row above the header is skipped if its text ends with a colon](bugs/bug-I50-row-with-colon-above-header.md) | fixed | `tests/cluster/transfer/test_import_row_structure.py::test_refuses_rows_that_resemble_titles` |
| I51 | [Import loads a rounded integer, and export fails in rare cases](bugs/bug-I51-transfer-edge-cases.md) | fixed | `tests/cluster/transfer/test_import_values.py::test_loads_an_integer_with_an_exponent_unless_it_may_be_rounded` |
| I60 | [Import loaded the subtotals of a spreadsheet](bugs/bug-I60-more-total-rows.md) | fixed | `tests/cluster/transfer/test_import_row_structure.py::test_refuses_the_totals_of_a_spreadsheet` |
| I61 | [Import loaded rounded integers, and discarded a time of day](bugs/bug-I61-rounded-identifiers.md) | fixed | `tests/cluster/transfer/test_import_values.py::test_refuses_a_rounded_identifier` |
| I62 | [Import lost or doubled the rows of concatenated or linked files](bugs/bug-I62-concatenated-files.md) | fixed | `tests/cluster/transfer/test_import_values.py::test_refuses_concatenated_parquet_files`, `tests/cluster/transfer/test_import_row_structure.py::test_refuses_a_file_that_a_symbolic_link_includes_twice`, `test_refuses_concatenated_files_of_one_column_or_without_a_header` |
| I63 | [The fixes of I60 to I62 refused ordinary files](bugs/bug-I63-refused-ordinary-files.md) | fixed | `tests/cluster/transfer/test_import_values.py::test_loads_the_exact_exponents_of_java_and_r`, `tests/cluster/transfer/test_import_row_structure.py::test_loads_a_single_value_that_resembles_a_column_name`, `test_loads_names_that_contain_the_label_of_a_total` |
| I90 | [Import loaded all totals after a one-row subtotal without a blank](bugs/bug-I90-subtotal-without-a-blank.md) | fixed | `tests/cluster/transfer/test_import_row_structure.py::test_refuses_totals_without_a_blank_after_a_group_of_one_row` |
| I91 | [Import loaded totals with punctuation or a rounding difference](bugs/bug-I91-total-labels.md) | fixed | `tests/cluster/transfer/test_import_row_structure.py::test_refuses_the_totals_of_a_spreadsheet` |
| I92 | [The fixes of I90 and I91 misjudged ordinary files](bugs/bug-I92-regressions-of-total-rules.md) | fixed | `tests/cluster/transfer/test_import_row_structure.py::test_loads_names_that_contain_the_label_of_a_total`, `test_refuses_the_totals_of_a_spreadsheet` |
| L100 | [The retry of an undone drain succeeded without another replica](bugs/bug-L100-retry-of-undone-drain.md) | fixed | `tests/faults/test_pool_failover.py::test_drain_does_not_succeed_without_another_replica` |
| L101 | [The retry of an undone drain succeeded after a quick restart](bugs/bug-L101-report-of-cancelled-drain.md) | fixed | `tests/unit/residency/plan_publisher_test.cpp`, `IgnoresReportsOfACancelledDrain` |
| L20 | [A full cache disk blocked a drain](bugs/bug-L20-drain-with-full-disk.md) | fixed | `tests/faults/test_pool_failover.py::test_drain_ends_although_a_next_owner_cannot_write` |
| L21 | [A piece that no next owner could load blocked a drain](bugs/bug-L21-drain-with-unloadable-piece.md) | fixed | `tests/faults/test_unloadable_pieces.py::test_drain_ends_although_an_object_is_unreadable` |
| L22 | [A replica restarted with `--warm-cache=false` never evicted its pieces](bugs/bug-L22-pieces-without-fill.md) | fixed | `tests/faults/test_unloadable_pieces.py::test_replica_without_a_fill_releases_the_pieces_of_an_earlier_run` |
| L23 | [`FENCELINE_INDEX_SUMMARY_INTERVAL` was ignored](bugs/bug-L23-renamed-option-variable.md) | fixed | None: no option has an earlier name now |
| L24 | [A drain was refused just after a replica joined](bugs/bug-L24-drain-refused-after-join.md) | fixed | `tests/faults/test_pool_failover.py::test_drain_waits_for_a_replica_that_has_just_connected` |
| L30 | [A former primary answered EXECUTE of a write with 40001](bugs/bug-L30-execute-on-former-primary.md) | fixed | `tests/faults/test_open_transactions.py::test_primary_without_the_store_sends_writers_elsewhere` |
| L31 | [A catalog query starved behind lookups](bugs/bug-L31-catalog-query-starves.md) | fixed | `tests/cluster/test_store_outages.py::test_catalog_query_on_cold_primary_ends_while_lookups_use_the_quota` |
| L32 | [A nearly full cache disk still blocked a drain](bugs/bug-L32-drain-with-nearly-full-disk.md) | fixed | `tests/unit/residency/fill_scheduler_test.cpp`, `is_full_while_only_smaller_pieces_can_be_written` |
| L33 | [A drain ended early after a full disk had recovered](bugs/bug-L33-drain-ends-early.md) | fixed | `tests/unit/residency/fill_scheduler_test.cpp`, `is_not_full_once_the_unwritten_piece_has_no_demand` |
| L53 | [The upload queue made commits time out on a store with slow writes](bugs/bug-L53-slow-uploads-in-queue.md) | fixed | `tests/unit/object_store/upload_queue_test.cpp::applies_a_higher_limit_to_slow_uploads` |
| L57 | [No candidate took over while `checkpoint` was damaged](bugs/bug-L57-idle-damaged-checkpoint.md) | fixed | `tests/faults/test_log_reads.py::test_standby_takes_over_despite_a_damaged_checkpoint` |
| L59 | [`latest` timed out on a replica with slow store reads under steady commits](bugs/bug-L59-latest-with-slow-reads.md) | fixed | `tests/faults/test_log_reads.py::test_latest_read_ends_within_ten_round_trips_under_continuous_commits`, `tests/faults/test_log_reads.py::test_latest_read_meets_the_default_timeout_under_continuous_commits` |
| L60 | [`cluster up` ignored a long lease period in a configuration file](bugs/bug-L60-cluster-up-lease-in-file.md) | fixed | `tests/cluster/test_local_cluster.py::test_up_waits_for_long_lease_after_crash` |
| L70 | [Slow uploads used every file descriptor](bugs/bug-L70-uploads-exhaust-file-descriptors.md) | fixed | `tests/unit/object_store/upload_queue_test.cpp::uses_at_most_half_of_the_file_descriptors` |
| L71 | [Nothing reported why a drain waited for a block that the store denies](bugs/bug-L71-denied-block-is-not-logged.md) | fixed | `tests/faults/test_unloadable_pieces.py::test_denied_block_is_logged_and_the_drain_ends_once_it_is_readable` |
| L80 | [A drain waited for the grace period of another replica](bugs/bug-L80-drain-waits-for-absent-replica.md) | fixed | `tests/faults/test_pool_failover.py::test_drain_does_not_wait_for_an_absent_replica` |
| L81 | [A full disk blocked a drain while a table was updated](bugs/bug-L81-full-disk-under-updates.md) | fixed | `tests/unit/residency/fill_scheduler_test.cpp`, `is_full_although_the_largest_unwritten_piece_is_replaced` |
| L82 | [Refused drains took effect, and stopped the planning](bugs/bug-L82-concurrent-drains.md) | fixed | `tests/faults/test_pool_failover.py::test_concurrent_drains_leave_one_replica`, `test_former_primary_reports_no_moving_ranges` |
| L85 | [After a primary of release 1, a damaged `checkpoint` made every takeover time out](bugs/bug-L85-takeover-timeout-after-release-1.md) | fixed | `tests/unit/replication/protocol_node_test.cpp::takes_over_with_damaged_checkpoint_and_lease_without_next_slot` |
| L88 | [A drain stopped the planning after the last other replica died](bugs/bug-L88-drain-without-other-replica.md) | fixed | `tests/unit/residency/residency_planner_test.cpp`, `uses_a_draining_member_once_no_other_remains`; `tests/faults/test_pool_failover.py::test_drain_that_loses_the_last_other_replica_is_undone` |
| L89 | [A drain used the state from before a replica's restart](bugs/bug-L89-drain-after-restart.md) | fixed | `tests/faults/test_pool_failover.py::test_restart_ends_a_drain_before_the_next_call` |
| L90 | [A server that started before the repair of a snapshot exited](bugs/bug-L90-start-during-snapshot-repair.md) | fixed | `tests/faults/test_log_reads.py::test_starting_server_waits_for_the_replacement_of_a_snapshot` |
| L91 | [A stopping primary closed the connections of undecided commits without an error](bugs/bug-L91-stop-with-undecided-commits.md) | fixed | `tests/faults/test_commit_confirmation.py::test_stopping_primary_answers_an_undecided_commit` |
| L92 | [A damaged first fence prevented every start, `verify` and `reincarnate`](bugs/bug-L92-damaged-first-fence.md) | fixed | `tests/faults/test_restores.py::test_damaged_first_fence_prevents_no_start_and_is_replaced` |
| L93 | [`verify` listed live objects as orphans](bugs/bug-L93-live-objects-as-orphans.md) | fixed | `tests/faults/test_restores.py::test_upload_of_an_open_transaction_is_no_orphan` |
| L94 | [One missing block stopped a table's migration, which repeated its work for ever](bugs/bug-L94-missing-block-stops-migration.md) | fixed | `tests/cluster/test_released_formats.py::test_missing_block_stops_only_the_migration_of_its_partition` |
| M100 | [An UPDATE with joins by primary keys held its rows, depending on the order of FROM](bugs/bug-M100-primary-key-joins-in-another-order.md) | fixed | `tests/cluster/test_streamed_rows.py::test_update_joins_by_primary_keys_in_any_order` |
| M20 | [A comparison with a long array ignored the timeout](bugs/bug-M20-any-ignores-timeout.md) | fixed | `tests/cluster/test_memory_release.py::test_timeout_ends_a_comparison_with_a_long_array` |
| M21 | [ORDER BY with 100,000 keys ignored the timeout](bugs/bug-M21-sort-keys-ignore-timeout.md) | fixed | `tests/cluster/test_limits.py::test_refuses_statement_beyond_limit` |
| M40 | [max(text) in a restarted or limited GROUP BY used up the budget](bugs/bug-M40-restarted-aggregates-leak-budget.md) | fixed | `tests/cluster/test_memory_release.py::test_frees_states_of_groups_that_are_not_read` |
| M41 | [A window aggregate with a tracked state omitted rows of its frame](bugs/bug-M41-window-loses-frame-rows.md) | fixed | `tests/cluster/test_window_frames.py::test_aggregates_with_heap_states_match_postgres` |
| M42 | [&&, @> and LIKE used a core long after the timeout](bugs/bug-M42-array-operators-ignore-timeout.md) | fixed | `tests/cluster/test_memory_release.py::test_timeout_ends_a_comparison_with_a_long_array` |
| M43 | [max(text) was slow, and a 4 MB array was refused](bugs/bug-M43-cost-of-counted-values.md) | fixed | `tests/cluster/test_memory_release.py::test_returns_a_long_array_within_a_small_budget` |
| M44 | [Concurrent lookups of long rows failed each other instead of waiting](bugs/bug-M44-long-row-lookups-fail-each-other.md) | fixed | `tests/faults/test_long_rows.py::test_concurrent_lookups_of_long_rows_wait_for_memory`, `test_lookup_does_not_wait_for_a_client_that_does_not_read` |
| M60 | [Large reports made a server exceed its documented memory](bugs/bug-M60-resident-size-exceeds-bound.md) | fixed | `tests/faults/test_resident_size.py::test_concurrent_reports_stay_within_the_documented_size` |
| M61 | [A query in a transaction that had written did not wait for memory](bugs/bug-M61-read-after-write-does-not-wait.md) | fixed | `tests/cluster/test_memory_queue.py::test_restarts_read_of_own_changes` |
| M62 | [Concurrent reports leaked the memory budget](bugs/bug-M62-refused-reallocation-leaks-budget.md) | fixed | `tests/cluster/test_memory_release.py::test_refused_growth_of_a_partial_result_releases_the_budget`, `tests/cluster/test_partial_aggregates.py::test_owner_releases_its_reservation_after_a_refused_growth_of_the_result` |
| M63 | [An idle cursor kept the reservation for a long row that it had sent](bugs/bug-M63-idle-cursor-keeps-result-reservation.md) | fixed | `tests/faults/test_long_rows.py::test_suspended_portal_releases_the_memory_of_a_sent_row` |
| M90 | [A cursor that had waited for memory failed with 53200](bugs/bug-M90-cursor-rows-outside-grant.md) | fixed | `tests/cluster/test_memory_queue.py::test_restarted_cursor_retains_rows_within_its_grant` |
| M91 | [MERGE held all its changed rows in memory](bugs/bug-M91-merge-holds-all-rows.md) | fixed | `tests/cluster/test_external_sort.py::test_merge_of_rows_that_exceed_the_budget` |
| M92 | [A scan of scattered or long rows failed with 53200](bugs/bug-M92-result-buffer-undercounts.md) | fixed | `tests/cluster/test_streamed_rows.py::test_query_returns_one_row_of_each_chunk` |
| O11 | [`cluster up` timed out before a long lease expired](bugs/bug-O11-cluster-up-long-lease.md) | fixed | `tests/cluster/test_local_cluster.py::test_up_waits_for_long_lease_after_crash` |
| O12 | [`cluster up` left added replicas running, and `start-node` reported another cluster](bugs/bug-O12-cluster-processes.md) | fixed | `tests/cluster/test_local_cluster.py::test_signal_to_up_stops_added_replicas`, `test_copied_directory_has_no_processes` |
| O120 | [A rolling restart kept or lost `fenceline_set_refill(false)`, depending on its timing](bugs/bug-O120-refill-setting-in-rolling-restart.md) | fixed | `tests/faults/test_pool_failover.py::test_paused_refill_survives_a_rolling_restart_until_all_candidates_are_down` |
| O121 | [A paused refill outlived a cold start that a takeover followed at once](bugs/bug-O121-refill-pause-after-cold-start.md) | fixed | `tests/faults/test_pool_failover.py::test_paused_refill_ends_if_a_takeover_follows_a_cold_start` |
| O122 | [A replica without a plan ended a paused refill in a rolling restart](bugs/bug-O122-refill-pause-and-replica-without-plan.md) | fixed | `tests/unit/residency/plan_publisher_test.cpp` (`IgnoresTheRefillSettingOfAReplicaWithoutAPlan`) |
| O90 | [`cluster` saved relative paths of server options](bugs/bug-O90-cluster-relative-paths.md) | fixed | `tests/cluster/test_local_cluster.py::test_relative_path_works_in_another_directory` |
| O91 | [A foreground `cluster up` survived `cluster down`](bugs/bug-O91-foreground-up-survives-down.md) | fixed | `tests/cluster/test_local_cluster.py::test_down_ends_up_which_spares_the_next_cluster` |
| O92 | [The fix of O91 deleted a directory named `foreground`](bugs/bug-O92-cluster-deletes-foreground-directory.md) | fixed | `tests/cluster/test_local_cluster.py::test_down_and_up_keep_other_files` |
| Q100 | [An ordered aggregate over a few thousand small groups fails with 53200](bugs/bug-Q100-ordered-aggregate-buffers.md) | fixed | `tests/cluster/test_ordered_aggregates.py::test_small_groups_fit_in_a_small_memory_budget` |
| Q101 | [A condition with a function call did not reach the inputs of EXCEPT](bugs/bug-Q101-function-condition-above-except.md) | fixed | `tests/cluster/test_except_conditions.py::test_condition_with_function_call_reduces_memory_use` |
| Q102 | [Grouping sets merged two keys, and ignored a primary key](bugs/bug-Q102-keys-of-grouping-sets.md) | fixed | `tests/cluster/test_sql_differential.py::test_statements_match_postgres[grouping_sets]` |
| Q103 | [A leading guard ran too late on a WITH query with two readers](bugs/bug-Q103-guard-on-with-query.md) | fixed | `tests/cluster/test_sql_differential.py::test_statements_match_postgres[guarded_conditions]` |
| Q105 | [An implicit cast of an ungrouped column does not match a key](bugs/bug-Q105-implicit-cast-of-ungrouped-column.md) | fixed | `tests/cluster/test_sql_differential.py::test_accepts_ungrouped_column_whose_implicit_cast_is_a_key` |
| Q107 | [A whole row lost a field in a subtotal](bugs/bug-Q107-whole-row-in-subtotal.md) | fixed | `tests/cluster/test_refused_forms.py::test_refuses_a_whole_row_with_an_omitted_key` |
| Q108 | [Two equal select items are refused as keys of grouping sets](bugs/bug-Q108-equal-items-as-keys.md) | fixed | `tests/cluster/test_refused_forms.py::test_gives_the_answer_of_postgresql` |
| Q120 | [A key with a varchar column did not match beside its cast](bugs/bug-Q120-varchar-column-in-group-key.md) | fixed | `tests/cluster/test_sql_differential.py::test_key_with_varchar_column_matches_beside_its_text_cast` |
| Q121 | [An IN list failed for a date beyond the range of timestamps](bugs/bug-Q121-distant-date-in-list.md) | fixed | `tests/cluster/test_sql_differential.py::test_in_list_compares_date_beyond_timestamp_range` |
| Q122 | [A key with AND or OR failed inside another AND or OR](bugs/bug-Q122-compound-key-in-condition.md) | fixed | `tests/cluster/test_sql_differential.py::test_having_repeats_a_compound_group_key` |
| Q123 | [A key with AND did not match if it contained another such key](bugs/bug-Q123-conjunction-key-inside-key.md) | fixed | `tests/cluster/test_sql_differential.py::test_group_key_contains_a_conjunction_that_is_a_key` |
| Q140 | [A row IN a subquery compared all pairs of rows](bugs/bug-Q140-row-in-subquery-is-quadratic.md) | fixed | `tests/cluster/test_row_membership.py::test_condition_does_not_compare_all_pairs_of_rows` |
| Q21 | [RANGE with an offset over a subquery gives XX000](bugs/bug-Q21-range-frame-key.md) | fixed | `tests/cluster/test_sql_differential.py::test_refuses_queries_that_duckdb_answers_wrongly_or_cannot_plan` |
| Q22 | [mode() of a constant fails](bugs/bug-Q22-mode-of-constant.md) | fixed | `tests/cluster/test_sql_differential.py::test_statements_match_postgres[aggregate_arguments]` |
| Q23 | [Volatile conditions are merged or repeated](bugs/bug-Q23-volatile-join-conditions.md) | fixed | `tests/cluster/test_sql_differential.py::test_statements_match_postgres[volatile_conditions]` |
| Q24 | [OFFSET with a subquery is refused](bugs/bug-Q24-computed-offset.md) | fixed | `tests/cluster/test_sql_differential.py::test_statements_match_postgres[subquery_limits]` |
| Q25 | [A join of LATERAL items after a comma matches the wrong rows](bugs/bug-Q25-nested-lateral-joins.md) | fixed | `tests/cluster/test_sql_differential.py::test_statements_match_postgres[lateral_joins]` |
| Q26 | [Two forms of correlated subqueries fail with an internal error](bugs/bug-Q26-internal-errors-of-subqueries.md) | fixed | `tests/cluster/test_sql_differential.py::test_statements_match_postgres[correlated_subqueries]` |
| Q40 | [A lookup with concurrent index scans loses rows](bugs/bug-Q40-lookup-limit-loses-rows.md) | fixed | `tests/unit/catalog/lookup_usage_test.cpp::LookupUsageTest.StaysExceededWhenAnotherScanRaisesTheLimit` |
| Q42 | [EXISTS on the lookup path ignores a set-returning function](bugs/bug-Q42-exists-with-set-returning-call.md) | fixed | `tests/cluster/test_sql_differential.py::test_statements_match_postgres[correlated_subqueries]` |
| Q43 | [string_agg with DISTINCT ignores the separator on the lookup path](bugs/bug-Q43-distinct-separators.md) | fixed | `tests/cluster/test_sql_differential.py::test_refuses_queries_that_duckdb_answers_wrongly_or_cannot_plan` |
| Q44 | [LIKE ANY or > ALL of an array fails if it reads an outer column](bugs/bug-Q44-array-comparison-of-outer-column.md) | fixed | `tests/cluster/test_sql_differential.py::test_statements_match_postgres[correlated_subqueries]` |
| Q45 | [A report gets another session's cached result](bugs/bug-Q45-session-state-in-lambdas.md) | fixed | `tests/cluster/test_partial_aggregates.py::test_reports_equal_postgres_on_each_replica_and_when_repeated` |
| Q47 | [One aggregate's ORDER BY reorders the input of another](bugs/bug-Q47-shared-aggregate-order.md) | fixed | `tests/cluster/test_sql_differential.py::test_statements_match_postgres[input_order]` |
| Q48 | [Casts to name and oid, and the order of two errors](bugs/bug-Q48-name-and-oid-casts.md) | fixed | `tests/cluster/test_sql_differential.py::test_statements_match_postgres[function_edge_cases]` |
| Q51 | [LIKE ANY fails in LATERAL VALUES and in a function in FROM](bugs/bug-Q51-array-comparison-in-from.md) | fixed | `tests/cluster/test_sql_differential.py::test_statements_match_postgres[correlated_subqueries]` |
| Q52 | [A default repeats the continuation of its literal](bugs/bug-Q52-continued-default-literal.md) | fixed | `tests/cluster/test_prepared_literals.py::test_default_keeps_a_literal_that_continues_on_the_next_line` |
| Q53 | [A character parameter in an IN list matches other rows](bugs/bug-Q53-character-in-lists.md) | fixed | `tests/cluster/test_sql_differential.py::test_statements_match_postgres[parameter_types]` |
| Q54 | [AT TIME ZONE '+03' changes its sign under TimeZone '-03:00'](bugs/bug-Q54-bare-offset-abbreviation.md) | fixed | `tests/cluster/test_sql_differential.py::test_statements_match_postgres[zone_abbreviations]` |
| Q55 | [An offset after a date with slashes, two field orders, and DISTINCT ON](bugs/bug-Q55-date-offset-and-distinct-on.md) | fixed | `tests/cluster/test_sql_differential.py::test_statements_match_postgres[date_input]` |
| Q60 | [min and max of a character parameter drop its padding](bugs/bug-Q60-character-padding-in-aggregates.md) | fixed | `tests/cluster/test_sql_differential.py::test_statements_match_postgres[parameter_types]` |
| Q61 | [A time after a date and a hyphen is read as a UTC offset](bugs/bug-Q61-hyphen-after-date.md) | fixed | `tests/cluster/test_sql_differential.py::test_statements_match_postgres[date_input]` |
| Q62 | [LIKE ANY of an outer column fails in the FROM of an UPDATE](bugs/bug-Q62-array-comparison-in-update-from.md) | fixed | `tests/cluster/test_sql_differential.py::test_statements_match_postgres[correlated_subqueries]` |
| Q63 | [A RANGE frame omits peers of a huge, infinite or NaN key](bugs/bug-Q63-range-frame-omits-peers.md) | fixed | `tests/cluster/test_sql_differential.py::test_statements_match_postgres[range_frames]` |
| Q64 | [A condition on a subquery's column fails for rows that the subquery rejects](bugs/bug-Q64-outer-condition-runs-first.md) | fixed | `tests/cluster/test_sql_differential.py::test_statements_match_postgres[guarded_conditions]` |
| Q65 | [date($1) and other forms give an untyped parameter the wrong type](bugs/bug-Q65-parameter-types-in-remaining-forms.md) | fixed | `tests/cluster/test_sql_differential.py::test_parameter_types_and_results_match_postgres` |
| Q66 | [FOR UPDATE is refused before LIMIT, or beside a function or WITH query](bugs/bug-Q66-locking-clause-forms.md) | fixed | `tests/cluster/test_sql_differential.py::test_statements_match_postgres[merges]` |
| Q67 | [UNION and nullif keep the padding of a character parameter](bugs/bug-Q67-character-padding-in-results.md) | fixed | `tests/cluster/test_sql_differential.py::test_statements_match_postgres[parameter_types]` |
| Q68 | [A row IN subquery in a nested join condition can fail with XX000](bugs/bug-Q68-row-subquery-in-nested-join.md) | fixed | `tests/cluster/test_sql_differential.py::test_statements_match_postgres[join_projections]` |
| Q69 | [A day of the year is read as a month](bugs/bug-Q69-day-of-year-read-as-month.md) | fixed | `tests/cluster/test_sql_differential.py::test_statements_match_postgres[date_input]` |
| Q70 | [greatest of a real -0 is 0](bugs/bug-Q70-greatest-of-negative-real-zero.md) | fixed | `tests/cluster/test_sql_differential.py::test_statements_match_postgres[negative_zeros]` |
| Q71 | [A LEFT JOIN evaluates volatile calls too often or too rarely](bugs/bug-Q71-volatile-input-of-left-join.md) | fixed | `tests/cluster/test_sql_differential.py::test_statements_match_postgres[volatile_subqueries]` |
| Q72 | [An untyped IN item beside an outer column was truncated](bugs/bug-Q72-untyped-in-item-with-outer-column.md) | fixed | `tests/cluster/sql/correlated_subqueries.sql` |
| Q80 | [A shortage of descriptors made time zones unknown until a restart](bugs/bug-Q80-time-zones-after-emfile.md) | fixed | `tests/faults/test_degraded_resources.py::test_time_zone_is_found_without_a_free_descriptor` |
| Q90 | [An outer column as a key of grouping sets gives other rows than in PostgreSQL](bugs/bug-Q90-outer-column-as-grouping-set-key.md) | fixed | `tests/cluster/test_sql_differential.py::test_refuses_queries_that_duckdb_answers_wrongly_or_cannot_plan` |
| Q92 | [Named arguments give a parameter its type in the order of their declaration](bugs/bug-Q92-named-argument-order.md) | fixed | `tests/cluster/test_sql_differential.py::test_parameter_types_and_results_match_postgres` |
| Q93 | [Three forms that PostgreSQL rejects are answered](bugs/bug-Q93-forms-that-postgresql-rejects.md) | not a bug | `tests/cluster/test_accepted_forms.py::test_locking_clause_locks_the_table` |
| Q94 | [Comparing a very late date with a timestamp fails with 22008](bugs/bug-Q94-date-beyond-timestamp-range.md) | fixed | `tests/cluster/test_sql_differential.py::test_statements_match_postgres[date_comparisons]` |
| Q95 | [Unsupported joins fail with DuckDB's internal messages](bugs/bug-Q95-messages-of-unsupported-joins.md) | fixed | `tests/cluster/test_refused_forms.py::test_error_names_the_unsupported_join` |
| Q97 | [A LATERAL subquery over unnest reads the wrong outer column](bugs/bug-Q97-outer-column-above-lateral-unnest.md) | fixed | `tests/cluster/test_sql_differential.py::test_statements_match_postgres[lateral_joins]` |
| Q98 | [Equivalent forms of CASE count as one key of grouping sets](bugs/bug-Q98-case-forms-in-grouping-sets.md) | fixed | `tests/cluster/test_sql_differential.py::test_statements_match_postgres[grouping_sets]` |
| R100 | [One damaged table made `reincarnate` ignore every later snapshot](bugs/bug-R100-damaged-table-excludes-later-snapshots.md) | fixed | `tests/faults/test_restores.py::test_later_snapshot_replaces_a_lost_slot_although_a_new_table_is_damaged` |
| R101 | [A replica that started during a standby's stop awaited it in store outages](bugs/bug-R101-replica-starts-during-standby-stop.md) | fixed | `tests/faults/test_staleness.py::test_replica_that_starts_during_the_stop_of_a_standby_does_not_await_it` |
| R102 | [`reincarnate` chose a damaged snapshot that lacked an intact table](bugs/bug-R102-snapshot-lacks-intact-table.md) | fixed | `tests/faults/test_restores.py::test_later_snapshot_does_not_cost_readable_rows` |
| R103 | [`reincarnate` could choose a snapshot with more lost blocks](bugs/bug-R103-damage-compared-by-table.md) | fixed | `tests/faults/test_restores.py::test_later_snapshot_does_not_cost_readable_rows` |
| R120 | [A `DROP TABLE` and an old lost block excluded every later snapshot](bugs/bug-R120-dropped-table-excludes-snapshot.md) | fixed | `tests/faults/test_restores.py::test_dropped_table_does_not_exclude_a_snapshot_without_new_damage` |
| R121 | [`reincarnate` preferred a state without users to a damaged snapshot](bugs/bug-R121-log-without-users-excludes-snapshot.md) | fixed | `tests/faults/test_restores.py::test_damaged_snapshot_replaces_a_log_without_users` |
| R122 | [With two gaps, `reincarnate` chose the worse snapshot](bugs/bug-R122-two-gaps.md) | fixed | `tests/faults/test_restores.py::test_snapshot_after_a_second_gap_is_compared_with_its_predecessor` |
| R123 | [`reincarnate` offered only one of several states](bugs/bug-R123-excluded-snapshot-not-reported.md) | fixed | `tests/faults/test_restores.py::test_operator_can_select_the_state_before_or_after_a_gap` |
| R124 | [A standby without `checkpoint` and `lease` named no remedy](bugs/bug-R124-no-advice-without-checkpoint-and-lease.md) | fixed | `tests/faults/test_restores.py::test_standby_without_checkpoint_and_lease_advises_reincarnation` |
| R126 | [A damaged snapshot after a gap was not named](bugs/bug-R126-damaged-later-snapshot-not-named.md) | fixed | `tests/faults/test_restores.py::test_damaged_snapshot_after_a_gap_is_named` |
| R127 | [No recovery without `checkpoint` and the snapshot of a reincarnation](bugs/bug-R127-lost-checkpoint-and-first-snapshot.md) | fixed | `tests/faults/test_restores.py::test_previous_incarnation_replaces_a_lost_checkpoint_and_snapshot` |
| R128 | [An outdated `--accept-loss-at-lsn` selects an earlier state](bugs/bug-R128-outdated-acceptance-selects-an-alternative.md) | fixed | `tests/faults/test_restores.py::test_operator_can_select_the_state_before_or_after_a_gap` |
| R20 | [A late lease renewal stopped a standby](bugs/bug-R20-late-lease-renewal.md) | fixed | `tests/unit/replication/protocol_node_test.cpp::standby_stops_only_if_a_lease_that_moved_back_expires` |
| R21 | [A paused primary acknowledged a slot beyond the end of a restored log](bugs/bug-R21-late-slot-after-restore.md) | fixed | `tests/faults/test_restores.py::test_commit_that_lands_beyond_the_end_of_a_restored_log_is_not_acknowledged` |
| R22 | [A late lease renewal stopped its holder at the second read](bugs/bug-R22-late-renewal-read-twice.md) | fixed | `tests/unit/replication/protocol_node_test.cpp`, `holder_continues_after_reading_its_late_renewal_twice` |
| R40 | [An index rebuild orphaned a dropped index](bugs/bug-R40-rebuild-leaks-dropped-index.md) | fixed | `tests/cluster/test_index_rebuild.py::test_rebuild_leaves_no_orphan_of_a_dropped_index` |
| R41 | [A table that `--accept-loss-at-lsn` gave up could never be dropped](bugs/bug-R41-undroppable-lost-table.md) | fixed | `tests/faults/test_restores.py::test_accepted_loss_drops_a_table_without_its_version_and_replaces_a_fence` |
| R42 | [A live copy in the documented order was refused](bugs/bug-R42-order-of-live-copy.md) | fixed | `tests/faults/test_restores.py::test_copy_in_the_documented_order_is_accepted_although_checkpoints_pass` |
| R43 | [An isolated zone forgot the standby, and served stale data without limit](bugs/bug-R43-forgotten-standby.md) | fixed | `tests/faults/test_staleness.py::test_store_outage_stops_reads_unless_an_absent_standby_has_stopped` |
| R44 | [A restore over the existing keys had no effect](bugs/bug-R44-restore-over-existing-keys.md) | fixed | `tests/cluster/test_reincarnation.py::test_restored_backup_serves_its_own_rows` |
| R51 | [Within the listing delay, `reincarnate` advised giving up every commit](bugs/bug-R51-snapshot-within-listing-delay.md) | fixed | `tests/faults/test_restores.py::test_snapshot_that_listings_do_not_show_yet_replaces_the_checkpoint` |
| R52 | [A missing `lease` hid a gap in the log](bugs/bug-R52-missing-lease-hides-gap.md) | fixed | `tests/faults/test_restores.py::test_missing_lease_does_not_hide_a_gap` |
| R54 | [A server on a refreshed copy followed the primary of the original](bugs/bug-R54-refreshed-copy.md) | fixed | `tests/faults/test_log_reads.py::test_replica_on_a_refreshed_copy_does_not_follow_the_original` |
| R55 | [`reincarnate` could not recover from a lost snapshot](bugs/bug-R55-lost-snapshot.md) | fixed | `tests/faults/test_restores.py::test_slots_replace_a_lost_snapshot` |
| R56 | [`reincarnate` took the listing of a deleted block as the block](bugs/bug-R56-stale-listing-hides-block.md) | fixed | `tests/faults/test_restores.py::test_deleted_block_that_listings_still_show_is_refused` |
| R57 | [Without `lease`, `reincarnate` neither detected nor fenced a primary](bugs/bug-R57-primary-without-lease.md) | fixed | `tests/faults/test_restores.py::test_reincarnation_without_a_lease_fences_a_running_primary` |
| R58 | [A `latest` read could include a slot that a restore had just discarded](bugs/bug-R58-discarded-slot-during-read.md) | fixed | `tests/unit/log/log_reader_test.cpp::excludes_discarded_slot_that_is_streamed_during_read` |
| R60 | [`--accept-loss-at-lsn` accepted more loss than the refusal named](bugs/bug-R60-accepted-loss-grows.md) | fixed | `tests/faults/test_restores.py::test_accepted_loss_covers_no_object_that_is_lost_later` |
| R61 | [A live copy of release 1 lacked old commits](bugs/bug-R61-live-copy-of-release-1.md) | fixed | `tests/unit/maintenance/stored_log_test.cpp` |
| R62 | [A restore in place left the newest slots](bugs/bug-R62-restore-within-listing-delay.md) | fixed | `tests/faults/test_restores.py::test_documented_restore_in_place_deletes_the_newest_slots` |
| R63 | [A damaged slot was not named, and a damaged block was accepted](bugs/bug-R63-damaged-objects-not-named.md) | fixed | `tests/faults/test_restores.py::test_object_with_a_flipped_bit_is_refused_by_name` |
| R64 | [The lost snapshot of a reincarnation had no recovery](bugs/bug-R64-lost-snapshot-of-reincarnation.md) | fixed | `tests/faults/test_restores.py::test_previous_incarnation_replaces_the_lost_snapshot_of_a_reincarnation` |
| R70 | [A replica and `verify` accepted an overwritten fence](bugs/bug-R70-overwritten-fence.md) | fixed | `tests/faults/test_log_reads.py::test_replica_and_verify_detect_an_overwritten_fence` |
| R71 | [An idle primary ignored a `checkpoint` that was deleted or had moved back](bugs/bug-R71-idle-primary-ignores-deleted-checkpoint.md) | fixed | `tests/faults/test_log_reads.py::test_idle_primary_stops_if_the_checkpoint_is_deleted` |
| R72 | [A former primary accepted a slot that it wrote in place of a discarded fence](bugs/bug-R72-slot-in-place-of-discarded-fence.md) | fixed | `tests/unit/log/log_reader_test.cpp::stops_if_own_slot_is_absent_from_history_of_successor` |
| R73 | [An idle primary did not replace a lost or damaged snapshot](bugs/bug-R73-lost-snapshot-is-not-replaced.md) | fixed | `tests/faults/test_log_reads.py::test_idle_primary_replaces_its_snapshot` |
| R80 | [A retry confirmed a commit that `lease` did not record yet](bugs/bug-R80-retry-confirms-unrecorded-commit.md) | fixed | `tests/faults/test_commit_confirmation.py::test_retry_waits_until_the_lease_records_the_first_attempt` |
| R81 | [A lock that outlasted ROLLBACK TO did not order its holders](bugs/bug-R81-kept-lock-after-rollback.md) | fixed | `tests/cluster/test_lock_handover.py::test_lock_that_outlasts_a_rollback_orders_reads_of_other_tables` |
| R82 | [Staleness was unbounded after a takeover through an alias of the bucket](bugs/bug-R82-unknown-holder-with-alias.md) | fixed | `tests/unit/replication/protocol_node_test.cpp::knows_holder_with_another_store_path_once_its_lease_changes` |
| R83 | [Import loaded rounded identifiers whose exponent had no plus sign](bugs/bug-R83-rounded-identifier-without-plus-sign.md) | fixed | `tests/cluster/transfer/test_import_values.py::test_refuses_a_rounded_identifier` |
| R84 | [Import loaded all totals if the first group had one row](bugs/bug-R84-subtotal-of-first-row.md) | fixed | `tests/cluster/transfer/test_import_row_structure.py::test_refuses_the_subtotal_of_one_row_that_repeats_a_text` |
| R90 | [Servers forgot a primary that had restarted, and their staleness had no bound](bugs/bug-R90-restarted-predecessor-is-forgotten.md) | fixed | `tests/faults/test_staleness.py::test_store_outage_stops_reads_if_a_stopped_primary_has_restarted` |
| R91 | [A candidate that joined a primary without the store stayed unknown](bugs/bug-R91-unknown-follower.md) | fixed | `tests/faults/test_staleness.py::test_candidate_that_reaches_a_primary_without_the_store_is_awaited` |
| R92 | [An incomplete copy of a stopped database of release 1 was accepted](bugs/bug-R92-incomplete-copy-of-stopped-release-1.md) | fixed | `tests/unit/maintenance/stored_log_test.cpp::refuses_copy_of_crashed_release_1` |
| R93 | [Staleness was unbounded after a takeover by a standby with an alias of the bucket](bugs/bug-R93-unknown-standby-with-alias.md) | fixed | `tests/faults/test_staleness.py::test_standby_with_an_alias_of_the_bucket_is_awaited` |
| R94 | [A slow read of the log did not end after it had loaded a snapshot](bugs/bug-R94-probe-distance-after-snapshot.md) | fixed | `tests/faults/test_restores.py::test_probe_distance_excludes_the_slots_that_a_snapshot_skips` |
| R95 | [`reincarnate` gave up commits that a newer snapshot contained](bugs/bug-R95-ignored-newer-snapshot.md) | fixed | `tests/faults/test_restores.py::test_later_snapshot_replaces_a_lost_slot_only_if_intact` |
| R96 | [A standby that stopped during or just after its start was awaited in every store outage](bugs/bug-R96-unannounced-early-stop.md) | fixed | `tests/faults/test_staleness.py::test_standby_that_stops_during_its_start_is_not_awaited` |
| S03 | [During an upgrade, each index lookup scanned its table](bugs/bug-S03-index-lookups-during-upgrade.md) | fixed | `tests/cluster/test_format_1_indexes.py::test_cold_lookup_reads_one_row_group` |
| S05 | [The migration repeated one step for ever](bugs/bug-S05-migration-loop.md) | fixed | `tests/cluster/test_format_1_indexes.py::test_migration_continues_after_a_partition_shrinks` |
| T100 | [After a migration, a named INSERT ... RETURNING * failed permanently](bugs/bug-T100-outdated-returning-fails-permanently.md) | fixed | `tests/cluster/test_lock_handover.py::test_newly_named_statement_does_not_keep_the_types_of_a_cached_plan` |
| T101 | [A staging table, search_path or ROLLBACK TO ends the check of parameter types](bugs/bug-T101-type-check-ends-early.md) | fixed | `tests/cluster/test_lock_handover.py::test_parameter_types_are_checked_until_the_end_of_the_transaction` |
| T103 | [Another query ends the check of a binary COPY's types](bugs/bug-T103-binary-copy-after-another-query.md) | fixed | `tests/cluster/test_lock_handover.py::test_binary_copy_checks_its_types_after_a_query_of_another_table` |
| T104 | [A transaction's own TRUNCATE hid a concurrent change of a column](bugs/bug-T104-own-ddl-hides-type-change.md) | fixed | `tests/cluster/test_lock_handover.py::test_ddl_that_keeps_the_columns_does_not_end_the_check_of_types` |
| T120 | [A later query of the table hid a type change from a binary COPY](bugs/bug-T120-later-query-hides-type-change.md) | fixed | `tests/cluster/test_lock_handover.py::test_own_statements_do_not_hide_a_replaced_column_from_a_binary_copy` |
| T121 | [A transaction's own change of a column hid a concurrent change of another](bugs/bug-T121-own-column-change-hides-concurrent-one.md) | fixed | `tests/cluster/test_lock_handover.py::test_own_change_of_another_column_does_not_end_the_check_of_types` |
| T130 | [asyncpg without a statement cache stored and read wrong values during a migration](bugs/bug-T130-second-parse-changes-types.md) | fixed | `tests/cluster/test_lock_handover.py::test_second_parse_does_not_change_the_described_types` |
| T20 | [The documented retries could apply a change twice](bugs/bug-T20-unsafe-retry-advice.md) | fixed | `tests/cluster/test_getting_started.py::test_hourly_job_takes_effect_once_if_repeated_during_and_after_its_commit` |
| T21 | [EXPLAIN ANALYZE of FOR UPDATE took no lock](bugs/bug-T21-explain-analyze-lock.md) | fixed | `tests/cluster/test_lock_handover.py::test_next_lock_holder_sees_the_commit_of_the_previous_one` |
| T22 | [DECLARE failed in a message of several statements](bugs/bug-T22-declare-in-implicit-block.md) | fixed | `tests/cluster/test_session_protocol.py::test_message_of_several_statements_can_declare_a_cursor` |
| T23 | [A login could complete after NOLOGIN or a new password](bugs/bug-T23-login-during-change.md) | fixed | `tests/cluster/test_privilege_changes.py::test_login_fails_if_its_user_changes_during_the_exchange` |
| T24 | [The query after a commit was refused without autocommit](bugs/bug-T24-commit-position-without-autocommit.md) | fixed | `tests/faults/test_open_transactions.py::test_stopping_server_answers_what_follows_a_commit`, `test_primary_without_the_store_sends_writers_elsewhere` |
| T25 | [The documented retry left no commit position](bugs/bug-T25-position-after-duplicate-key.md) | fixed | `tests/cluster/test_lock_handover.py::test_commit_lsn_covers_the_row_of_a_duplicate_key` |
| T60 | [DISCARD ALL ran in a message of several statements](bugs/bug-T60-discard-all-in-implicit-block.md) | fixed | `tests/cluster/test_session_protocol.py::test_message_of_several_statements_cannot_discard_all` |
| T61 | [Other spellings of the query for the commit position were refused](bugs/bug-T61-commit-position-spellings.md) | fixed | `tests/faults/test_open_transactions.py::test_stopping_server_answers_what_follows_a_commit`, `test_primary_without_the_store_sends_writers_elsewhere` |
| T62 | [A write that waited for DDL kept the parameter type of the old definition](bugs/bug-T62-parameter-type-after-ddl.md) | fixed | `tests/cluster/test_lock_handover.py::test_write_does_not_keep_a_parameter_type_of_a_replaced_column` |
| T63 | [The query after a commit got 25006 if the driver sent BEGIN READ WRITE](bugs/bug-T63-begin-read-write-after-commit.md) | fixed | `tests/faults/test_open_transactions.py::test_former_primary_reports_a_commit_in_a_read_write_transaction` |
| T64 | [EXECUTE applied explicit casts to its arguments](bugs/bug-T64-execute-explicit-cast.md) | fixed | `tests/cluster/test_session_protocol.py::test_execute_allows_only_assignment_casts` |
| T66 | [EXECUTE refused implicit casts to regclass and regtype](bugs/bug-T66-execute-oid-alias-arguments.md) | fixed | `tests/cluster/test_session_protocol.py::test_execute_casts_arguments_to_oid_alias_types` |
| T90 | [A commit or a system view missed the previous holder of a lock](bugs/bug-T90-commit-overtakes-previous-lock-holder.md) | fixed | `tests/cluster/test_lock_handover.py::test_commit_follows_the_previous_writer_of_a_rolled_back_table` |
| T91 | [A retry with IF NOT EXISTS confirmed a commit that `lease` did not record yet](bugs/bug-T91-conditional-ddl-retry-precedes-lease.md) | fixed | `tests/faults/test_commit_confirmation.py::test_retry_without_a_lock_waits_until_the_lease_records_the_first_attempt` |
| T92 | [A binary COPY behind a migration decoded its values as another type](bugs/bug-T92-binary-copy-after-type-change.md) | fixed | `tests/cluster/test_lock_handover.py::test_binary_copy_refuses_the_type_of_a_replaced_column` |
| T93 | [A statement prepared during a migration stored a truncated value](bugs/bug-T93-named-statement-keeps-outdated-type.md) | fixed | `tests/cluster/test_lock_handover.py::test_named_statement_never_runs_with_a_parameter_type_of_a_replaced_column` |
| T94 | [A stopping server refused JDBC's savepoint before the query after a commit](bugs/bug-T94-savepoint-before-commit-lsn-in-shutdown.md) | fixed | `tests/faults/test_open_transactions.py::test_stopping_server_answers_what_follows_a_commit` |
| T95 | [Another write of the transaction ended the check of inferred parameter types](bugs/bug-T95-other-write-ends-type-check.md) | fixed | `tests/cluster/test_lock_handover.py::test_parameter_types_are_checked_until_the_end_of_the_transaction` |
| T96 | [After a migration, a named statement of some drivers failed permanently](bugs/bug-T96-outdated-statement-fails-permanently.md) | fixed | `tests/cluster/test_lock_handover.py::test_newly_named_statement_does_not_keep_the_types_of_a_cached_plan` |
| T97 | [A binary COPY compared its types with a table of another schema](bugs/bug-T97-binary-copy-compares-another-table.md) | fixed | `tests/cluster/test_lock_handover.py::test_binary_copy_ignores_a_table_of_an_earlier_search_path` |
| T98 | [A commit overtook the previous lock holder after an invalid Bind](bugs/bug-T98-failed-bind-drops-lock-order.md) | fixed | `tests/cluster/test_lock_handover.py::test_commit_follows_the_previous_writer_of_a_rolled_back_table` |
| U60 | [A slow load of older users made logins depend on the store](bugs/bug-U60-older-users-replace-newer.md) | fixed | `tests/faults/test_logins.py::test_slow_load_of_older_users_does_not_replace_newer_ones` |
| U61 | [A former superuser could drain replicas and stop the refill](bugs/bug-U61-former-superuser-administers-pool.md) | fixed | `tests/cluster/test_privilege_changes.py::test_former_superuser_cannot_execute_a_prepared_pool_function` |
| U90 | [A waiting write ran after its user was dropped](bugs/bug-U90-write-after-removal-of-its-user.md) | fixed | `tests/cluster/test_lock_handover.py::test_next_writer_sees_a_change_of_its_user` |
| W20 | [The idle timeout ended a reader between two fetches](bugs/bug-W20-idle-timeout-ends-reader.md) | fixed | `tests/cluster/test_session_protocol.py::test_idle_timeout_spares_a_reader_before_its_sync` |
| W21 | [`lock_timeout` missed two waits for the previous commit](bugs/bug-W21-lock-timeout-behind-commit.md) | fixed | `tests/cluster/test_lock_handover.py::test_lock_timeout_limits_a_commit_behind_the_previous_one`, `test_read_uses_the_current_lock_timeout` |
| W22 | [`lock_timeout` made concurrent inserts fail](bugs/bug-W22-lock-timeout-ends-group-commit.md) | fixed | `tests/cluster/test_lock_handover.py::test_writers_with_a_lock_timeout_propose_behind_the_previous_commit` |
| W23 | [A commit waited for a table whose change it had rolled back](bugs/bug-W23-commit-waits-for-rolled-back-table.md) | fixed | `tests/cluster/test_lock_handover.py::test_only_reads_of_a_rolled_back_table_wait_for_its_previous_writer` |
| W60 | [After ROLLBACK TO, statements still waited for the rolled-back table](bugs/bug-W60-wait-for-rolled-back-table.md) | fixed | `tests/cluster/test_lock_handover.py::test_only_reads_of_a_rolled_back_table_wait_for_its_previous_writer` |
| W90 | [DDL made writes without effect on other tables fail with 55P03](bugs/bug-W90-write-without-effect-waits-for-ddl.md) | fixed | `tests/faults/test_commit_confirmation.py::test_write_without_effect_does_not_wait_for_ddl_of_another_table` |
| W91 | [A stopping primary closed the connection of a commit that had waited for a lock](bugs/bug-W91-stop-closes-commit-behind-lock.md) | fixed | `tests/faults/test_commit_confirmation.py::test_stopping_primary_answers_a_commit_that_waited_for_a_lock` |
| X120 | [A test of the index counted hedged requests](bugs/bug-X120-hedged-reads-in-a-request-count.md) | fixed | `tests/cluster/test_partition_index.py::test_cold_lookup_takes_one_page_and_one_row_group` |
| X121 | [A test listed the resident data of a replica that had none yet](bugs/bug-X121-resident-directory-not-awaited.md) | fixed | `tests/cluster/test_large_scans.py::test_report_reads_resident_ranges_and_the_second_copies_of_a_dead_owner` |
| X90 | [Fixes weakened five checks](bugs/bug-X90-checks-weakened-by-fixes.md) | fixed | `tests/unit/simulator/paused_writer_test.cpp::ResumesAfterTruncation` |
