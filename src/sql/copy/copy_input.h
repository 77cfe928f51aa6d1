#pragma once

#include <cstdint>
#include <deque>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "common/event.h"
#include "common/memory_budget.h"
#include "common/runtime.h"
#include "sql/copy/chunk_parser.h"
#include "sql/copy/chunk_splitter.h"
#include "sql/dialect/statement_planner.h"

namespace fenceline {

class ReferenceRecorder;
class RowChanges;
struct QualifiedName;

/// COPY FROM: parses a bounded number of chunks at a time on the compute pool, and inserts their
/// rows in input order. After an error the transaction must be rolled back.
class CopyInput {
 public:
  /// `context.transaction`, `planner` and `runtime` must outlive this object.
  CopyInput(StatementContext context, const StatementPlanner& planner, const Runtime& runtime);
  ~CopyInput();

  /// Locks the table and validates `statement`. Unless `partition_name` is empty, every row must
  /// belong to that partition.
  Task<Status> start(const CopyStatement& statement, std::string_view partition_name = {});
  const CopyFormat& get_format() const { return *format_; }

  /// An error may concern the data of an earlier call.
  Task<Status> write_data(std::string_view data);
  Task<Status> finish();
  std::uint64_t get_row_count() const { return row_count_; }

 private:
  /// Where the values of one column of the table come from.
  struct ColumnSource {
    /// The index among the format's columns. Absent if the column takes its default.
    std::optional<std::size_t> field_index;
    /// Absent if the default is evaluated for each row.
    std::optional<Value> default_value;
  };

  struct PendingChunk {
    MemoryReservation memory;
    AsyncValue<Result<std::shared_ptr<ParsedChunk>>> rows;
  };

  Result<std::vector<ResultColumn>> select_columns(const CopyStatement& statement);
  /// Fails if INSERT would refuse a literal in the default of an omitted column.
  Task<Status> check_defaults(const QualifiedName& table) const;
  Task<Status> evaluate_defaults();
  Task<Status> start_parsing(std::string chunk);
  Task<Status> insert_oldest_chunk();
  /// Appends the values of `row_count` rows to each of `columns` that has a volatile default.
  Task<Status> append_volatile_defaults(std::vector<ColumnVector>& columns,
                                        std::size_t row_count) const;
  Task<Result<RowBatch>> complete_rows(ParsedChunk& chunk, std::size_t offset,
                                       std::size_t row_count) const;
  Error locate_error(ChunkError error) const;

  StatementContext context_;
  const StatementPlanner& planner_;
  const Runtime& runtime_;
  std::string table_name_;
  std::shared_ptr<const TableDefinition> definition_;
  std::vector<ColumnSource> sources_;
  /// The bytes of text that the constant defaults add to one row.
  std::size_t row_defaults_size_ = 0;
  /// Whether the volatile defaults of each row must be evaluated before those of the next.
  bool evaluates_single_rows_ = false;
  std::shared_ptr<const CopyFormat> format_;
  std::size_t chunk_size_ = 0;
  std::optional<ChunkSplitter> splitter_;
  std::unique_ptr<RowChanges> changes_;
  std::unique_ptr<ReferenceRecorder> references_;
  MemoryReservation splitter_memory_{"COPY input"};
  std::deque<PendingChunk> pending_chunks_;
  bool is_first_chunk_ = true;
  bool has_end_marker_ = false;
  std::uint64_t line_count_ = 0;
  std::uint64_t row_count_ = 0;
};

}  // namespace fenceline
