#pragma once

#include <string_view>

#include "block_storage/block_builder.h"
#include "block_storage/block_reader.h"
#include "block_storage/row_delta.h"

/// A small change encodes only the row groups that it touches, and copies the bytes of the others.
namespace fenceline {

bool can_patch_block(const TableDefinition& definition, const Block& block, const RowDelta& delta);

/// Returns the successor of `block`, whose file is `bytes`. Errors: kUniqueViolation.
[[nodiscard]] Result<EncodedBlock> patch_block(const BlockReader& reader, const Block& block,
                                               std::string_view bytes, RowDelta delta);

}  // namespace fenceline
