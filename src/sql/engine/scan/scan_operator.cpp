#include "sql/engine/scan/scan_operator.h"

#include <duckdb/execution/physical_operator.hpp>
#include <duckdb/execution/physical_plan_generator.hpp>
#include <duckdb/parallel/interrupt.hpp>
#include <duckdb/planner/operator/logical_extension_operator.hpp>

#include "sql/dialect/sql_exception.h"
#include "sql/engine/duckdb_conversion.h"
#include "sql/engine/scan/join_filters.h"
#include "sql/engine/scan/morsel_reader.h"
#include "sql/engine/scan/partition_row_scan.h"
#include "sql/engine/scan/scan_binding.h"
#include "sql/engine/scan/substring_filter.h"
#include "sql/engine/scan/view_pruning.h"

namespace fenceline {
namespace {

using duckdb::ClientContext;
using duckdb::SourceResultType;
using duckdb::unique_ptr;

struct SharedScan final : duckdb::GlobalSourceState {
  ~SharedScan() override {
    if (reader) reader->cancel_reads();
  }

  duckdb::idx_t MaxThreads() override { return thread_count; }

  std::shared_ptr<Morsel> take_morsel() {
    if (!is_first_morsel_taken.exchange(true)) return std::move(first_morsel);
    if (reader) return reader->take_morsel();
    Morsel::Batches batches;
    if (partition_rows) {
      if (auto rows = get_or_throw(partition_rows->compute_batch()))
        batches.push_back({*std::move(rows)});
    }
    auto morsel = std::make_shared<Morsel>();
    morsel->complete_read(std::move(batches));
    return morsel;
  }

  std::size_t thread_count = 1;
  /// Null for a view, which has only the first morsel, and then any `partition_rows`.
  std::shared_ptr<MorselReader> reader;
  std::shared_ptr<Morsel> first_morsel;
  /// Such a scan has one thread.
  std::optional<PartitionRowScan> partition_rows;
  std::atomic<bool> is_first_morsel_taken = false;
};

struct ThreadScan final : duckdb::LocalSourceState {
  std::shared_ptr<Morsel> morsel;
  /// Whether `batches` come from `morsel`, or else have yet to.
  bool has_read_morsel = true;
  Morsel::Batches batches;
};

class PhysicalScan final : public duckdb::PhysicalOperator {
 public:
  PhysicalScan(duckdb::PhysicalPlan& plan, duckdb::LogicalGet& scan, JoinFilters join_filters)
      : PhysicalOperator(plan, duckdb::PhysicalOperatorType::EXTENSION, scan.types,
                         scan.estimated_cardinality),
        bind_data_(std::move(scan.bind_data)),
        binding_(bind_data_->Cast<ScanBinding>()),
        join_filters_(std::move(join_filters)) {
    const std::vector<DataType>& column_types = binding_.source.column_types;
    for (const duckdb::ColumnIndex& column : scan.GetColumnIds()) {
      const std::size_t index = column.GetPrimaryIndex();
      const bool is_row_id = index >= column_types.size();
      output_types_.push_back(is_row_id ? nullptr : &column_types[index]);
      if (!is_row_id) column_indexes_.push_back(index);
    }
  }

  std::string GetName() const override { return "FENCELINE_SCAN"; }
  bool IsSource() const override { return true; }
  bool ParallelSource() const override { return true; }

  duckdb::InsertionOrderPreservingMap<std::string> ParamsToString() const override {
    duckdb::InsertionOrderPreservingMap<std::string> description = binding_.describe_scan();
    SetEstimatedCardinality(description, estimated_cardinality);
    return description;
  }

  unique_ptr<duckdb::GlobalSourceState> GetGlobalSourceState(
      ClientContext& context) const override {
    const ScanSource& source = binding_.source;
    auto shared = duckdb::make_uniq<SharedScan>();
    ScanConstraints constraints = binding_.constraints;
    join_filters_.add_constraints(binding_.get_columns(), constraints);
    if (!source.table) {
      RowBatch rows = prune_view_rows(source.view_rows, binding_.get_columns(), constraints);
      rows.columns.clear();
      for (const std::size_t index : column_indexes_)
        rows.columns.push_back(source.view_rows.columns[index]);
      shared->first_morsel = std::make_shared<Morsel>();
      shared->first_morsel->complete_read(Morsel::Batches{{std::move(rows)}});
      if (source.view != nullptr)
        shared->partition_rows.emplace(get_execution_state(context), binding_, column_indexes_,
                                       std::move(constraints));
      return shared;
    }
    std::vector<ColumnId> columns;
    for (const std::size_t index : column_indexes_)
      columns.push_back(source.table->definition->columns[index].id);
    for (const auto& limit : binding_.limits) limit->clear_rows();
    shared->reader = std::make_shared<MorselReader>(
        TableScan(binding_.reader, source.table, columns, std::move(constraints)), binding_,
        get_execution_state(context));
    // This selects the row groups before other threads would have to wait for that.
    shared->first_morsel = shared->reader->take_morsel();
    const std::size_t row_group_count = shared->reader->estimate_remaining_count();
    shared->thread_count += row_group_count / kRowGroupsPerMorsel;
    if (shared->thread_count > 1 && binding_.limits.empty())
      get_execution_state(context).is_large = true;
    return shared;
  }

