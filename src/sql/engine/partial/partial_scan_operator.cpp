#include "sql/engine/partial/partial_scan_operator.h"

#include <duckdb/execution/physical_operator.hpp>
#include <duckdb/execution/physical_plan_generator.hpp>
#include <duckdb/parallel/interrupt.hpp>
#include <duckdb/planner/operator/logical_extension_operator.hpp>

#include "common/allocation_guard.h"
#include "sql/dialect/sql_exception.h"
#include "sql/engine/partial/partial_scan.h"

namespace fenceline {
namespace {

using duckdb::ClientContext;
using duckdb::SourceResultType;
using duckdb::unique_ptr;

/// Fewer than those of a usual block.
constexpr std::uint64_t kRowsPerThread = 32'768;

struct SharedScan final : duckdb::GlobalSourceState {
  ~SharedScan() override {
    if (scan) scan->cancel_reads();
  }

  duckdb::idx_t MaxThreads() override { return thread_count; }

  std::size_t thread_count = 1;
  std::shared_ptr<PartialScan> scan;
};

struct ThreadScan final : duckdb::LocalSourceState {
  std::shared_ptr<const PartialResult> result;
  /// Of `result`.
  std::string_view unread_bytes;
  MemoryReservation memory{"a scan"};
};

class PhysicalPartialScan final : public duckdb::PhysicalOperator {
 public:
  PhysicalPartialScan(duckdb::PhysicalPlan& plan, PartialScanDefinition definition,
                      duckdb::idx_t cardinality)
      : PhysicalOperator(plan, duckdb::PhysicalOperatorType::EXTENSION,
                         definition.plan.get_result_types(), cardinality),
        definition_(std::move(definition)),
        binding_(definition_.bind_data->Cast<ScanBinding>()) {}

  std::string GetName() const override { return "FENCELINE_PARTIAL_SCAN"; }
  bool IsSource() const override { return true; }
  bool ParallelSource() const override { return true; }

  duckdb::InsertionOrderPreservingMap<std::string> ParamsToString() const override {
    return binding_.describe_scan();
  }

  unique_ptr<duckdb::GlobalSourceState> GetGlobalSourceState(
      ClientContext& context) const override {
    const ExecutionState& state = get_execution_state(context);
    auto shared = duckdb::make_uniq<SharedScan>();
    shared->thread_count += binding_.count_partition_rows() / kRowsPerThread;
    shared->scan = std::make_shared<PartialScan>(binding_, state, definition_.columns,
                                                 definition_.encoded_plan);
    const UnguardedScope cache_updates;
    shared->scan->start_reads();
    if (shared->scan->has_uncached_work()) state.is_large = true;
    return shared;
  }

  unique_ptr<duckdb::LocalSourceState> GetLocalSourceState(
      duckdb::ExecutionContext&, duckdb::GlobalSourceState&) const override {
    return duckdb::make_uniq<ThreadScan>();
  }

  SourceResultType GetData(duckdb::ExecutionContext& context, duckdb::DataChunk& output,
                           duckdb::OperatorSourceInput& input) const override {
    PartialScan& scan = *input.global_state.Cast<SharedScan>().scan;
    auto& local = input.local_state.Cast<ThreadScan>();
    const ExecutionState& state = get_execution_state(context.client);
    if (local.unread_bytes.empty()) {
      auto taken = scan.take_work([task = input.interrupt_state, signal = state.progress_signal] {
        task.Callback();
        signal->notify_driver();
      });
      if (!taken) return SourceResultType::BLOCKED;
      const std::unique_ptr<PartialWork> work = get_or_throw(*std::move(taken));
      if (!work) {
        scan.cache_merged_results(definition_.merging_plan, context.client);
        return SourceResultType::FINISHED;
      }
      local.result = scan.complete_work(*work, definition_.plan, context.client);
      scan.merge_result(*work, *local.result, definition_.merging_plan, context.client);
      get_or_throw(local.memory.resize(local.result->get_memory_size()));
      local.unread_bytes = local.result->bytes;
      if (local.unread_bytes.empty()) return SourceResultType::HAVE_MORE_OUTPUT;
    }
    duckdb::DataChunk chunk;
    read_partial_chunk(local.unread_bytes, chunk);
    for (std::size_t index = 0; index < output.ColumnCount(); ++index)
      output.data[index].Reference(chunk.data.at(index));
    output.SetCardinality(chunk);
    return SourceResultType::HAVE_MORE_OUTPUT;
  }

 private:
  const PartialScanDefinition definition_;
  const ScanBinding& binding_;
};

class LogicalPartialScan final : public duckdb::LogicalExtensionOperator {
 public:
  LogicalPartialScan(PartialScanDefinition definition, duckdb::idx_t table_index)
      : definition_(std::move(definition)), table_index_(table_index) {}

  std::string GetName() const override { return "FENCELINE_PARTIAL_SCAN"; }
  duckdb::vector<duckdb::ColumnBinding> GetColumnBindings() override {
    return GenerateColumnBindings(table_index_, definition_.plan.get_result_types().size());
  }
  duckdb::PhysicalOperator& CreatePlan(ClientContext&,
                                       duckdb::PhysicalPlanGenerator& planner) override {
    return planner.Make<PhysicalPartialScan>(std::move(definition_), estimated_cardinality);
  }

 protected:
  void ResolveTypes() override { types = definition_.plan.get_result_types(); }

 private:
  PartialScanDefinition definition_;
  duckdb::idx_t table_index_;
};

}  // namespace

unique_ptr<duckdb::LogicalOperator> make_partial_scan_operator(PartialScanDefinition definition,
                                                               duckdb::idx_t table_index) {
  return duckdb::make_uniq<LogicalPartialScan>(std::move(definition), table_index);
}

}  // namespace fenceline
