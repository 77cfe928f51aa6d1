#pragma once

#include <deque>
#include <duckdb/main/connection.hpp>
#include <duckdb/main/database.hpp>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "common/event.h"
#include "sql/engine/catalog/catalog_cache.h"
#include "sql/engine/execution_state.h"
#include "sql/engine/query_threads.h"

namespace fenceline {

/// The embedded DuckDB. It has no tables, and no access to files, the network or extensions.
/// Thread-safe.
class DuckDbInstance {
 public:
  explicit DuckDbInstance(const EngineOptions& options);

  duckdb::DuckDB& get_database() { return *database_; }
  Executor get_executor() const { return threads_.get_executor(); }
  QueryThreads& get_threads() { return threads_; }
  CatalogCache& get_catalog_cache() { return catalog_cache_; }
  Executor get_read_executor() const { return threads_.get_read_executor(); }
  std::shared_ptr<ScanSlots> get_scan_slots() const { return scan_slots_; }

 private:
  std::unique_ptr<duckdb::DuckDB> database_;
  CatalogCache catalog_cache_;
  std::shared_ptr<ScanSlots> scan_slots_;
  QueryThreads threads_;
};

struct DuckDbRequest {
  std::string sql;
  std::vector<duckdb::Value> parameters;
  std::vector<DataType> column_types;
  duckdb::shared_ptr<ExecutionState> state;
};

/// Runs one SELECT, and streams its result in bounded memory. It computes the next rows while the
/// caller sends the previous ones.
class DuckDbStream final : public RowStream {
 public:
  /// `context` outlives the stream.
  DuckDbStream(DuckDbInstance& instance, DuckDbRequest request, const StatementContext& context);
  ~DuckDbStream() override;

  Task<Result<std::optional<RowBatch>>> fetch_batch() override;
  std::uint64_t get_affected_row_count() const override { return 0; }

 private:
  class Query;
  /// Only the last element may be an error or the end.
  using Batches = std::deque<Result<std::optional<RowBatch>>>;

  void start_fetch();

  Executor executor_;
  std::shared_ptr<Query> query_;
  const StatementContext& context_;
  Batches batches_;
  /// Whether the last element has been received.
  bool has_ended_ = false;
  /// The result of the fetch in progress.
  std::optional<AsyncValue<Batches>> next_batches_;
};

}  // namespace fenceline
