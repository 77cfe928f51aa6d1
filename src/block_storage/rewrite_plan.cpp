#include "block_storage/rewrite_plan.h"

#include "block_storage/block_builder.h"

namespace fenceline {
namespace {

constexpr double kMaxMergedFillRatio = 0.5;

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

}  // namespace fenceline
