#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "block_storage/block_builder.h"
#include "block_storage/manifest_writer.h"
#include "block_storage/rewrite_plan.h"
#include "block_storage/rewrite_throttle.h"
#include "common/concurrency.h"

namespace fenceline {

struct WriterServices {
  /// Calls `function`, which sorts or copies about `size` bytes, on a compute thread. For a small
  /// `size` it stays on the current thread, because two thread switches would take longer.
  template <typename Function>
  Task<std::invoke_result_t<Function&>> compute(std::size_t size, Function function) const {
    constexpr std::size_t kMaxInlineSize = 32 << 10;
    Executor executor = co_await asio::this_coro::executor;
    if (size > kMaxInlineSize) executor = runtime.get_compute_executor();
    co_return co_await run_on(std::move(executor), std::move(function));
  }

  ObjectCache& cache;
  ObjectSink& sink;
  /// Sorts, decodes and encodes.
  Runtime& runtime;
  RewriteThrottle& throttle;
};

/// Derives new contents of a table's partitions from old ones. It rewrites only the blocks that
/// change, and discards the objects that it replaces. Its arguments must outlive it.
class PartitionWriter {
 public:
  PartitionWriter(WriterServices services, const TableDefinition& definition)
      : services_(services), definition_(definition), reader_(services.cache, definition) {}

  /// `inserted` has every column of the definition. `deleted_rows` holds sorted, distinct ordinals
  /// in `content`. Errors: kUniqueViolation.
  Task<Result<PartitionContent>> change_rows(PartitionContent content,
                                             std::vector<ColumnVector> inserted,
                                             std::span<const std::uint64_t> deleted_rows) const;

  /// Builds the indexes of the definition.
  Task<Result<PartitionContent>> build_indexes(PartitionContent content) const;

  /// Releases the indexes that the definition no longer has. Writes at most manifests.
  Task<Result<PartitionContent>> remove_unused_indexes(PartitionContent content) const;

  /// Takes over `content` from a table whose columns match by position, but whose column IDs and
  /// initial values may differ. Writes at most manifests.
  Task<Result<PartitionContent>> adopt_content(PartitionContent content,
                                               const TableDefinition& source) const;

 private:
  Task<Result<SharedBytes>> read_block(const Block& block) const;
  /// Discards the objects of `old_blocks` that `new_blocks` do not reference.
  void discard_replaced_objects(std::span<const ManifestBlock> old_blocks,
                                std::span<const ManifestBlock> new_blocks) const;
  Task<Result<std::vector<ManifestBlock>>> rewrite_blocks(const BlockRewrite& rewrite) const;
  Task<Result<std::vector<ManifestBlock>>> write_merged_blocks(std::span<const Block> blocks,
                                                               RowDelta delta) const;
  Task<Result<std::vector<ManifestBlock>>> write_patched_block(const Block& block,
                                                               RowDelta delta) const;
  Task<Result<std::vector<ManifestBlock>>> write_blocks(const SortedRows& rows) const;
  Task<Status> write_block(const SortedRows& rows, RowList block_rows, ManifestBlock& stored) const;
  Task<Status> reindex_block(ManifestBlock& stored) const;
  Task<Result<ManifestBlock>> store_block(EncodedBlock encoded) const;
  ManifestWriter edit_manifests(const PartitionContent& content) const {
    return {services_.cache, services_.sink, definition_, content.get_view()};
  }

  WriterServices services_;
  const TableDefinition& definition_;
  BlockReader reader_;
};

}  // namespace fenceline
