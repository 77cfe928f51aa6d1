#include "sql/session/copy_portal.h"

#include "common/statement_memory.h"
#include "sql/copy/copy_input.h"
#include "sql/copy/copy_output.h"
#include "sql/dialect/foreign_keys/reference_enforcement.h"
#include "sql/query/authorization.h"
#include "sql/query/name_resolution.h"
#include "sql/query/partition_tables.h"
#include "sql/query/privileges.h"
#include "sql/query/setting_values.h"
#include "sql/query/table_locking.h"
#include "sql/session/session_state.h"
#include "sql/session/statement_binding.h"

namespace fenceline {
namespace {

/// A COPY FROM with more input than this waits for a grant, since it cannot start again.
constexpr std::size_t kMaxUngrantedInputSize = 256 << 10;
/// What a COPY FROM needs at least, for parsing, sorting and encoding one part of its input.
constexpr std::size_t kInputGrantSize = 32 << 20;

std::string make_source_query(const CopyStatement& copy) {
  if (!copy.query.empty()) return copy.query;
  const TableName& table = copy.table;
  return fmt::format("SELECT {} FROM {}{}",
                     copy.columns.empty() ? "*" : format_name_list(copy.columns),
                     table.schema.empty() ? "" : quote_identifier(table.schema) + ".",
                     quote_identifier(table.name));
}

std::vector<ResultColumn> select_columns(const TableDefinition& table,
                                         std::span<const std::size_t> indexes) {
  std::vector<ResultColumn> columns;
  for (const std::size_t index : indexes)
    columns.push_back({table.columns[index].name, table.columns[index].type});
  return columns;
}

Task<Result<std::optional<RowBatch>>> fetch_next_batch(Portal& portal,
                                                       std::optional<RowBatch> fetched_batch) {
  if (fetched_batch) co_return fetched_batch;
  co_return co_await portal.fetch_batch(Portal::kAllRows);
}

class CopyPortal final : public SessionPortal, public CopyTransfer {
 public:
  CopyPortal(SessionState& session, std::shared_ptr<const PreparedStatement> statement,
             const CopyStatement& copy)
      : session_(session),
        statement_(std::move(statement)),
        copy_(copy),
        memory_(session.memory->get_user()) {}

  const std::vector<ResultColumn>& get_result_columns() const override { return kNoColumns; }

  Task<Result<std::optional<RowBatch>>> fetch_batch(std::size_t) override {
    CO_RETURN_IF_ERROR(session_.transaction.check_not_failed());
    session_.resume_statement();
    CO_RETURN_IF_ERROR(co_await session_.transaction.flush_inserts());
    Task<Status> start = copy_.is_input ? start_input() : start_output();
    CO_RETURN_IF_ERROR(co_await std::move(start));
    co_return std::nullopt;
  }

  CopyTransfer* get_copy_transfer() override { return input_ || output_ ? this : nullptr; }

  std::string get_command_tag(std::uint64_t) const override {
    return fmt::format("COPY {}", output_ ? output_->get_row_count() : input_row_count_);
  }

  CopyDirection get_direction() const override {
    return copy_.is_input ? CopyDirection::kIn : CopyDirection::kOut;
  }
  bool is_binary() const override { return get_format().encoding == CopyEncoding::kBinary; }
  std::size_t get_column_count() const override { return get_format().columns.size(); }

  Task<Status> write_data(std::string_view data) override {
    CO_RETURN_IF_ERROR(context_.check_interrupts());
    const StatementMemory::ActiveScope activity(memory_);
    const bool was_small = input_size_ <= kMaxUngrantedInputSize;
    input_size_ += data.size();
    if (was_small && input_size_ > kMaxUngrantedInputSize)
      CO_RETURN_IF_ERROR(co_await memory_.wait_for_grant(kInputGrantSize, *context_.interruption));
    Status status = co_await run_with_account(memory_.get_account(), input_->write_data(data));
    if (status) co_return status;
    co_return co_await finish_write(std::move(status));
  }

  Task<Status> finish_input() override {
    const StatementMemory::ActiveScope activity(memory_);
    Status status = co_await run_with_account(memory_.get_account(), input_->finish());
    if (status) {
      status = co_await run_with_account(
          memory_.get_account(),
          enforce_statement_references(context_, session_.transaction.get_constraint_modes()));
    }
    memory_.release_grant();
    CO_RETURN_IF_ERROR(co_await finish_write(std::move(status)));
    input_row_count_ = input_->get_row_count();
    input_.reset();
    writer_.reset();
    context_ = {};
    co_return Status();
  }

