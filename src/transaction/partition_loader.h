#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "block_storage/block_builder.h"
#include "block_storage/index_writer.h"
#include "common/event.h"
#include "transaction/row_buffer.h"

namespace fenceline {

/// Builds the content of an empty partition from chunks of rows in key order. Several chunks are
/// encoded on the compute pool while the caller produces the next one. Manifests and indexes are
/// written once, at the end. See journal/bulk-load.md.
///
/// Background tasks own their data, so the loader may be destroyed between any two calls.
/// Errors: kUniqueViolation; kProgramLimitExceeded; those of `ObjectSink`. An error may concern an
/// earlier chunk.
class PartitionLoader {
 public:
  /// No chunk but the last is smaller, in the unit of `get_decoded_size`.
  static constexpr std::size_t kMinChunkSize = 16 << 20;

  PartitionLoader(WriterServices services, std::shared_ptr<const TableDefinition> definition);

  /// Returns the decoded size at which a chunk of rows like `sample` consists of full blocks.
  static std::size_t choose_chunk_size(const TableDefinition& definition, const RowBuffer& sample);

  /// No key of `rows` is lower than a key of an earlier chunk.
  Task<Status> add_chunk(RowBuffer rows);
  /// Returns once no chunk holds memory.
  Task<Status> store_pending_chunks();
  Task<Result<PartitionContent>> finish();
  /// The highest key of the stored chunks.
  const EncodedKey& get_last_key() const { return last_key_; }

 private:
  struct EncodedChunk;

  static Result<std::shared_ptr<EncodedChunk>> encode_chunk(const TableDefinition& definition,
                                                            RowBuffer rows);
  Task<Status> store_oldest_chunk();

  WriterServices services_;
  const std::shared_ptr<const TableDefinition> definition_;
  const BlockReader reader_;
  const PartitionContent empty_content_;
  IndexWriter indexes_;
  std::deque<AsyncValue<Result<std::shared_ptr<EncodedChunk>>>> pending_chunks_;
  std::vector<ManifestBlock> blocks_;
  EncodedKey last_key_;
};

}  // namespace fenceline
