#include "sql/engine/sequence_stream.h"

#include <limits>
#include <ranges>

#include "sql/query/sequence_access.h"

namespace fenceline {
namespace {

class SequenceStream final : public RowStream {
 public:
  SequenceStream(std::unique_ptr<RowStream> source, duckdb::shared_ptr<ExecutionState> state)
      : state_(std::move(state)), source_(std::move(source)) {
    ++state_->sequence_calls.replaced_counters->open_query_count;
  }
  SequenceStream(const SequenceStream&) = delete;
  ~SequenceStream() override { --state_->sequence_calls.replaced_counters->open_query_count; }

  Task<Result<std::optional<RowBatch>>> fetch_batch() override {
    Result<std::optional<RowBatch>> batch = co_await source_->fetch_batch();
    if (!batch || !*batch) confirm_rows(std::numeric_limits<std::size_t>::max());
    if (batch && state_->context.transaction != nullptr)
      state_->sequence_calls.replaced_counters->store_replacements(*state_->context.transaction);
    co_return batch;
  }

  void confirm_rows(std::size_t row_count) override {
    state_->sequence_calls.values.publish_values(*state_->context.sequences, row_count);
  }

  std::uint64_t get_affected_row_count() const override { return 0; }

 private:
  const duckdb::shared_ptr<ExecutionState> state_;
  const std::unique_ptr<RowStream> source_;
};

}  // namespace

std::unique_ptr<RowStream> apply_sequence_effects(std::unique_ptr<RowStream> source,
                                                  duckdb::shared_ptr<ExecutionState> state,
                                                  std::span<const SequenceReference> calls,
                                                  bool is_result) {
  if (calls.empty()) return source;
  state->sequence_calls.replaced_counters = state->context.sequences->get_replaced_counters();
  if (state->context.transaction != nullptr)
    state->sequence_calls.shared_counters = find_shared_counters(*state->context.transaction);
  if (is_result) {
    std::vector<std::int64_t> row_calls;
    for (const auto& [index, call] : std::views::enumerate(calls)) {
      if (call.runs_for_each_row) row_calls.push_back(index);
    }
    state->sequence_calls.values.defer_values(row_calls);
  }
  return std::make_unique<SequenceStream>(std::move(source), std::move(state));
}

}  // namespace fenceline
