#include "residency/fill_source.h"

#include <gtest/gtest.h>

#include "block_storage/manifest_section.h"

namespace fenceline {
namespace {

TEST(FillSource, lists_no_block_once_it_holds_only_metadata) {
  const TransactionId writer{Epoch{1}, 1};
  Block block{.object = make_stored_object({writer, 1, ObjectKind::kBlock}, "rows").reference};
  block.column_ids = {ColumnId{1}};
  block.row_groups = {{.extent = block.object.get_extent(), .row_count = 1, .chunk_sizes = {4}}};
  const std::vector blocks{compress_block(std::move(block))};
  const StoredObject manifest =
      make_stored_object({writer, 2, ObjectKind::kManifest}, encode_manifest(blocks, writer));
  const std::string section =
      encode_manifest_section(manifest.reference, manifest.bytes.get_view(), {}).value();
  FillSource source{.extent = manifest.reference.get_extent(),
                    .range = std::make_shared<AssignedRange>()};
  EXPECT_TRUE(list_block_pieces(source, section).empty());
  source.columns = std::make_shared<PieceColumns>(TableDefinition(), kAllColumns);
  EXPECT_EQ(list_block_pieces(source, section).size(), 1);
}

}  // namespace
}  // namespace fenceline
