#include "sql/copy/copy_output.h"

#include <algorithm>
#include <boost/asio/post.hpp>

#include "sql/copy/row_encoder.h"

namespace fenceline {
namespace {

constexpr std::size_t kChunkMemorySize = std::size_t{512} << 10;
constexpr std::size_t kMaxPendingChunkCount = 8;

struct OutputChunk {
  bool is_first = false;
  bool is_last = false;
  std::vector<RowBatch> batches;
  std::size_t memory_size = 0;
};

SharedBytes encode_chunk(const CopyFormat& format, const OutputChunk& chunk) {
  std::string output;
  output.reserve(2 * std::min(chunk.memory_size, 2 * kChunkMemorySize));
  if (chunk.is_first) append_copy_header(output, format);
  for (const RowBatch& batch : chunk.batches) append_copy_rows(output, format, batch);
  if (chunk.is_last) append_copy_trailer(output, format);
  return SharedBytes(std::move(output));
}

}  // namespace

CopyOutput::CopyOutput(CopyFormat format, RowStream& rows, const Runtime& runtime)
    : format_(std::make_shared<const CopyFormat>(std::move(format))),
      rows_(rows),
      runtime_(runtime) {}

Task<Result<bool>> CopyOutput::read_messages(std::string& output) {
  const std::size_t max_pending_count =
      std::min(kMaxPendingChunkCount, runtime_.get_compute_thread_count() + 1);
  while (!has_read_all_rows_ && pending_chunks_.size() < max_pending_count) {
    CO_RETURN_IF_ERROR(co_await start_chunk());
  }
  if (pending_chunks_.empty()) co_return false;
  const SharedBytes messages = co_await pending_chunks_.front().wait();
  pending_chunks_.pop_front();
  output.append(messages.get_view());
  // Only the last chunk can be empty.
  co_return messages.size() != 0;
}

Task<Status> CopyOutput::start_chunk() {
  OutputChunk chunk{.is_first = !std::exchange(has_started_, true)};
  while (chunk.memory_size < kChunkMemorySize) {
    CO_ASSIGN_OR_RETURN(std::optional<RowBatch> batch, co_await rows_.fetch_batch());
    if (!batch) {
      chunk.is_last = has_read_all_rows_ = true;
      break;
    }
    row_count_ += batch->row_count;
    for (const auto& column : batch->columns) chunk.memory_size += column->get_memory_size();
    chunk.batches.push_back(*std::move(batch));
  }
  asio::post(runtime_.get_compute_executor(),
             [format = format_, chunk = std::move(chunk), result = pending_chunks_.emplace_back()] {
               result.set(encode_chunk(*format, chunk));
             });
  co_return Status();
}

}  // namespace fenceline
