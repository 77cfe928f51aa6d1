#include "sql/engine/duckdb_instance.h"

#include <boost/asio/post.hpp>
#include <duckdb/common/error_data.hpp>
#include <duckdb/main/config.hpp>
#include <duckdb/main/pending_query_result.hpp>
#include <duckdb/main/stream_query_result.hpp>
#include <duckdb/parser/sql_statement.hpp>

#include "common/allocation_guard.h"
#include "common/assertion.h"
#include "common/interruptible_wait.h"
#include "common/memory_account.h"
#include "sql/dialect/sql_exception.h"
#include "sql/engine/aggregate_tracking.h"
#include "sql/engine/duckdb_conversion.h"
#include "sql/engine/duckdb_errors.h"
#include "sql/engine/duckdb_setup.h"
#include "sql/engine/parallel_workers.h"
#include "sql/engine/query_memory.h"
#include "sql/engine/scan/scan_function.h"
#include "sql/engine/session_functions.h"

namespace fenceline {
namespace {

/// One long scan does not hold up all others.
constexpr std::size_t kMinScanSlotCount = 2;
/// Up to this many keys of a join prune by their values, and more only by their bounds.
constexpr std::size_t kMaxJoinFilterSize = 1000;
/// DuckDB suspends a query once the chunks that await a fetch reach this size.
constexpr std::size_t kStreamingBufferSize = 128 << 10;
/// Ends a batch of long values early.
constexpr std::size_t kTargetBatchSize = 16 << 20;
constexpr std::size_t kParseTreeSizeFactor = 8;
/// A fetch collects batches up to this size, which spreads the cost of its thread switches.
constexpr std::size_t kTargetFetchSize = 512 << 10;

/// DuckDB otherwise parses the default of a setting at each use, 5% of a small statement's time.
void store_default_settings(duckdb::DBConfig& config) {
  for (const duckdb::ConfigurationOption& option : duckdb::DBConfig::GetOptions()) {
    duckdb::Value value;
    if (option.default_value != nullptr && config.TryGetCurrentSetting(option.name, value))
      config.options.set_variables.emplace(option.name, std::move(value));
  }
}

std::unique_ptr<duckdb::DuckDB> open_database(const EngineOptions& options) {
  duckdb::DBConfig config;
  config.options.maximum_threads = options.thread_count;
  // All threads are ours. See parallel_workers.h.
  config.options.external_threads = options.thread_count;
  limit_query_memory(config);
  enable_aggregate_tracking();
  config.options.use_temporary_directory = false;
  config.options.enable_external_access = false;
  config.options.autoinstall_known_extensions = false;
  config.options.autoload_known_extensions = false;
  // DuckDB stores nothing for us, so an internal error of one statement must not fail later ones.
  config.options.disable_database_invalidation = true;
  // Statements take turns on the threads, and every runnable task is in the queue.
  config.options.scheduler_process_partial = true;
  config.SetOptionByName("dynamic_or_filter_threshold", duckdb::Value::UBIGINT(kMaxJoinFilterSize));
  store_default_settings(config);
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

bool is_last_batch(const Result<std::optional<RowBatch>>& batch) { return !batch || !*batch; }

}  // namespace

DuckDbInstance::DuckDbInstance(const EngineOptions& options)
    : database_(open_database(options)),
      scan_slots_(
          std::make_shared<ScanSlots>(std::max(kMinScanSlotCount, options.thread_count / 2))),
      threads_(options.thread_count) {}

class DuckDbStream::Query {
 public:
  Query(DuckDbInstance& instance, DuckDbRequest request)
      : instance_(instance),
        request_(std::move(request)),
        signal_(request_.state->progress_signal),
        planning_guard_("planning", request_.state->context.interruption.get(), &is_interrupted_) {}

  /// Thread-safe.
  void interrupt() {
    is_interrupted_ = true;
    signal_->notify_driver();
    const std::scoped_lock lock(connection_mutex_);
    if (connection_) connection_->Interrupt();
  }

  static Task<> fetch_batches(std::shared_ptr<Query> query, AsyncValue<Batches> result) {
    Batches batches;
    try {
      co_await query->collect_batches(batches);
    } catch (const std::exception& exception) {
      batches.emplace_back(std::unexpected(translate_exception(duckdb::ErrorData(exception))));
    }
    const bool has_ended = is_last_batch(batches.back());
    result.set(std::move(batches));
    if (!has_ended) co_return;
    // The session's thread may destroy the rest.
    query->close_connection();
    query->request_ = {};
  }

 private:
  enum class Progress : std::uint8_t { kHasRows, kComplete, kIncomplete };

