#include "sql/engine/scan_function.h"

#include <deque>
#include <duckdb/function/table_function.hpp>
#include <duckdb/main/extension/extension_loader.hpp>
#include <duckdb/storage/statistics/node_statistics.hpp>

#include "catalog/table_scan.h"
#include "common/concurrency.h"
#include "sql/dialect/duckdb_conversion.h"
#include "sql/dialect/duckdb_errors.h"
#include "sql/engine/execution_state.h"
#include "sql/engine/filter_pushdown.h"

namespace fenceline {
namespace {

using duckdb::ClientContext;
using duckdb::unique_ptr;

constexpr std::string_view kFunctionName = "fenceline_scan";
constexpr std::size_t kPartitionsPerStep = 128;
constexpr std::size_t kRowGroupsPerMorsel = 16;
/// A scan of more row groups is a report, which yields to lookups at the store.
constexpr std::size_t kMaxLookupRowGroupCount = 32;

struct ScanBinding final : duckdb::TableFunctionData {
  ScanBinding(ObjectCache& object_cache, const ScanSource& scan_source)
      : cache(object_cache), source(scan_source) {}

  TableScan create_scan(std::span<const ColumnId> columns) const {
    return {cache, source.table, columns, constraints};
  }

  std::uint64_t estimate_row_count() const {
    if (!source.table) return source.view_rows.row_count;
    const TableScan scan = create_scan({});
    std::uint64_t row_count = 0;
    for (const std::size_t index : scan.get_partitions()) {
      row_count += source.table->partitions.get_view(index).content.row_count;
    }
    return row_count;
  }

  ObjectCache& cache;
  const ScanSource& source;
  ScanConstraints constraints;
};

struct ScannedBatch {
  RowBatch rows;
  /// The ID that row 0 of the columns would have.
  RowId base_row_id = 0;
};

/// Hands out the row groups of one scan to DuckDB's threads.
class SharedScan final : public duckdb::GlobalTableFunctionState {
 public:
  SharedScan(const ScanBinding& binding, std::span<const duckdb::column_t> requested_columns)
      : thread_count_(binding.estimate_row_count() / (kRowGroupsPerMorsel * STANDARD_VECTOR_SIZE) +
                      1) {
    const ScanSource& source = binding.source;
    std::vector<ColumnId> columns;
    if (!source.table) view_rows_.emplace().row_count = source.view_rows.row_count;
    for (const duckdb::column_t index : requested_columns) {
      const bool is_row_id = index >= source.column_types.size();
      output_types.push_back(is_row_id ? nullptr : &source.column_types[index]);
      if (is_row_id) continue;
      if (source.table) columns.push_back(source.table->definition->columns[index].id);
      if (view_rows_) view_rows_->columns.push_back(source.view_rows.columns[index]);
    }
    if (!source.table) return;
    TableScan& scan = scan_.emplace(binding.create_scan(columns));
    if (scan.can_apply_index_summary()) get_or_throw(run_to_completion(scan.apply_index_summary()));
    remaining_partitions_ = scan.get_partitions();
  }

  duckdb::idx_t MaxThreads() const override { return thread_count_; }

  /// Blocks. Returns nothing at the end.
  std::deque<ScannedBatch> read_morsel() {
    std::unique_lock lock(mutex_);
    if (view_rows_) return {{*std::exchange(view_rows_, std::nullopt)}};
    while (next_location_ == locations_.size() && !remaining_partitions_.empty())
      select_row_groups();
    const std::size_t count = std::min(kRowGroupsPerMorsel, locations_.size() - next_location_);
    const auto pending = std::span(locations_).subspan(next_location_, count);
    const std::vector<RowGroupLocation> morsel(pending.begin(), pending.end());
    next_location_ += count;
    const RequestClass request_class =
        selected_count_ > kMaxLookupRowGroupCount ? RequestClass::kScan : RequestClass::kLookup;
    lock.unlock();

    std::deque<ScannedBatch> batches;
    if (morsel.empty()) return batches;
    for (RowBatch& rows :
         get_or_throw(run_to_completion(scan_->read_row_groups(morsel, request_class)))) {
      batches.push_back({std::move(rows), morsel[batches.size()].get_row_id(0)});
    }
    return batches;
  }

  /// Null for `rowid`.
  std::vector<const DataType*> output_types;

 private:
  void select_row_groups() {
    const auto partitions =
        remaining_partitions_.first(std::min(kPartitionsPerStep, remaining_partitions_.size()));
    locations_ = get_or_throw(run_to_completion(scan_->select_row_groups(partitions)));
    remaining_partitions_ = remaining_partitions_.subspan(partitions.size());
    next_location_ = 0;
    selected_count_ += locations_.size();
  }

