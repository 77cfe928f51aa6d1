#include "sql/engine/duckdb_instance.h"

#include <boost/asio/post.hpp>
#include <duckdb/common/error_data.hpp>
#include <duckdb/main/config.hpp>
#include <duckdb/main/pending_query_result.hpp>
#include <duckdb/optimizer/optimizer_extension.hpp>
#include <duckdb/parser/sql_statement.hpp>

#include "common/allocation_guard.h"
#include "common/assertion.h"
#include "common/concurrency.h"
#include "sql/dialect/duckdb_conversion.h"
#include "sql/dialect/duckdb_errors.h"
#include "sql/dialect/duckdb_setup.h"
#include "sql/engine/query_memory.h"
#include "sql/engine/scan_function.h"
#include "sql/engine/session_functions.h"

namespace fenceline {
namespace {

/// We use DuckDB's internal headers, which match exactly one version of the library.
constexpr std::string_view kDuckDbVersion = "v1.4.3";
/// DuckDB counts 16 bytes for a string of any length, so its default can hold gigabytes.
constexpr std::size_t kStreamingBufferSize = 128 << 10;
/// Ends a batch of long values early.
constexpr std::size_t kTargetBatchSize = 16 << 20;
constexpr std::size_t kParseTreeSizeFactor = 8;
constexpr Duration kInterruptionCheckInterval = std::chrono::milliseconds(20);

std::unique_ptr<duckdb::DuckDB> open_database(const EngineOptions& options) {
  FENCELINE_ASSERT(duckdb::DuckDB::LibraryVersion() == kDuckDbVersion);
  duckdb::DBConfig config;
  config.options.maximum_threads = options.thread_count;
  limit_query_memory(config);
  // After its optimizer, DuckDB starts the scans, whose reads other statements may share.
  config.optimizer_extensions.emplace_back().optimize_function = [](auto&, auto&) {
    AllocationGuard::stop_refusing();
  };
  config.options.use_temporary_directory = false;
  config.options.enable_external_access = false;
  config.options.autoinstall_known_extensions = false;
  config.options.autoload_known_extensions = false;
  // DuckDB stores nothing for us, so an internal error of one statement must not fail later ones.
  config.options.disable_database_invalidation = true;
  config.options.lock_configuration = true;
  auto database = std::make_unique<duckdb::DuckDB>(nullptr, &config);
  register_postgres_functions(*database->instance);
  register_scan_function(*database->instance);
  register_session_functions(*database->instance);
  return database;
}

/// Returns the bytes of text in each row of `chunk`.
std::vector<std::size_t> measure_rows(duckdb::DataChunk& chunk) {
  std::vector<std::size_t> sizes(chunk.size());
  for (duckdb::Vector& vector : chunk.data) {
    if (vector.GetType().InternalType() != duckdb::PhysicalType::VARCHAR) continue;
    duckdb::UnifiedVectorFormat format;
    vector.ToUnifiedFormat(chunk.size(), format);
    const auto* values = duckdb::UnifiedVectorFormat::GetData<duckdb::string_t>(format);
    for (std::size_t row = 0; row < sizes.size(); ++row) {
      const duckdb::idx_t index = format.sel->get_index(row);
      if (format.validity.RowIsValid(index)) sizes[row] += values[index].GetSize();
    }
  }
  return sizes;
}

}  // namespace

DuckDbInstance::DuckDbInstance(const EngineOptions& options) : threads_(options.thread_count) {
  // DuckDB's own threads inherit the priority of the thread that opens it.
  const auto open = [&] { return open_database(options); };
  database_ = block_on(get_executor(), run_on(get_executor(), open));
}

class DuckDbStream::Query {
 public:
  Query(duckdb::DuckDB& database, DuckDbRequest request)
      : connection_(database),
        request_(std::move(request)),
        planning_guard_("planning", request_.state->context.interruption.get()) {}

  /// Thread-safe.
  void interrupt() { connection_.Interrupt(); }

  /// Blocks.
  Result<std::optional<RowBatch>> fetch_batch() {
    if (is_complete_) return std::nullopt;
    try {
      if (!result_) RETURN_IF_ERROR(start());
      if (next_row_ == row_sizes_.size()) {
        chunk_ = result_->HasError() ? nullptr : result_->FetchRaw();
        is_complete_ = !chunk_ || chunk_->size() == 0;
        if (result_->HasError())
          return std::unexpected(translate_exception(result_->GetErrorObject()));
        if (is_complete_) return std::nullopt;
        row_sizes_ = measure_rows(*chunk_);
        next_row_ = 0;
      }
      return convert_next_rows();
    } catch (const std::exception& exception) {
      return std::unexpected(translate_exception(duckdb::ErrorData(exception)));
    }
  }