  /// Appends at least one element, or throws. Holds no thread while the statement waits.
  Task<> collect_batches(Batches& batches) {
    if (!workers_) co_await start_execution();
    TimePoint slice_end = Clock::now() + QueryThreads::kTimeSlice;
    previous_fetch_size_ = std::exchange(fetch_size_, 0);
    while (fetch_size_ < kTargetFetchSize) {
      const std::shared_ptr<Event> changed = signal_->get_next_event();
      if (is_interrupted_) throw duckdb::InterruptException();
      const Progress progress = run_step();
      if (progress == Progress::kComplete) {
        batches.emplace_back(std::nullopt);
        co_return;
      }
      if (progress == Progress::kHasRows) {
        RowBatch batch = get_or_throw(convert_next_rows());
        fetch_size_ += batch.get_memory_size();
        batches.emplace_back(std::move(batch));
      }
      // The end of any task, also on this thread, sets the event.
      const bool is_idle = progress == Progress::kIncomplete && !changed->is_set();
      if (!is_idle && Clock::now() < slice_end) continue;
      if (!is_idle) request_.state->is_large = true;
      if (!batches.empty()) co_return;
      if (is_idle) {
        co_await changed->wait();
      } else if (instance_.get_threads().has_queued_statements()) {
        co_await yield_executor();
      }
      slice_end = Clock::now() + QueryThreads::kTimeSlice;
    }
  }

  /// Runs part of one task, and never waits.
  Progress run_step() {
    const MemoryAccountScope scope(request_.state->context.memory);
    if (const auto& account = request_.state->context.memory)
      get_or_throw(account->check_overdraft());
    if (next_row_ < row_sizes_.size()) return Progress::kHasRows;
    // One thread gives the values of a sequence to the rows in their order.
    if (request_.state->is_large && request_.state->sequences.empty()) workers_->start_workers(1);
    if (!result_) {
      const duckdb::PendingExecutionResult state = pending_->ExecuteTask();
      if (pending_->HasError()) pending_->ThrowError();
      if (!duckdb::PendingQueryResult::IsResultReady(state)) return Progress::kIncomplete;
      result_ = pending_->Execute();
    }
    if (!result_->HasError() && result_->type == duckdb::QueryResultType::STREAM_RESULT) {
      const auto state = result_->Cast<duckdb::StreamQueryResult>().ExecuteTask();
      if (!result_->HasError() && !duckdb::StreamQueryResult::IsChunkReady(state))
        return Progress::kIncomplete;
    }
    if (!result_->HasError()) chunk_ = result_->FetchRaw();
    if (result_->HasError()) result_->ThrowError();
    if (!chunk_ || chunk_->size() == 0) return Progress::kComplete;
    row_sizes_ = measure_rows(*chunk_);
    next_row_ = 0;
    return Progress::kHasRows;
  }

  Task<> start_execution() {
    open_connection();
    const RowEstimator& estimator = request_.state->row_estimator;
    if (estimator.has_provisional_estimate()) {
      close_connection();
      for (auto changed = signal_->get_next_event(); estimator.is_reading() && !is_interrupted_;
           changed = signal_->get_next_event()) {
        co_await changed->wait();
      }
      open_connection();
    }
    const MemoryAccountScope scope(request_.state->context.memory);
    workers_ = ParallelWorkers::attach_to_executor(connection_->context->GetExecutor(),
                                                   instance_.get_threads(), signal_);
  }

  /// Also plans the query.
  void open_connection() {
    const MemoryAccountScope scope(request_.state->context.memory);
    auto connection = std::make_unique<duckdb::Connection>(instance_.get_database());
    {
      const std::scoped_lock lock(connection_mutex_);
      connection_ = std::move(connection);
    }
    if (is_interrupted_) throw duckdb::InterruptException();
    get_or_throw(planning_guard_.call_function([&] { pending_ = plan_query(); }));
    if (pending_->HasError()) pending_->ThrowError();
  }

  void close_connection() {
    std::unique_lock lock(connection_mutex_);
    const std::unique_ptr<duckdb::Connection> connection = std::move(connection_);
    lock.unlock();
    // DuckDB runs the remaining tasks before it ends a query.
    if (connection) connection->Interrupt();
    chunk_.reset();
    result_.reset();
    pending_.reset();
  }

