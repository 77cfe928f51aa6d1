#include "sql/copy/copy_output.h"

#include <algorithm>
#include <boost/asio/post.hpp>

#include "common/allocation_guard.h"
#include "common/exceptions.h"
#include "sql/copy/row_encoder.h"

namespace fenceline {
namespace {

constexpr std::size_t kMaxPendingChunkCount = 8;
constexpr std::size_t kExpectedChunkSize = std::size_t{1} << 20;
constexpr std::size_t kExpectedFieldSize = 16;

}  // namespace

CopyOutput::CopyOutput(CopyFormat format, std::unique_ptr<ExportSource> source,
                       const Runtime& runtime)
    : format_(std::make_shared<const CopyFormat>(std::move(format))),
      source_(std::move(source)),
      runtime_(runtime) {}

Task<Result<bool>> CopyOutput::read_messages(std::string& output) {
  if (has_trailer_) co_return false;
  const std::size_t offset = output.size();
  CO_RETURN_IF_ERROR(co_await start_chunks());
  if (pending_chunks_.empty()) {
    append_copy_trailer(output, *format_);
    has_trailer_ = true;
  } else {
    CO_ASSIGN_OR_RETURN(const EncodedChunk chunk, co_await take_first_chunk());
    output.append(chunk.messages.get_view());
    row_count_ += chunk.row_count;
  }
  if ((row_count_ > 0 || has_trailer_) && !std::exchange(has_header_, true))
    insert_copy_header(output, offset, *format_);
  co_return true;
}

Result<CopyOutput::EncodedChunk> CopyOutput::encode_chunk(
    const CopyFormat& format, const ExportSource::ChunkLoader& load_rows) {
  ASSIGN_OR_RETURN(const std::vector<RowBatch> batches, load_rows());
  std::size_t row_count = 0;
  for (const RowBatch& batch : batches) row_count += batch.row_count;
  std::string messages;
  messages.reserve(row_count * format.columns.size() * kExpectedFieldSize);
  for (const RowBatch& batch : batches) RETURN_IF_ERROR(append_copy_rows(messages, format, batch));
  return EncodedChunk{SharedBytes(std::move(messages)), row_count};
}

Task<Status> CopyOutput::start_chunks() {
  const std::size_t max_pending_count =
      is_sequential_ ? 1 : std::min(kMaxPendingChunkCount, runtime_.get_compute_thread_count() + 1);
  while (source_ && pending_chunks_.size() < max_pending_count) {
    if (Status status = memory_.resize((pending_chunks_.size() + 1) * kExpectedChunkSize); !status)
      co_return pending_chunks_.empty() ? status : Status();
    CO_ASSIGN_OR_RETURN(std::optional<ExportSource::ChunkLoader> loader,
                        co_await source_->take_chunk());
    if (!loader) {
      source_.reset();
      break;
    }
    start_encoding(pending_chunks_.emplace_back(*std::move(loader)));
  }
  co_return Status();
}

auto CopyOutput::start_encoding(PendingChunk& chunk) const -> AsyncValue<Result<EncodedChunk>> {
  if (chunk.result) return *chunk.result;
  auto encode = [format = format_, load_rows = chunk.load_rows]() -> Result<EncodedChunk> {
    ASSIGN_OR_RETURN(EncodedChunk encoded, call_guarded("COPY output", nullptr, [&] {
                       return encode_chunk(*format, load_rows);
                     }));
    // `memory_` covers the expected size.
    encoded.memory = std::make_shared<MemoryReservation>("COPY output");
    RETURN_IF_ERROR(encoded.memory->resize(std::max(encoded.messages.size(), kExpectedChunkSize) -
                                           kExpectedChunkSize));
    return encoded;
  };
  asio::post(runtime_.get_compute_executor(),
             [encode = std::move(encode), result = chunk.result.emplace()] {
               result.set(call_without_exceptions(std::cref(encode)));
             });
  return *chunk.result;
}

Task<Result<CopyOutput::EncodedChunk>> CopyOutput::take_first_chunk() {
  Result<EncodedChunk> first = co_await start_encoding(pending_chunks_.front()).wait();
  if (!first && first.error().code == ErrorCode::kOutOfMemory &&
      !std::exchange(is_sequential_, true)) {
    for (PendingChunk& chunk : pending_chunks_) {
      std::ignore = co_await chunk.result->wait();
      chunk.result.reset();
    }
    first = co_await start_encoding(pending_chunks_.front()).wait();
  }
  pending_chunks_.pop_front();
  co_return first;
}

}  // namespace fenceline
