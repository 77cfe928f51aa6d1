#include "transaction_simulator/history_workload.h"

#include "history/history_reader.h"
#include "transaction/row_changes.h"
#include "transaction/table_editor.h"

namespace fenceline::transaction_simulator {
namespace {

constexpr std::size_t kNameCount = 4;
/// Enough for a stored manifest, an index object, and slices that several versions share.
constexpr std::size_t kLoadedRowCount = 9000;
constexpr DataType kBigint{TypeId::kBigint};
constexpr Duration kCollectionTimeout = 120s;

}  // namespace

HistoryWorkload::HistoryWorkload(Environment& environment, Bucket& bucket,
                                 std::deque<Server>& servers, Duration retention)
    : environment_(environment),
      servers_(servers),
      retention_(retention),
      checker_(environment, bucket, retention) {
  const auto read_wall_clock = [this] {
    if (scheduler_.draw_chance(0.05)) wall_clock_offset_ += 24h;
    return absl::UnixEpoch() + absl::FromChrono(scheduler_.get_time() + wall_clock_offset_);
  };
  const HistoryOptions options{.retention = retention,
                               .segment_commit_count = 1 + scheduler_.draw_index(6),
                               .read_wall_clock = read_wall_clock};
  for (Server& server : servers) {
    server.replace_checkers(std::bind_front(&HistoryChecker::check_slot, &checker_));
    HistoryKeeper& keeper = keepers_.emplace_back(server.get_services().catalog, server.get_store(),
                                                  server.get_store(), server, server, options);
    spawn_task(environment.context.get_executor(), run_keeper(keeper));
  }
}

Task<> HistoryWorkload::run_keeper(HistoryKeeper& keeper) {
  ++running_keeper_count_;
  while (!is_finished_) co_await keeper.run_round();
  --running_keeper_count_;
}

QualifiedName HistoryWorkload::draw_name() {
  return {"public", fmt::format("t{}", scheduler_.draw_index(kNameCount))};
}

std::optional<std::size_t> HistoryWorkload::find_primary() const {
  const auto primary = std::ranges::find(servers_, ServerRole::kPrimary, &Server::get_role);
  if (primary == servers_.end()) return std::nullopt;
  return primary - servers_.begin();
}

void HistoryWorkload::check_error(const Error& error) {
  using enum ErrorCode;
  environment_.trace_event("error: {}", error.message);
  // The workload reads segments past the cache, so it also gets the errors of the store.
  constexpr std::array kExpectedCodes{kSerializationFailure,
                                      kCommitOutcomeUnknown,
                                      kDeadlockDetected,
                                      kReadOnlyTransaction,
                                      kUniqueViolation,
                                      kDependentObjectsStillExist,
                                      kUndefinedTable,
                                      kNotFound,
                                      kTimeout,
                                      kUnavailable};
  if (!std::ranges::contains(kExpectedCodes, error.code))
    environment_.report_violation("unexpected error: {}", error.message);
}

Task<Status> HistoryWorkload::insert_rows(Transaction& transaction, QualifiedName name,
                                          std::size_t row_count) {
  CO_ASSIGN_OR_RETURN(const auto table, co_await transaction.lock_relation(name));
  std::vector<ColumnVector> columns(2, ColumnVector(PhysicalType::kInteger));
  for (ColumnVector& column : columns) {
    while (column.size() < row_count)
      column.append_value(static_cast<std::int64_t>(scheduler_.draw_index(std::size_t{1} << 60)));
  }
  RowChanges changes(transaction, table.value(), false);
  CO_RETURN_IF_ERROR(co_await changes.insert_rows(make_row_batch(std::move(columns))));
  co_return co_await changes.finish();
}

Task<Status> HistoryWorkload::create_table(Transaction& transaction, QualifiedName name) {
  TableEditor editor(transaction, name, UserId{1});
  const std::vector<std::string> key(1, "key");
  const std::vector<std::string> value(1, "value");
  CO_RETURN_IF_ERROR(editor.add_column({.name = key[0], .type = kBigint}));
  CO_RETURN_IF_ERROR(editor.add_column({.name = value[0], .type = kBigint}));
  // With another column history, an exchange rewrites the manifests.
  if (scheduler_.draw_chance(0.5)) {
    CO_RETURN_IF_ERROR(editor.add_column({.name = "dropped", .type = kBigint}));
    CO_RETURN_IF_ERROR(editor.drop_column("dropped"));
  }
  CO_RETURN_IF_ERROR(co_await editor.set_primary_key("", key));
  if (scheduler_.draw_chance(0.5)) CO_RETURN_IF_ERROR(co_await editor.add_index("", value));
  editor.finish();
  co_return co_await insert_rows(transaction, name,
                                 scheduler_.draw_chance(0.5) ? kLoadedRowCount : 1);
}

Task<Status> HistoryWorkload::restore_table(Server& server, Transaction& transaction,
                                            QualifiedName name) {
  CO_ASSIGN_OR_RETURN(const auto table, co_await transaction.lock_relation(name));
  const Catalog& catalog = server.get_services().catalog;
  const HistoryReader reader(make_store_loader(server.get_store()), catalog);
  const Lsn horizon = reader.get_state().horizon_lsn;
  const std::size_t position_count = reader.get_snapshot().get_lsn().value - horizon.value + 1;
  const Lsn lsn{horizon.value + scheduler_.draw_index(position_count)};
  CO_ASSIGN_OR_RETURN(const CatalogSnapshot snapshot, co_await reader.load_snapshot(lsn));
  std::map<TableId, TableEntry> tables;
  for (const TableEntry* entry : snapshot.list_tables()) tables.emplace(entry->id, *entry);
  if (tables != checker_.get_tables(lsn))
    environment_.report_violation("the history has other tables than the log at lsn={}", lsn);
  const TableEntry* entry = snapshot.find_relation(draw_name());
  if (entry == nullptr || reader.get_state().is_purged(entry->id, lsn)) co_return Status();
  TableState past{*entry};
  CO_ASSIGN_OR_RETURN(past.version, co_await catalog.load_table(*entry));
  TableEditor editor =
      table ? TableEditor(transaction, *table) : TableEditor(transaction, name, UserId{1});
  CO_RETURN_IF_ERROR(co_await editor.restore_table(past, lsn));
  editor.finish();
  environment_.trace_event("restores table_id={} at lsn={} as {}", entry->id, lsn, name.name);
  environment_.count_event("restores");
  co_await environment_.wait_for_delay(
      scheduler_.draw_duration(scheduler_.draw_chance(0.2) ? 2000ms : 20ms));
  co_return Status();
}

Task<Status> HistoryWorkload::apply_change(Server& server, Transaction& transaction) {
  const QualifiedName name = draw_name();
  if (scheduler_.draw_chance(0.25)) co_return co_await restore_table(server, transaction, name);
  CO_ASSIGN_OR_RETURN(const auto table, co_await transaction.lock_relation(name));
  if (!table) co_return co_await create_table(transaction, name);
  if (scheduler_.draw_chance(0.4)) co_return co_await insert_rows(transaction, name, 1);
  const QualifiedName other_name = draw_name();
  CO_ASSIGN_OR_RETURN(const auto other_table, co_await transaction.lock_relation(other_name));
  if (other_name == name) {
    transaction.drop_table(table->entry.id);
    co_return Status();
  }
  TableEditor editor(transaction, *table);
  if (other_table) {
    TableEditor other_editor(transaction, *other_table);
    CO_RETURN_IF_ERROR(co_await editor.exchange_partition(0, other_editor));
    other_editor.finish();
  } else {
    editor.truncate_partition(0);
  }
  editor.finish();
  co_return Status();
}

Task<Status> HistoryWorkload::run_transaction(Server& server) {
  const Interruption interruption;
  CO_ASSIGN_OR_RETURN(
      const auto transaction,
      Transaction::begin(*server.get_services().transactions, nullptr, interruption));
  do {
    CO_RETURN_IF_ERROR(co_await apply_change(server, *transaction));
  } while (scheduler_.draw_chance(0.3));
  CO_RETURN_IF_ERROR(co_await transaction->commit());
  co_return Status();
}

Task<> HistoryWorkload::run_writer() {
  const Duration max_delay = scheduler_.draw_duration(1s) + 10ms;
  while (!environment_.is_workload_over) {
    co_await environment_.wait_for_delay(scheduler_.draw_duration(max_delay));
    const std::optional<std::size_t> primary = find_primary();
    if (!primary) continue;
    const Status status = co_await run_transaction(servers_[*primary]);
    if (!status) check_error(status.error());
  }
}

Task<> HistoryWorkload::run_purges() {
  const Duration max_delay = scheduler_.draw_duration(10s) + 100ms;
  while (!environment_.is_workload_over) {
    co_await environment_.wait_for_delay(scheduler_.draw_duration(max_delay));
    const std::optional<std::size_t> primary = find_primary();
    if (!primary) continue;
    const Lsn request_lsn = servers_[*primary].get_lsn();
    const PurgeRequest request{{draw_name()}};
    const auto result = co_await keepers_[*primary].purge_history(request);
    checker_.record_purge(request.names[0], request_lsn, result.has_value());
    result ? environment_.count_event("purges") : check_error(result.error());
  }
}

Task<> HistoryWorkload::run_orphan_searches() {
  const Duration max_delay = scheduler_.draw_duration(5s) + 100ms;
  const std::function<bool()> is_canceled = [this] { return environment_.is_workload_over; };
  while (!is_canceled()) {
    co_await environment_.wait_for_delay(scheduler_.draw_duration(max_delay));
    const std::optional<std::size_t> primary = find_primary();
    if (!primary) continue;
    Server& server = servers_[*primary];
    const LogStateSource fetch_state = [&] { return make_ready_task(server.get_log_state()); };
    const Result<Orphans> orphans = co_await find_orphaned_objects(
        make_store_loader(server.get_store()), server.get_store(), fetch_state, is_canceled);
    if (!orphans) continue;
    environment_.count_event("orphan_searches");
    for (const Garbage& orphan : orphans->objects) checker_.record_orphan(orphan.object.id);
  }
}

Task<> HistoryWorkload::wait_for_collection() {
  const Deadline deadline = make_deadline(kCollectionTimeout);
  while (const auto key = checker_.find_uncollected_key(retention_ < kCollectionTimeout)) {
    if (Clock::now() >= deadline) {
      environment_.report_violation("{} is never collected", *key);
      break;
    }
    co_await sleep_for(1s);
  }
  checker_.check_presence();
  is_finished_ = true;
  while (running_keeper_count_ > 0) co_await sleep_for(100ms);
}

}  // namespace fenceline::transaction_simulator
