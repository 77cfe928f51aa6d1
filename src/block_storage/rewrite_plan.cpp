#include "block_storage/rewrite_plan.h"

#include "block_storage/block_builder.h"

namespace fenceline {
namespace {

constexpr double kMaxMergedFillRatio = 0.5;
/// The decoded size of added columns at which a merge step ends.
constexpr std::size_t kMaxConstantsSize = 32 << 20;

void append_rewrite(std::vector<BlockRewrite>& rewrites, BlockRewrite rewrite) {
  if (rewrite.blocks.empty() && rewrite.delta.inserted.empty()) return;
  if (rewrites.empty() || rewrites.back().fill_ratio + rewrite.fill_ratio > kMaxMergedFillRatio)
    return rewrites.push_back(std::move(rewrite));
  BlockRewrite& previous = rewrites.back();
  previous.blocks.insert(previous.blocks.end(), rewrite.blocks.begin(), rewrite.blocks.end());
  previous.delta.extend(rewrite.delta);
  previous.fill_ratio += rewrite.fill_ratio;
}

/// Whether `delta` only inserts rows after those of `block`. Rows without a key come last.
bool is_append(const ManifestBlock& block, const RowDelta& delta) {
  const EncodedKey& last_key = block.last_key;
  return delta.deleted.empty() && !delta.inserted.empty() &&
         (last_key.empty() || delta.new_rows->keys.get_bytes(delta.inserted.front()) > last_key);
}

}  // namespace

std::vector<BlockRewrite> plan_rewrites(std::span<const ManifestBlock> blocks, RowDelta delta) {
  std::vector<BlockRewrite> rewrites;
  if (blocks.empty()) append_rewrite(rewrites, {.delta = delta});
  for (std::size_t index = 0; index < blocks.size(); ++index) {
    const ManifestBlock& block = blocks[index];
    const ManifestBlock* next = index + 1 < blocks.size() ? &blocks[index + 1] : nullptr;
    const RowDelta own = next ? delta.take_before(next->first_key, next->first_row) : delta;
    const std::uint64_t row_count = block.row_count;
    const double fill_ratio = get_fill_ratio(block.block, row_count);
    const auto estimate_fill_ratio = [&](std::uint64_t new_row_count) {
      return fill_ratio * static_cast<double>(new_row_count) / static_cast<double>(row_count);
    };
    BlockRewrite rewrite{{}, own, estimate_fill_ratio(own.inserted.size())};
    if (fill_ratio >= kMaxMergedFillRatio && is_append(block, own)) {
      // Rows that follow a large block begin a new one.
      const RowDelta none{own.new_rows, own.inserted.first(0), own.deleted};
      append_rewrite(rewrites, {{&block}, none, fill_ratio});
    } else if (own.deleted.size() < row_count) {
      rewrite.blocks = {&block};
      rewrite.fill_ratio += estimate_fill_ratio(row_count - own.deleted.size());
    }
    append_rewrite(rewrites, std::move(rewrite));
  }
  return rewrites;
}

Result<std::vector<MergeStep>> plan_merge_steps(const BlockReader& reader,
                                                std::span<const Block> blocks, RowDelta delta) {
  std::vector<MergeStep> steps(1);
  std::size_t step_constants_size = 0;
  for (const Block& block : blocks) {
    const std::uint64_t row_count = block.get_row_count();
    std::size_t row_constants_size = 0;
    for (const ColumnDefinition& column : reader.get_definition().columns)
      row_constants_size += reader.get_constant_size(block, column.id);
    for (const RowGroup& group : block.row_groups) {
      const std::size_t constants_size = row_constants_size * group.row_count;
      if (constants_size > std::max(kMaxConstantsSize, get_memory_budget() / 4)) {
        return make_error(ErrorCode::kOutOfMemory,
                          "out of memory: the added columns of one row group take {} MiB, which "
                          "exceeds a quarter of query_memory={} MiB",
                          constants_size >> 20, get_memory_budget() >> 20);
      }
      if (step_constants_size > 0 && step_constants_size + constants_size > kMaxConstantsSize) {
        steps.back().delta = delta.take_before(group.first_key, group.first_row);
        steps.emplace_back();
        step_constants_size = 0;
      }
      step_constants_size += constants_size;
      MergeStep& step = steps.back();
      step.decoded_size += constants_size + block.decoded_size * group.row_count / row_count;
      if (step.inputs.empty() || step.inputs.back().block != &block)
        step.inputs.push_back({&block, {&group, 1}});
      std::span<const RowGroup>& row_groups = step.inputs.back().row_groups;
      row_groups = {row_groups.data(), &group + 1};
    }
  }
  steps.back().delta = delta;
  return steps;
}

}  // namespace fenceline
