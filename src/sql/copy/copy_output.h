#pragma once

#include <cstdint>
#include <deque>
#include <memory>
#include <optional>
#include <string>

#include "common/bytes.h"
#include "common/event.h"
#include "common/memory_budget.h"
#include "common/runtime.h"
#include "sql/copy/copy_format.h"
#include "sql/copy/export_source.h"

namespace fenceline {

/// COPY TO: encodes chunks on the compute pool, a bounded distance ahead of the client.
class CopyOutput {
 public:
  CopyOutput(CopyFormat format, std::unique_ptr<ExportSource> source, const Runtime& runtime);

  /// Appends CopyData messages. Returns false, and appends nothing, at the end.
  Task<Result<bool>> read_messages(std::string& output);

  const CopyFormat& get_format() const { return *format_; }
  std::uint64_t get_row_count() const { return row_count_; }

 private:
  struct EncodedChunk {
    SharedBytes messages;
    std::size_t row_count = 0;
    std::shared_ptr<MemoryReservation> memory;
  };

  struct PendingChunk {
    ExportSource::ChunkLoader load_rows;
    /// Empty unless the encoding has started.
    std::optional<AsyncValue<Result<EncodedChunk>>> result;
  };

  static Result<EncodedChunk> encode_chunk(const CopyFormat& format,
                                           const ExportSource::ChunkLoader& load_rows);
  Task<Status> start_chunks();
  AsyncValue<Result<EncodedChunk>> start_encoding(PendingChunk& chunk) const;
  Task<Result<EncodedChunk>> take_first_chunk();

  std::shared_ptr<const CopyFormat> format_;
  /// Null once it has ended.
  std::unique_ptr<ExportSource> source_;
  const Runtime& runtime_;
  /// In the order of the output.
  std::deque<PendingChunk> pending_chunks_;
  /// After a refusal of memory, only one chunk is encoded at a time.
  bool is_sequential_ = false;
  MemoryReservation memory_{"COPY output"};
  bool has_header_ = false;
  bool has_trailer_ = false;
  std::uint64_t row_count_ = 0;
};

}  // namespace fenceline
