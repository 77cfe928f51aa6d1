#pragma once

#include <duckdb/execution/aggregate_hashtable.hpp>
#include <duckdb/execution/expression_executor.hpp>
#include <list>
#include <optional>
#include <string>

#include "schema/column_vector.h"
#include "sql/engine/partial/partial_plan.h"

namespace fenceline {

/// Rows of `PartialPlan::get_result_types`, as serialized DuckDB chunks. The concatenation of the
/// results of two sets of rows is a result of their union, in which a group may occur twice.
struct PartialResult {
  std::size_t get_memory_size() const { return bytes.capacity(); }

  std::string bytes;
};

/// Fills the empty `chunk` with the first chunk of the result `bytes`, and removes that from them.
void read_partial_chunk(std::string_view& bytes, duckdb::DataChunk& chunk);

/// Runs a `PartialPlan` with DuckDB's expression executor and hash table, on the calling thread.
/// Its methods throw the errors of the expressions.
class PartialAggregator {
 public:
  /// Both must outlive it. `context` has the settings of `plan`.
  PartialAggregator(const PartialPlan& plan, duckdb::ClientContext& context);

  /// The first columns of `rows` are those of the plan.
  void add_rows(const RowBatch& rows);
  void add_chunk(duckdb::DataChunk& input);
  /// Call it once. Appends nothing if no row passed the filters.
  void append_result(PartialResult& result);

 private:
  /// Evaluates expressions on each chunk of one step.
  struct Stage {
    explicit Stage(duckdb::ClientContext& context) : executor(context) {}
    void add_expression(const duckdb::Expression& expression);
    duckdb::DataChunk& project_chunk(duckdb::DataChunk& input);
    duckdb::DataChunk& filter_chunk(duckdb::DataChunk& input);

    bool is_filter = false;
    duckdb::ExpressionExecutor executor;
    duckdb::vector<duckdb::LogicalType> types;
    duckdb::DataChunk output;
  };

  const PartialPlan& plan_;
  duckdb::DataChunk input_;
  std::list<Stage> steps_;
  Stage groups_;
  /// The arguments of all aggregates, and then their filters.
  Stage arguments_;
  /// The hash table needs a key even without GROUP BY, and reads each filter from `arguments_`.
  Expressions substitutes_;
  std::optional<duckdb::GroupedAggregateHashTable> table_;
};

}  // namespace fenceline
