#include "history/history_segment.h"

#include "common/compression.h"
#include "log/log_format.h"

namespace fenceline {
namespace {

constexpr StoredFormat kSegmentFormat{"FLHS", "history segment", kFormatVersion};
constexpr StoredFormat kCatalogFormat{"FLHC", "history catalog", kFormatVersion};
/// Twice the limit of the commits that a server holds in memory.
constexpr std::uint64_t kMaxMessageSize = 512 << 20;

std::string encode_message(const StoredFormat& format,
                           const google::protobuf::MessageLite& message) {
  const std::string bytes = message.SerializeAsString();
  proto::HistoryObject object;
  object.set_size(bytes.size());
  object.set_compressed_message(compress_bytes(bytes));
  return encode_envelope(format, object);
}

template <typename Message>
Result<Message> decode_message(const StoredFormat& format, std::string_view bytes) {
  proto::HistoryObject object;
  RETURN_IF_ERROR(decode_envelope(format, bytes, object));
  const auto content = object.size() > kMaxMessageSize
                           ? std::nullopt
                           : decompress_bytes(object.compressed_message(), object.size());
  Message message;
  if (content && message.ParseFromString(*content)) return message;
  return make_error(ErrorCode::kCorruptData, "{} has no valid message of size={}", format.name,
                    object.size());
}

}  // namespace

std::string encode_history_segment(const proto::HistorySegment& segment) {
  return encode_message(kSegmentFormat, segment);
}

Result<proto::HistorySegment> decode_history_segment(std::string_view bytes) {
  return decode_message<proto::HistorySegment>(kSegmentFormat, bytes);
}

std::string encode_history_catalog(const CatalogSnapshot& snapshot) {
  proto::HistoryCatalog catalog;
  for (const TableEntry* entry : snapshot.list_tables())
    encode_change({entry->id, {}, *entry}, *catalog.add_tables());
  return encode_message(kCatalogFormat, catalog);
}

Result<std::vector<TableChange>> decode_history_catalog(std::string_view bytes) {
  ASSIGN_OR_RETURN(const auto catalog,
                   decode_message<proto::HistoryCatalog>(kCatalogFormat, bytes));
  std::vector<TableChange> tables;
  for (const proto::TableChange& message : catalog.tables()) {
    ASSIGN_OR_RETURN(tables.emplace_back(), decode_change(message));
  }
  return tables;
}

}  // namespace fenceline
