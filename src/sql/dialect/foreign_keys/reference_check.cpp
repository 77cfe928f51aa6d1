#include "sql/dialect/foreign_keys/reference_check.h"

#include <fmt/ranges.h>

#include "schema/text_format.h"
#include "sql/dialect/check_constraints.h"
#include "sql/query/name_resolution.h"
#include "sql/query/privileges.h"
#include "sql/query/table_locking.h"
#include "transaction/row_changes.h"
#include "transaction/row_search.h"
#include "transaction/row_visitor.h"

namespace fenceline {
namespace {

/// Locks a table, and returns its rows as a statement of `context` that starts now reads them.
Task<Result<TableState>> read_table(StatementContext& context, TableId id) {
  Transaction& transaction = *context.transaction;
  CO_RETURN_IF_ERROR(context.check_interrupts());
  CO_ASSIGN_OR_RETURN(const auto table, co_await lock_relation_by_id(context, id, kReferenceLock));
  if (!table) {
    co_return make_error(ErrorCode::kSerializationFailure,
                         "a table of a foreign key was dropped; retry the transaction");
  }
  const WriteSet& write_set = transaction.get_write_set();
  if (write_set.is_exclusive(id) && write_set.get_pending_tables().contains(id))
    CO_RETURN_IF_ERROR(co_await transaction.get_tables().flush_rows());
  const reply::Rows rows{std::vector{id}};
  CO_RETURN_IF_ERROR(co_await update_table_views(context, rows));
  co_return write_set.get_table(id).current.value();
}

/// Locks `rows` FOR KEY SHARE. Returns false if one has changed since it was read.
Task<Result<bool>> lock_rows(Transaction& transaction, const TableState& table,
                             std::vector<KeyLock> rows) {
  RowLocker& locker = transaction.get_row_locker();
  locker.begin_statement(false);
  std::ranges::sort(rows, std::less<RowKey>());
  const auto partitions = rows | std::views::transform(&RowKey::partition) |
                          std::ranges::to<std::set>() | std::ranges::to<std::vector>();
  const bool may_lock_keys =
      rows.size() <= kMaxKeyLockCount && transaction.get_locks().has_memory_for_keys(rows.size());
  // Without a primary key, a row changes only under the exclusive lock of its partition.
  Task<Status> locking =
      may_lock_keys || table.version->definition->primary_key.empty()
          ? locker.lock_keys(table.entry.id, rows, true)
          : locker.lock_partitions(table.entry.id, partitions, LockMode::kShared, true);
  const Status status = co_await std::move(locking);
  if (locker.take_restart()) co_return false;
  CO_RETURN_IF_ERROR(status);
  co_return true;
}

Task<Status> collect_keys(Transaction& transaction, std::span<const std::size_t> indexes,
                          KeySet& keys, std::span<const RowBatch> batches) {
  const WriterServices services = transaction.get_writer_services();
  for (const RowBatch& batch : batches) {
    const auto add_keys = [&] {
      EncodedKey key;
      for (std::size_t row = batch.offset; row < batch.offset + batch.row_count; ++row) {
        if (encode_unique_key(key, batch, indexes, row)) keys.add_key(key);
      }
      return Status();
    };
    CO_RETURN_IF_ERROR(co_await services.compute(batch.row_count * kKeyOverheadSize, add_keys));
    CO_RETURN_IF_ERROR(co_await keys.spill_if_full(transaction));
  }
  co_return Status();
}

constexpr const char* kPartialNullDetail =
    "MATCH FULL does not allow mixing of null and nonnull key values.";

}  // namespace

StatementContext make_newest_context(StatementContext context) {
  if (context.latest_snapshot) context.snapshot = std::exchange(context.latest_snapshot, nullptr);
  context.past_tables = nullptr;
  return context;
}

Task<Result<std::vector<TableReference>>> list_references(const StatementContext& context,
                                                          TableId table) {
  std::vector<TableReference> references;
  for (const TableEntry* entry : list_dependent_tables(context)) {
    if (!std::ranges::contains(entry->referenced_tables, table)) continue;
    CO_ASSIGN_OR_RETURN(const auto version, co_await load_version(context, *entry));
    for (const ForeignKeyDefinition& key : version->definition->foreign_keys) {
      if (key.referenced_table == table) references.push_back({entry->id, key});
    }
  }
  co_return references;
}

ReferenceCheck::ReferenceCheck(StatementContext context, TableId referencing_table,
                               ForeignKeyDefinition key)
    : context_(std::move(context)),
      transaction_(*context_.transaction),
      referencing_table_(referencing_table),
      key_(std::move(key)) {
  context_.past_tables = nullptr;
}

const TableState& ReferenceCheck::get_state(TableId table) const {
  return transaction_.get_write_set().get_table(table).current.value();
}

std::string ReferenceCheck::describe_key(TableId table, const std::vector<ColumnId>& columns,
                                         const EncodedKey& key) const {
  const TableDefinition& definition = *get_state(table).version->definition;
  if ((get_privileges(*context_.authorization, definition) & kSelectPrivilege) == 0) return "Key";
  std::vector<std::string> texts;
  for (const auto& [id, value] :
       std::views::zip(columns, decode_unique_key(key, definition, columns)))
    texts.push_back(
        format_text(definition.get_column(id).type, value, context_.settings->format_options));
  return fmt::format("Key ({})=({})", fmt::join(definition.get_column_names(columns), ", "),
                     fmt::join(texts, ", "));
}

std::unexpected<Error> ReferenceCheck::add_constraint_subject(Error error) const {
  const QualifiedName& name = get_state(referencing_table_).entry.name;
  return add_subject(std::unexpected(std::move(error)), {name.schema, name.name, "", key_.name});
}

std::unexpected<Error> ReferenceCheck::make_missing_key_error(std::string detail) const {
  return add_constraint_subject(
      {ErrorCode::kForeignKeyViolation,
       fmt::format(R"(insert or update on table "{}" violates foreign key constraint "{}")",
                   get_state(referencing_table_).entry.name.name, key_.name),
       std::move(detail)});
}

Task<Result<TableState>> ReferenceCheck::read_referencing_table() {
  // A predecessor in the referenced table has released its locks, and may have added references.
  CO_RETURN_IF_ERROR(
      co_await transaction_.get_dependencies().wait_before_reply(reply::kRowsOfAnyTable));
  co_return co_await read_table(newest_context_, referencing_table_);
}

Task<Result<std::vector<EncodedKey>>> ReferenceCheck::lock_referenced_rows(
    std::vector<EncodedKey> keys) {
  // DROP TABLE removes the key too, so no retry would succeed.
  if (find_table_by_id(context_, key_.referenced_table) == nullptr &&
      context_.catalog->get_snapshot()->find_table(key_.referenced_table) == nullptr) {
    co_return make_error(ErrorCode::kUndefinedTable,
                         "foreign key constraint \"{}\" refers to a table that `fenceline "
                         "reincarnate` has dropped; drop the constraint",
                         key_.name);
  }
  while (true) {
    CO_ASSIGN_OR_RETURN(const TableState table,
                        co_await read_table(context_, key_.referenced_table));
    absl::btree_set<std::string_view> missing_keys(keys.begin(), keys.end());
    std::vector<KeyLock> rows;
    const MatchVisitor add_row = [&](const EncodedKey& key, RowKey row) {
      missing_keys.erase(key);
      rows.push_back({std::move(row), LockMode::kAccessShare});
      return true;
    };
    CO_RETURN_IF_ERROR(co_await visit_matching_rows(
        transaction_.get_writer_services(), table.version, key_.referenced_columns, keys, add_row));
    CO_ASSIGN_OR_RETURN(const bool is_current,
                        co_await lock_rows(transaction_, table, std::move(rows)));
    if (is_current) co_return std::vector<EncodedKey>(missing_keys.begin(), missing_keys.end());
  }
}

Task<Result<std::optional<EncodedKey>>> ReferenceCheck::find_reference(
    std::span<const EncodedKey> keys, bool locks_row) {
  while (!keys.empty()) {
    CO_ASSIGN_OR_RETURN(const TableState table, co_await read_referencing_table());
    std::optional<EncodedKey> referenced_key;
    std::vector<KeyLock> rows;
    const MatchVisitor keep_first_row = [&](const EncodedKey& key, RowKey row) {
      referenced_key = key;
      rows.push_back({std::move(row), LockMode::kAccessShare});
      return false;
    };
    CO_RETURN_IF_ERROR(co_await visit_matching_rows(
        transaction_.get_writer_services(), table.version, key_.columns, keys, keep_first_row));
    if (!locks_row) co_return referenced_key;
    CO_ASSIGN_OR_RETURN(const bool is_current,
                        co_await lock_rows(transaction_, table, std::move(rows)));
    if (is_current) co_return referenced_key;
  }
  co_return std::nullopt;
}

Task<Status> ReferenceCheck::check_keys_exist(const KeySet& keys, bool may_be_outdated) {
  for (std::size_t index = 0; index < keys.get_chunk_count(); ++index) {
    CO_ASSIGN_OR_RETURN(auto chunk, co_await keys.read_chunk(transaction_, index));
    CO_ASSIGN_OR_RETURN(const auto missing_keys, co_await lock_referenced_rows(std::move(chunk)));
    if (missing_keys.empty()) continue;
    std::optional<EncodedKey> key = missing_keys.front();
    if (may_be_outdated) {
      CO_ASSIGN_OR_RETURN(key, co_await find_reference(missing_keys, false));
    }
    if (!key) continue;
    co_return make_missing_key_error(fmt::format(
        "{} is not present in table \"{}\".", describe_key(referencing_table_, key_.columns, *key),
        get_state(key_.referenced_table).entry.name.name));
  }
  co_return Status();
}

Task<Status> ReferenceCheck::check_full_match(std::shared_ptr<const TableVersion> table) {
  if (!key_.is_match_full || key_.columns.size() == 1) co_return Status();
  CheckDefinition check{.expression = "true", .columns = key_.columns};
  for (std::size_t number = 2; number <= key_.columns.size(); ++number)
    check.expression += fmt::format(" AND ($1 IS NULL) = (${} IS NULL)", number);
  const QualifiedName name = get_state(referencing_table_).entry.name;
  Status status = co_await validate_check(context_, name, std::move(table), check);
  if (status || status.error().code != ErrorCode::kCheckViolation) co_return status;
  co_return make_missing_key_error(kPartialNullDetail);
}

Task<Status> ReferenceCheck::check_new_references(const ReferenceEvent& event,
                                                  bool may_be_outdated) {
  if (event.has_partial_null) {
    if (!may_be_outdated) co_return make_missing_key_error(kPartialNullDetail);
    CO_ASSIGN_OR_RETURN(const TableState table, co_await read_referencing_table());
    CO_RETURN_IF_ERROR(co_await check_full_match(table.version));
  }
  co_return co_await check_keys_exist(event.keys, may_be_outdated);
}

Task<Status> ReferenceCheck::check_removed_keys(const KeySet& keys, ReferentialAction action) {
  const bool is_restricted = action == ReferentialAction::kRestrict;
  for (std::size_t index = 0; index < keys.get_chunk_count(); ++index) {
    CO_ASSIGN_OR_RETURN(auto chunk, co_await keys.read_chunk(transaction_, index));
    if (!is_restricted) {
      CO_ASSIGN_OR_RETURN(chunk, co_await lock_referenced_rows(std::move(chunk)));
    }
    Result<std::optional<EncodedKey>> reference = co_await find_reference(chunk, true);
    // A row that is newer than the pinned snapshot cannot be locked, but a retry would find it too.
    if (!reference && reference.error().code == ErrorCode::kSerializationFailure &&
        (is_restricted || action == ReferentialAction::kNoAction)) {
      CO_ASSIGN_OR_RETURN(auto newer_reference, co_await find_reference(chunk, false));
      if (newer_reference) reference = std::move(newer_reference);
    }
    CO_ASSIGN_OR_RETURN(const auto key, std::move(reference));
    if (!key) continue;
    const std::string& referencing_name = get_state(referencing_table_).entry.name.name;
    co_return add_constraint_subject(
        {is_restricted ? ErrorCode::kRestrictViolation : ErrorCode::kForeignKeyViolation,
         fmt::format(
             R"(update or delete on table "{}" violates {}foreign key constraint "{}" on table "{}")",
             get_state(key_.referenced_table).entry.name.name,
             is_restricted ? "RESTRICT setting of " : "", key_.name, referencing_name),
         fmt::format("{} is {}referenced from table \"{}\".",
                     describe_key(key_.referenced_table, key_.referenced_columns, *key),
                     is_restricted ? "" : "still ", referencing_name)});
  }
  co_return Status();
}

Task<Status> ReferenceCheck::validate_rows(std::shared_ptr<const TableVersion> table,
                                           ScanConstraints constraints) {
  if (constraints.get_all().empty()) CO_RETURN_IF_ERROR(co_await check_full_match(table));
  const TableScan scan(transaction_.get_writer_services().cache, std::move(table), key_.columns,
                       std::move(constraints));
  const auto indexes = std::views::iota(0UZ, key_.columns.size()) | std::ranges::to<std::vector>();
  KeySet keys;
  const std::function<Task<Status>(std::span<const RowBatch>)> add_keys =
      std::bind_front(collect_keys, std::ref(transaction_), std::span(indexes), std::ref(keys));
  for (const std::size_t partition : scan.get_partitions())
    CO_RETURN_IF_ERROR(co_await visit_partition_rows(scan, partition, add_keys));
  CO_RETURN_IF_ERROR(co_await keys.finish_input(transaction_));
  co_return co_await check_keys_exist(keys, false);
}

}  // namespace fenceline