  Task<Result<bool>> read_messages(std::string& output) override {
    CO_RETURN_IF_ERROR(context_.check_interrupts());
    const StatementMemory::ActiveScope activity(memory_);
    co_return co_await run_with_account(memory_.get_account(), output_->read_messages(output));
  }

 private:
  const CopyFormat& get_format() const {
    return input_ ? input_->get_format() : output_->get_format();
  }

  Task<Status> finish_write(Status status) {
    return session_.transaction.finish_write(
        redact_column_values(context_, copy_.table, std::move(status)));
  }

  /// Returns null if there is no such table.
  Task<Result<std::shared_ptr<const TableDefinition>>> load_definition() const {
    const TableEntry* entry = find_table(context_, copy_.table);
    if (entry == nullptr) co_return nullptr;
    CO_ASSIGN_OR_RETURN(const auto version, co_await load_version(context_, *entry));
    co_return version->definition;
  }

  Task<Status> start_input() {
    constexpr std::string_view kCommand = "COPY FROM";
    CO_RETURN_IF_ERROR(session_.transaction.check_writable(kCommand));
    CO_ASSIGN_OR_RETURN(context_, co_await session_.make_context());
    CO_ASSIGN_OR_RETURN(const auto parent, co_await find_parent_table(context_, copy_.table));
    const TableName written_name = copy_.table;
    const std::string partition_name = parent ? std::exchange(copy_.table, *parent).name : "";
    CO_ASSIGN_OR_RETURN(const auto initial_definition, co_await load_definition());
    CO_ASSIGN_OR_RETURN(writer_, session_.get_writer(kCommand));
    context_.transaction = writer_.get();
    // `finish_write` needs the privileges as of the end of the wait for the lock.
    CO_ASSIGN_OR_RETURN(
        const TableState table,
        co_await lock_table(context_, copy_.table, kInsertPrivilege, kRowChangeLock));
    writer_->get_recorder().record_command(table.entry.id, "COPY");
    input_ = std::make_unique<CopyInput>(context_, session_.planner, session_.services.runtime);
    CO_RETURN_IF_ERROR(co_await input_->start(copy_, partition_name));
    if (!is_binary()) co_return Status();
    // The two checks below do not know what other servers have described.
    if (session_.has_moved &&
        session_.login_structure_lsn != context_.get_newest_snapshot().get_structure_lsn()) {
      co_return make_error(ErrorCode::kAdminShutdown,
                           "a binary COPY cannot follow both a change of the primary and a "
                           "structure change; reconnect and retry");
    }
    CO_RETURN_IF_ERROR(co_await session_.transaction.get_described_tables().check_binary_copy(
        context_, copy_, table, initial_definition));
    const TableDefinition& definition = *table.version->definition;
    CO_ASSIGN_OR_RETURN(const auto indexes, resolve_copy_columns(copy_, definition));
    co_return session_.copy_descriptions.check_types(copy_, written_name, table.entry.name.schema,
                                                     select_columns(definition, indexes));
  }

  Task<Status> start_output() {
    CO_ASSIGN_OR_RETURN(context_, co_await session_.make_context());
    if (context_.transaction)
      CO_RETURN_IF_ERROR(co_await wait_before_read(context_, reply::kRowsOfAnyTable));
    CO_ASSIGN_OR_RETURN(const auto parent, co_await find_parent_table(context_, copy_.table));
    const TableEntry* entry =
        copy_.query.empty() && !parent ? find_table(context_, copy_.table) : nullptr;
    if (entry != nullptr) co_return co_await start_table_output(*entry);
    if (parent && copy_.query.empty()) co_return co_await start_partition_output(*parent);
    CO_ASSIGN_OR_RETURN(const auto portal, co_await bind_source_query(copy_));
    co_return co_await start_query_output(portal);
  }