  duckdb::unique_ptr<duckdb::PendingQueryResult> plan_query() {
    const StatementContext& context = request_.state->context;
    connection_->context->config.streaming_buffer_size = kStreamingBufferSize;
    connection_->context->registered_state->Insert(ExecutionState::kKey, request_.state);
    set_execution_settings(*connection_->context, make_execution_settings(context));
    // The parse tree comes from malloc, which the guard does not see.
    MemoryReservation parse_tree("parsing");
    get_or_throw(parse_tree.resize(kParseTreeSizeFactor * request_.sql.size()));
    auto statements = connection_->ExtractStatements(request_.sql);
    parse_tree.shrink(0);
    FENCELINE_ASSERT(statements.size() == 1);
    duckdb::case_insensitive_map_t<duckdb::BoundParameterData> values;
    for (const auto& [name, index] : statements[0]->named_param_map) {
      values.emplace(name,
                     duckdb::BoundParameterData(request_.parameters.at(std::stoul(name) - 1)));
    }
    return connection_->PendingQuery(std::move(statements[0]), values, true);
  }

  Result<RowBatch> convert_next_rows() {
    const MemoryAccountScope scope(request_.state->context.memory);
    const std::size_t first_row = next_row_;
    std::size_t batch_size = row_sizes_[next_row_++];
    RETURN_IF_ERROR(check_batch_size(batch_size));
    while (next_row_ < row_sizes_.size() && batch_size + row_sizes_[next_row_] <= kTargetBatchSize)
      batch_size += row_sizes_[next_row_++];
    RETURN_IF_ERROR(batch_memory_.resize(previous_fetch_size_ + fetch_size_ + batch_size));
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
      const auto append_values = [&] {
        append_duckdb_vector(*column, type, vector, batch.row_count);
        return Status();
      };
      if (type.is_array) {
        // The size of an array's text is known only afterwards.
        // A cursor computes ahead, so another statement's cancellation must not reach it.
        RETURN_IF_ERROR(
            AllocationGuard("result rows", nullptr, &is_interrupted_).call_function(append_values));
        batch_size += column->bytes.size();
        RETURN_IF_ERROR(batch_memory_.resize(previous_fetch_size_ + fetch_size_ + batch_size));
      } else {
        RETURN_IF_ERROR(append_values());
      }
      batch.columns.push_back(column);
    }
    return batch;
  }

  DuckDbInstance& instance_;
  /// Guards the pointer `connection_` against `interrupt`.
  std::mutex connection_mutex_;
  std::unique_ptr<duckdb::Connection> connection_;
  DuckDbRequest request_;
  const std::shared_ptr<ProgressSignal> signal_;
  std::shared_ptr<ParallelWorkers> workers_;
  AllocationGuard planning_guard_;
  /// Covers this fetch and the previous one, whose rows are being sent.
  MemoryReservation batch_memory_{"result rows"};
  std::size_t previous_fetch_size_ = 0;
  std::size_t fetch_size_ = 0;
  duckdb::unique_ptr<duckdb::PendingQueryResult> pending_;
  duckdb::unique_ptr<duckdb::QueryResult> result_;
  duckdb::unique_ptr<duckdb::DataChunk> chunk_;
  std::vector<std::size_t> row_sizes_;
  std::size_t next_row_ = 0;
  std::atomic<bool> is_interrupted_ = false;
};

DuckDbStream::DuckDbStream(DuckDbInstance& instance, DuckDbRequest request,
                           const StatementContext& context)
    : executor_(instance.get_executor()),
      query_(std::make_shared<Query>(instance, std::move(request))),
      context_(context) {}

DuckDbStream::~DuckDbStream() {
  if (has_ended_) return;
  // Ending a query waits for its tasks, which the session's thread must not do.
  query_->interrupt();
  asio::post(executor_, [query = std::move(query_)] {});
}

void DuckDbStream::start_fetch() {
  spawn_task(executor_, Query::fetch_batches(query_, next_batches_.emplace()));
}

Task<Result<std::optional<RowBatch>>> DuckDbStream::fetch_batch() {
  while (true) {
    if (Status status = context_.check_interrupts(); !status) {
      query_->interrupt();
      co_return std::unexpected(std::move(status).error());
    }
    if (!batches_.empty()) break;
    if (!next_batches_) start_fetch();
    auto batches = co_await next_batches_->wait_until(get_next_check_time(*context_.interruption));
    if (!batches) continue;
    batches_ = *std::move(batches);
    next_batches_.reset();
    has_ended_ = is_last_batch(batches_.back());
    if (!has_ended_) start_fetch();
  }
  if (is_last_batch(batches_.front())) co_return batches_.front();
  Batches::value_type batch = std::move(batches_.front());
  batches_.pop_front();
  co_return batch;
}

}  // namespace fenceline