 private:
  Status start() {
    grant_small_statement_allowance();
    duckdb::unique_ptr<duckdb::PendingQueryResult> pending;
    RETURN_IF_ERROR(planning_guard_.call_function([&] { pending = plan_query(); }));
    if (pending->HasError()) pending->ThrowError();
    result_ = pending->Execute();
    return {};
  }

  duckdb::unique_ptr<duckdb::PendingQueryResult> plan_query() {
    const StatementContext& context = request_.state->context;
    connection_.context->config.streaming_buffer_size = kStreamingBufferSize;
    connection_.context->registered_state->Insert(ExecutionState::kKey, request_.state);
    set_execution_settings(
        *connection_.context,
        {context.settings->format_options, absl::ToUnixMicros(context.transaction_start_time),
         absl::ToUnixMicros(context.statement_start_time)});
    // The parse tree comes from malloc, which the guard does not see.
    MemoryReservation parse_tree("parsing");
    get_or_throw(parse_tree.resize(kParseTreeSizeFactor * request_.sql.size()));
    auto statements = connection_.ExtractStatements(request_.sql);
    parse_tree.shrink(0);
    FENCELINE_ASSERT(statements.size() == 1);
    duckdb::case_insensitive_map_t<duckdb::BoundParameterData> values;
    for (const auto& [name, index] : statements[0]->named_param_map) {
      values.emplace(name,
                     duckdb::BoundParameterData(request_.parameters.at(std::stoul(name) - 1)));
    }
    return connection_.PendingQuery(std::move(statements[0]), values, true);
  }

  Result<RowBatch> convert_next_rows() {
    const std::size_t first_row = next_row_;
    std::size_t batch_size = row_sizes_[next_row_++];
    RETURN_IF_ERROR(check_batch_size(batch_size));
    while (next_row_ < row_sizes_.size() && batch_size + row_sizes_[next_row_] <= kTargetBatchSize)
      batch_size += row_sizes_[next_row_++];
    RETURN_IF_ERROR(batch_memory_.resize(batch_size));
    RowBatch batch{.row_count = next_row_ - first_row};
    for (std::size_t index = 0; index < request_.column_types.size(); ++index) {
      const DataType& type = request_.column_types[index];
      duckdb::Vector vector(chunk_->data.at(index));
      if (first_row > 0)
        vector.Slice(duckdb::SelectionVector(first_row, batch.row_count), batch.row_count);
      if (vector.GetType() != to_duckdb_type(type)) {
        return make_error(ErrorCode::kInternal, "result column {} has type {}, expected {}",
                          index + 1, vector.GetType().ToString(), type);
      }
      const auto column = std::make_shared<ColumnVector>(type.get_physical_type());
      append_duckdb_vector(*column, type, vector, batch.row_count);
      batch.columns.push_back(column);
    }
    return batch;
  }

  duckdb::Connection connection_;
  DuckDbRequest request_;
  AllocationGuard planning_guard_;
  MemoryReservation batch_memory_{"result rows"};
  duckdb::unique_ptr<duckdb::QueryResult> result_;
  duckdb::unique_ptr<duckdb::DataChunk> chunk_;
  std::vector<std::size_t> row_sizes_;
  std::size_t next_row_ = 0;
  bool is_complete_ = false;
};

DuckDbStream::DuckDbStream(DuckDbInstance& instance, DuckDbRequest request,
                           const StatementContext& context)
    : executor_(instance.get_executor()),
      query_(std::make_shared<Query>(instance.get_database(), std::move(request))),
      context_(context) {}

DuckDbStream::~DuckDbStream() {
  // Ending a query waits for its tasks, which the session's thread must not do.
  query_->interrupt();
  asio::post(executor_, [query = std::move(query_)] {});
}

Task<Result<std::optional<RowBatch>>> DuckDbStream::fetch_batch() {
  CO_RETURN_IF_ERROR(context_.check_interrupts());
  const AsyncValue<Result<std::optional<RowBatch>>> result;
  asio::post(executor_, [result, query = query_.get()] { result.set(query->fetch_batch()); });
  Status status;
  while (true) {
    auto batch = co_await result.wait_until(make_deadline(kInterruptionCheckInterval));
    if (batch) {
      CO_RETURN_IF_ERROR(status);
      co_return *std::move(batch);
    }
    if (status) status = context_.check_interrupts();
    if (!status) query_->interrupt();
  }
}

}  // namespace fenceline