  /// Unlike `SELECT *`, COPY omits generated columns. The query that lists the others has its own
  /// snapshot, so this starts again if the definition has changed in between.
  Task<Status> start_partition_output(const TableName& parent) {
    const TableEntry& entry = *find_table(context_, parent);
    CO_ASSIGN_OR_RETURN(const auto table, co_await load_version(context_, entry));
    CO_ASSIGN_OR_RETURN(const auto indexes, resolve_copy_columns(copy_, *table->definition));
    CopyStatement copy = copy_;
    copy.columns.clear();
    for (const std::size_t index : indexes)
      copy.columns.push_back(table->definition->columns[index].name);
    auto portal = co_await bind_source_query(copy);
    CO_ASSIGN_OR_RETURN(const StatementContext later_context, co_await session_.make_context());
    const TableEntry* later_entry = find_table(later_context, parent);
    if (later_entry == nullptr || later_entry->id != entry.id ||
        later_entry->definition_version != entry.definition_version) {
      portal = nullptr;
      CO_RETURN_IF_ERROR(context_.check_interrupts());
      co_return co_await start_output();
    }
    CO_RETURN_IF_ERROR(portal);
    co_return co_await start_query_output(*portal);
  }

  Task<Status> start_table_output(const TableEntry& entry) {
    if (context_.latest_snapshot)
      CO_RETURN_IF_ERROR(co_await session_.transaction.check_definition(
          context_, entry.id, copy_.table, kSelectPrivilege));
    CO_ASSIGN_OR_RETURN(const auto table, co_await load_version(context_, entry));
    if (table->definition->user_type) co_return make_undefined_table_error(copy_.table);
    const TableDefinition& definition = *table->definition;
    if (!definition.is_table())
      co_return make_error(
          ErrorCode::kWrongObjectType,
          "cannot copy from \"{}\", which is not a table; use COPY (SELECT ...) TO", copy_.table);
    CO_RETURN_IF_ERROR(
        check_privileges(*context_.authorization, definition, copy_.table.name, kSelectPrivilege));
    CO_ASSIGN_OR_RETURN(const auto indexes, resolve_copy_columns(copy_, definition));
    std::vector<ColumnId> column_ids;
    for (const std::size_t index : indexes) column_ids.push_back(definition.columns[index].id);
    co_return create_output(select_columns(definition, indexes),
                            make_table_source(session_.services.cache, *context_.interruption,
                                              table, std::move(column_ids)));
  }

  /// Also serves a name that is no stored table, such as that of a system view.
  Task<Result<std::shared_ptr<SessionPortal>>> bind_source_query(const CopyStatement& copy) {
    const std::string sql = make_source_query(copy);
    const PreparedStatement without_parameters;
    co_return co_await bind_nested_query(session_, sql, without_parameters, {});
  }

  Task<Status> start_query_output(std::shared_ptr<SessionPortal> portal) {
    if (portal->get_result_columns().empty()) {
      co_return make_error(ErrorCode::kFeatureNotSupported,
                           "COPY query must have a RETURNING clause");
    }
    // A write plans again after it has locked its table, which can change how it represents values.
    std::optional<RowBatch> first_batch;
    if (!portal->is_read()) {
      CO_RETURN_IF_ERROR(
          make_copy_format(copy_, portal->get_result_columns(), context_.settings->format_options));
      CO_ASSIGN_OR_RETURN(first_batch, co_await portal->fetch_batch(kAllRows));
    }
    auto fetch = [portal, first_batch = std::move(first_batch)]() mutable {
      return fetch_next_batch(*portal, std::exchange(first_batch, {}));
    };
    co_return create_output(portal->get_result_columns(), make_query_source(std::move(fetch)));
  }

  Status create_output(std::span<const ResultColumn> columns,
                       std::unique_ptr<ExportSource> source) {
    ASSIGN_OR_RETURN(CopyFormat format,
                     make_copy_format(copy_, columns, context_.settings->format_options));
    output_.emplace(std::move(format), std::move(source), session_.services.runtime);
    return {};
  }

  SessionState& session_;
  std::shared_ptr<const PreparedStatement> statement_;
  /// For COPY FROM into a partition table, `table` becomes its parent.
  CopyStatement copy_;
  StatementMemory memory_;
  std::size_t input_size_ = 0;
  std::shared_ptr<Transaction> writer_;
  std::unique_ptr<CopyInput> input_;
  std::uint64_t input_row_count_ = 0;
  /// Its snapshot keeps the exported blocks from being collected.
  StatementContext context_;
  std::optional<CopyOutput> output_;
};

}  // namespace

std::shared_ptr<SessionPortal> make_copy_portal(SessionState& session,
                                                std::shared_ptr<const PreparedStatement> statement,
                                                const CopyStatement& copy) {
  return std::make_shared<CopyPortal>(session, std::move(statement), copy);
}

}  // namespace fenceline
