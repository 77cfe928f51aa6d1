#include "sql/engine/duckdb_instance.h"

#include <boost/asio/post.hpp>
#include <duckdb/common/error_data.hpp>
#include <duckdb/main/config.hpp>
#include <duckdb/main/pending_query_result.hpp>
#include <duckdb/main/stream_query_result.hpp>
#include <duckdb/parallel/task_scheduler.hpp>
#include <duckdb/parser/sql_statement.hpp>

#include "common/allocation_guard.h"
#include "common/assertion.h"
#include "common/concurrency.h"
#include "sql/dialect/duckdb_conversion.h"
#include "sql/dialect/duckdb_errors.h"
#include "sql/dialect/duckdb_setup.h"
#include "sql/engine/guarded_planning.h"
#include "sql/engine/query_memory.h"
#include "sql/engine/scan/scan_function.h"
#include "sql/engine/session_functions.h"

namespace fenceline {
namespace {

/// We use DuckDB's internal headers, which match exactly one version of the library.
constexpr std::string_view kDuckDbVersion = "v1.4.3";
/// Up to this many keys of a join prune by their values, and more only by their bounds.
constexpr std::size_t kMaxJoinFilterSize = 1000;
/// DuckDB counts 16 bytes for a string of any length, so its default can hold gigabytes.
constexpr std::size_t kStreamingBufferSize = 128 << 10;
/// Ends a batch of long values early.
constexpr std::size_t kTargetBatchSize = 16 << 20;
constexpr std::size_t kParseTreeSizeFactor = 8;
/// A fetch collects batches up to this size, which spreads the cost of its thread switches.
constexpr std::size_t kTargetFetchSize = 512 << 10;
constexpr Duration kInterruptionCheckInterval = std::chrono::milliseconds(20);
/// After this long, a statement lets the other statements have its thread.
constexpr Duration kTimeSlice = std::chrono::milliseconds(2);
/// DuckDB does not signal when its own threads finish a task. A statement that has nothing to run
/// polls: continuously for `kSpinTime`, and then at growing intervals.
constexpr Duration kSpinTime = std::chrono::microseconds(300);
constexpr Duration kMaxPollInterval = std::chrono::milliseconds(10);

std::unique_ptr<duckdb::DuckDB> open_database(const EngineOptions& options) {
  FENCELINE_ASSERT(duckdb::DuckDB::LibraryVersion() == kDuckDbVersion);
  duckdb::DBConfig config;
  config.options.maximum_threads = options.thread_count;
  limit_query_memory(config);
  config.options.use_temporary_directory = false;
  config.options.enable_external_access = false;
  config.options.autoinstall_known_extensions = false;
  config.options.autoload_known_extensions = false;
  // DuckDB stores nothing for us, so an internal error of one statement must not fail later ones.
  config.options.disable_database_invalidation = true;
  // Statements take turns on the threads, and every runnable task is in the queue.
  config.options.scheduler_process_partial = true;
  config.SetOptionByName("dynamic_or_filter_threshold", duckdb::Value::UBIGINT(kMaxJoinFilterSize));
  config.options.lock_configuration = true;
  auto database = std::make_unique<duckdb::DuckDB>(nullptr, &config);
  prepare_guarded_planning(*database->instance);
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
  void interrupt() {
    is_interrupted_ = true;
    connection_.Interrupt();
  }

  static Task<> fetch_batches(std::shared_ptr<Query> query, AsyncValue<Batches> result) {
    Batches batches;
    try {
      co_await query->collect_batches(batches);
    } catch (const std::exception& exception) {
      batches.emplace_back(std::unexpected(translate_exception(duckdb::ErrorData(exception))));
    }
    result.set(std::move(batches));
  }

 private:
  enum class Progress : std::uint8_t { kHasRows, kComplete, kRunnable, kIdle };

  /// Appends at least one element, or throws. Holds no thread while the statement waits.
  Task<> collect_batches(Batches& batches) {
    ProgressSignal& signal = *request_.state->progress_signal;
    TimePoint slice_end = Clock::now() + kTimeSlice;
    TimePoint last_progress_time = Clock::now();
    previous_fetch_size_ = std::exchange(fetch_size_, 0);
    while (fetch_size_ < kTargetFetchSize) {
      if (is_interrupted_) throw duckdb::InterruptException();
      const std::shared_ptr<Event> resumed = signal.get_next_event();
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
      const TimePoint now = Clock::now();
      if (progress != Progress::kIdle) last_progress_time = now;
      const Duration idle_time = now - last_progress_time;
      const bool awaits_read = progress == Progress::kIdle && signal.has_suspension();
      if (!awaits_read && idle_time < kSpinTime && now < slice_end) continue;
      if (!batches.empty()) co_return;
      if (progress == Progress::kIdle) {
        const Duration interval =
            awaits_read ? kMaxPollInterval : std::min(idle_time / 4, kMaxPollInterval);
        const bool is_resumed = co_await resumed->wait(now + interval);
        if (is_resumed) last_progress_time = Clock::now();
      } else {
        co_await yield_executor();
      }
      slice_end = Clock::now() + kTimeSlice;
    }
  }

  /// Runs part of one task, and never waits.
  Progress run_step() {
    if (next_row_ < row_sizes_.size()) return Progress::kHasRows;
    if (!result_) {
      if (!pending_) start();
      const duckdb::PendingExecutionResult state = pending_->ExecuteTask();
      if (pending_->HasError()) pending_->ThrowError();
      if (!duckdb::PendingQueryResult::IsResultReady(state)) return get_task_progress();
      result_ = pending_->Execute();
    }
    if (!result_->HasError() && result_->type == duckdb::QueryResultType::STREAM_RESULT) {
      const auto state = result_->Cast<duckdb::StreamQueryResult>().ExecuteTask();
      if (!result_->HasError() && !duckdb::StreamQueryResult::IsChunkReady(state))
        return get_task_progress();
    }
    if (!result_->HasError()) chunk_ = result_->FetchRaw();
    if (result_->HasError()) result_->ThrowError();
    if (!chunk_ || chunk_->size() == 0) return Progress::kComplete;
    row_sizes_ = measure_rows(*chunk_);
    next_row_ = 0;
    return Progress::kHasRows;
  }

  Progress get_task_progress() const {
    duckdb::ClientContext& context = *connection_.context;
    const std::size_t task_count =
        duckdb::TaskScheduler::GetScheduler(context).GetTaskCountForProducer(
            context.GetExecutor().GetToken());
    return task_count > 0 ? Progress::kRunnable : Progress::kIdle;
  }

  void start() {
    grant_small_statement_allowance();
    prepare_guarded_planning(*connection_.context);
    get_or_throw(planning_guard_.call_function([&] { pending_ = plan_query(); }));
    if (pending_->HasError()) pending_->ThrowError();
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
      append_duckdb_vector(*column, type, vector, batch.row_count);
      batch.columns.push_back(column);
    }
    return batch;
  }

