#include "residency/column_sampling.h"

#include "block_storage/page_packer.h"
#include "residency/fill_source.h"

namespace fenceline {
namespace {

constexpr std::size_t kCandidatePartitionCount = 3;
constexpr std::size_t kSampledRowGroupCount = 2;
/// A larger row group is not read, because it would stay in Parquet.
constexpr std::uint64_t kMaxSampledSize = 4 << 20;

/// The newest partition may have few rows yet.
ContentView select_partition(const PartitionMap& partitions) {
  ContentView largest;
  for (std::size_t index = partitions.size(), count = 0;
       index-- > 0 && count < kCandidatePartitionCount;) {
    const ContentView content = partitions.get_view(index).content;
    if (!content.is_empty()) ++count;
    if (content.byte_count > largest.byte_count) largest = content;
  }
  return largest;
}

/// Adds the bytes of each column in `piece` to `sizes`, with an equal share of its other bytes.
void add_packed_sizes(const PieceLayout& layout, std::string_view piece, std::span<double> sizes) {
  const auto directory =
      PieceDirectory::parse_directory(piece, layout.compute_fingerprint()).value();
  ColumnPages pages;
  const bool is_intact =
      directory.verify_pages(directory.get_pages(0), piece.substr(directory.get_page_offset(0)),
                             directory.find_columns(layout.columns).value(), pages);
  FENCELINE_ASSERT(is_intact);
  std::size_t other_size = piece.size();
  for (const ColumnPage& page : pages) {
    for (std::size_t index = 0; index < sizes.size(); ++index) {
      sizes[index] += static_cast<double>(page.columns[index].size());
      other_size -= page.columns[index].size();
    }
  }
  for (double& size : sizes)
    size += static_cast<double>(other_size) / static_cast<double>(sizes.size());
}

}  // namespace

Task<Result<std::vector<ColumnSize>>> measure_column_sizes(CacheReader cache,
                                                           ObjectReference version) {
  CO_ASSIGN_OR_RETURN(const auto table,
                      co_await load_table_version(cache, version, RequestClass::kFill));
  std::vector<ColumnSize> fractions;
  const ContentView content = select_partition(table->partitions);
  if (content.is_empty()) co_return fractions;
  const ManifestEntries entries = content.list_manifests();
  CO_ASSIGN_OR_RETURN(
      const auto manifest,
      co_await load_manifest(cache, entries[entries.size() / 2], RequestClass::kFill));
  if (manifest->blocks.empty()) co_return fractions;
  CO_ASSIGN_OR_RETURN(const Block block,
                      decompress_block(manifest->blocks[(manifest->blocks.size() - 1) / 2]));
  const PieceLayout layout =
      PieceColumns(*table->definition, kAllColumns).make_layout(block, block.object);

  std::vector<double> sizes(layout.columns.size());
  double stored_size = 1;
  const std::size_t count = std::min(block.row_groups.size(), kSampledRowGroupCount);
  for (std::size_t sample = 0; sample < count; ++sample) {
    const RowGroup& group = block.row_groups[sample * block.row_groups.size() / count];
    stored_size += static_cast<double>(group.extent.size);
    if (group.extent.size > kMaxSampledSize) {
      for (std::size_t index = 0; index < sizes.size(); ++index)
        sizes[index] += group.chunk_sizes[layout.columns[index].position];
      continue;
    }
    CO_ASSIGN_OR_RETURN(const SharedBytes bytes, co_await cache->get_local_reader().read_uncached(
                                                     group.extent, {RequestClass::kFill}));
    CO_ASSIGN_OR_RETURN(const std::string piece, pack_piece(layout, {&group, 1}, bytes.get_view()));
    add_packed_sizes(layout, piece, sizes);
  }
  for (std::size_t index = 0; index < sizes.size(); ++index) {
    fractions.push_back({block.column_ids[layout.columns[index].position],
                         static_cast<float>(sizes[index] / stored_size)});
  }
  co_return fractions;
}

}  // namespace fenceline