  std::size_t thread_count_;
  std::optional<TableScan> scan_;
  std::mutex mutex_;
  std::optional<RowBatch> view_rows_;
  std::span<const std::size_t> remaining_partitions_;
  std::vector<RowGroupLocation> locations_;
  std::size_t next_location_ = 0;
  std::size_t selected_count_ = 0;
};

struct ThreadScan final : duckdb::LocalTableFunctionState {
  std::deque<ScannedBatch> batches;
  MemoryReservation memory{"a scan"};
};

unique_ptr<duckdb::FunctionData> bind_scan(ClientContext& context,
                                           duckdb::TableFunctionBindInput& input,
                                           duckdb::vector<duckdb::LogicalType>& types,
                                           duckdb::vector<std::string>& names) {
  const ExecutionState& state = get_execution_state(context);
  const ScanSource& source = state.sources.at(input.inputs[0].GetValue<std::uint32_t>());
  for (const DataType& type : source.column_types) {
    types.push_back(to_duckdb_type(type));
    names.push_back(fmt::format("column{}", types.size()));
  }
  types.emplace_back(duckdb::LogicalType::BIGINT);
  names.emplace_back("rowid");
  return duckdb::make_uniq<ScanBinding>(state.services.cache, source);
}

void push_down_filters(ClientContext&, duckdb::LogicalGet& scan, duckdb::FunctionData* data,
                       duckdb::vector<unique_ptr<duckdb::Expression>>& filters) {
  auto& binding = data->Cast<ScanBinding>();
  if (!binding.source.table) return;
  for (const auto& filter : filters) {
    derive_constraints(*filter, scan, *binding.source.table->definition, binding.constraints);
  }
}

void fill_chunk(ClientContext& context, duckdb::TableFunctionInput& input,
                duckdb::DataChunk& output) {
  auto& shared = input.global_state->Cast<SharedScan>();
  auto& thread = input.local_state->Cast<ThreadScan>();
  std::deque<ScannedBatch>& batches = thread.batches;
  while (batches.empty() || batches.front().rows.row_count == 0) {
    if (context.interrupted) throw duckdb::InterruptException();
    if (!batches.empty()) {
      batches.pop_front();
      continue;
    }
    batches = shared.read_morsel();
    std::size_t size = 0;
    for (const ScannedBatch& batch : batches) size += batch.rows.get_memory_size();
    get_or_throw(thread.memory.resize(size));
    if (batches.empty()) return;
  }
  auto& [rows, base_row_id] = batches.front();
  const std::size_t row_count = std::min<std::size_t>(rows.row_count, STANDARD_VECTOR_SIZE);
  auto column = rows.columns.begin();
  for (std::size_t index = 0; index < output.ColumnCount(); ++index) {
    if (const DataType* type = shared.output_types[index]) {
      fill_duckdb_vector(output.data[index], *type, *column++, rows.offset, row_count);
    } else {
      output.data[index].Sequence(base_row_id + static_cast<RowId>(rows.offset), 1, row_count);
    }
  }
  output.SetCardinality(row_count);
  rows.offset += row_count;
  rows.row_count -= row_count;
}

duckdb::InsertionOrderPreservingMap<std::string> describe_scan(
    duckdb::TableFunctionToStringInput& input) {
  const auto& binding = input.bind_data->Cast<ScanBinding>();
  duckdb::InsertionOrderPreservingMap<std::string> description;
  description["Table"] = binding.source.name;
  if (binding.source.table) {
    description["Partitions"] =
        fmt::format("{} of {}", binding.create_scan({}).get_partitions().size(),
                    binding.source.table->partitions.size());
  }
  return description;
}

}  // namespace

void register_scan_function(duckdb::DatabaseInstance& database) {
  duckdb::TableFunction function(std::string(kFunctionName), {duckdb::LogicalType::INTEGER},
                                 fill_chunk, bind_scan);
  function.projection_pushdown = true;
  function.pushdown_complex_filter = push_down_filters;
  function.to_string = describe_scan;
  function.cardinality = [](ClientContext&, const duckdb::FunctionData* data) {
    return duckdb::make_uniq<duckdb::NodeStatistics>(
        data->Cast<ScanBinding>().estimate_row_count());
  };
  function.init_global =
      [](ClientContext&,
         duckdb::TableFunctionInitInput& input) -> unique_ptr<duckdb::GlobalTableFunctionState> {
    return duckdb::make_uniq<SharedScan>(input.bind_data->Cast<ScanBinding>(), input.column_ids);
  };
  function.init_local =
      [](duckdb::ExecutionContext&, duckdb::TableFunctionInitInput&,
         duckdb::GlobalTableFunctionState*) -> unique_ptr<duckdb::LocalTableFunctionState> {
    return duckdb::make_uniq<ThreadScan>();
  };
  duckdb::ExtensionLoader(database, "fenceline").RegisterFunction(function);
}

std::string format_scan_call(std::size_t source_index) {
  return fmt::format("{}({})", kFunctionName, source_index);
}

}  // namespace fenceline