  unique_ptr<duckdb::LocalSourceState> GetLocalSourceState(
      duckdb::ExecutionContext&, duckdb::GlobalSourceState&) const override {
    return duckdb::make_uniq<ThreadScan>();
  }

  SourceResultType GetData(duckdb::ExecutionContext& context, duckdb::DataChunk& output,
                           duckdb::OperatorSourceInput& input) const override {
    auto& shared = input.global_state.Cast<SharedScan>();
    auto& local = input.local_state.Cast<ThreadScan>();
    while (local.batches.empty() || local.batches.front().rows.row_count == 0) {
      if (context.client.interrupted) throw duckdb::InterruptException();
      if (!local.batches.empty()) {
        local.batches.pop_front();
        continue;
      }
      if (std::exchange(local.has_read_morsel, false)) {
        local.morsel.reset();
        local.morsel = shared.take_morsel();
      }
      if (auto batches = local.morsel->take_batches()) {
        local.has_read_morsel = true;
        local.batches = get_or_throw(*std::move(batches));
        if (local.batches.empty()) return SourceResultType::FINISHED;
        prune_rows(local.batches);
        continue;
      }
      shared.reader->extend_read_ahead();
      const auto& signal = get_execution_state(context.client).progress_signal;
      const auto resume = [task = input.interrupt_state, signal] {
        task.Callback();
        signal->notify_driver();
      };
      if (local.morsel->add_callback(resume)) return SourceResultType::BLOCKED;
    }
    fill_chunk(local.batches.front(), output);
    return SourceResultType::HAVE_MORE_OUTPUT;
  }

 private:
  void prune_rows(Morsel::Batches& batches) const {
    const std::optional<RequiredSubstring>& substring = binding_.required_substring;
    // Row IDs are derived from the rows' positions.
    if (!substring || std::ranges::contains(output_types_, nullptr)) return;
    const auto column = std::ranges::find(column_indexes_, substring->column_index);
    if (column == column_indexes_.end()) return;
    const auto position = static_cast<std::size_t>(column - column_indexes_.begin());
    for (ScannedBatch& batch : batches)
      batch.rows = prune_by_substring(std::move(batch.rows), position, substring->text);
  }

  /// Consumes the rows that it returns.
  void fill_chunk(ScannedBatch& batch, duckdb::DataChunk& output) const {
    auto& [rows, base_row_id] = batch;
    const std::size_t row_count = std::min<std::size_t>(rows.row_count, STANDARD_VECTOR_SIZE);
    auto column = rows.columns.begin();
    for (std::size_t index = 0; index < output.ColumnCount(); ++index) {
      if (const DataType* type = output_types_[index]) {
        fill_duckdb_vector(output.data[index], *type, *column++, rows.offset, row_count);
      } else {
        output.data[index].Sequence(base_row_id + static_cast<RowId>(rows.offset), 1, row_count);
      }
    }
    output.SetCardinality(row_count);
    rows.offset += row_count;
    rows.row_count -= row_count;
  }

  unique_ptr<duckdb::FunctionData> bind_data_;
  const ScanBinding& binding_;
  const JoinFilters join_filters_;
  /// Null for `rowid`.
  std::vector<const DataType*> output_types_;
  /// Of the outputs other than `rowid`, in the source.
  std::vector<std::size_t> column_indexes_;
};

class LogicalScan final : public duckdb::LogicalExtensionOperator {
 public:
  explicit LogicalScan(unique_ptr<duckdb::LogicalGet> scan) : scan_(std::move(scan)) {}

  std::string GetName() const override { return scan_->GetName(); }
  duckdb::vector<duckdb::ColumnBinding> GetColumnBindings() override {
    return scan_->GetColumnBindings();
  }
  duckdb::idx_t EstimateCardinality(ClientContext& context) override {
    return scan_->EstimateCardinality(context);
  }
  duckdb::PhysicalOperator& CreatePlan(ClientContext& context,
                                       duckdb::PhysicalPlanGenerator& planner) override {
    scan_->estimated_cardinality = EstimateCardinality(context);
    return planner.Make<PhysicalScan>(*scan_, JoinFilters(planner, *scan_));
  }

 protected:
  void ResolveTypes() override {
    scan_->ResolveOperatorTypes();
    types = scan_->types;
  }

 private:
  unique_ptr<duckdb::LogicalGet> scan_;
};

}  // namespace

unique_ptr<duckdb::LogicalOperator> make_scan_operator(unique_ptr<duckdb::LogicalGet> scan) {
  return duckdb::make_uniq<LogicalScan>(std::move(scan));
}

}  // namespace fenceline