  duckdb::Connection connection_;
  DuckDbRequest request_;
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
      query_(std::make_shared<Query>(instance.get_database(), std::move(request))),
      context_(context) {}

DuckDbStream::~DuckDbStream() {
  // Ending a query waits for its tasks, which the session's thread must not do.
  query_->interrupt();
  asio::post(executor_, [query = std::move(query_)] {});
}

void DuckDbStream::start_fetch() {
  spawn_task(executor_, Query::fetch_batches(query_, next_batches_.emplace()));
}

Task<Result<std::optional<RowBatch>>> DuckDbStream::fetch_batch() {
  const auto is_last = [](const Batches::value_type& batch) { return !batch || !*batch; };
  while (true) {
    if (Status status = context_.check_interrupts(); !status) {
      query_->interrupt();
      co_return std::unexpected(std::move(status).error());
    }
    if (!batches_.empty()) break;
    if (!next_batches_) start_fetch();
    auto batches = co_await next_batches_->wait_until(make_deadline(kInterruptionCheckInterval));
    if (!batches) continue;
    batches_ = *std::move(batches);
    next_batches_.reset();
    if (!is_last(batches_.back())) start_fetch();
  }
  if (is_last(batches_.front())) co_return batches_.front();
  Batches::value_type batch = std::move(batches_.front());
  batches_.pop_front();
  co_return batch;
}

}  // namespace fenceline
