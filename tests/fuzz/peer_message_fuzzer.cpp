// Input: the fields of the messages between servers. It opens no socket.

#include <numeric>

#include "block_storage/parquet_codec.h"
#include "block_storage/row_group_slice.h"
#include "cache/peer_messages.pb.h"
#include "fuzzer.h"
#include "log/log_reader.h"
#include "replication/stream_publisher.h"

namespace fenceline {
namespace {

constexpr double kRequestLimit = 1000;

void check_quota(double quota) { FENCELINE_ASSERT(quota >= 0 && quota <= 2 * kRequestLimit); }

/// Checks the heartbeats that the primary sends.
class FollowerChannel final : public Channel {
 public:
  void send_message(std::string_view, std::string_view) override {
    fail_assertion("the primary wrote on its protocol thread");
  }
  void send_shared_message(SharedBytes bytes) override {
    proto::StreamMessage message;
    FENCELINE_ASSERT(message.ParseFromString(bytes.get_view()));
    check_quota(message.heartbeat().read_rate());
  }
  void close() override {}
  Executor get_executor() const override { return {}; }
};

class OrderChecker final : public LogObserver {
 public:
  void handle_slot(const LogState& state, std::span<const Commit>) override {
    FENCELINE_ASSERT(state.next_slot == ++slot_count_);
  }
  void handle_reset(const LogState&) override { fail_assertion("no checkpoint was read"); }

 private:
  SlotIndex slot_count_ = 0;
};

void check_reports(FuzzedDataProvider& provider) {
  StreamPublisher publisher;
  while (provider.remaining_bytes() > 0) {
    const auto report = make_message<proto::FollowerReport>(provider);
    if (const auto address = parse_network_address(report.peer_address())) {
      FENCELINE_ASSERT(parse_network_address(format_as(*address)));
    }
    publisher.handle_report(std::make_shared<FollowerChannel>(), report);
  }
  QuotaDivider divider(kRequestLimit);
  check_quota(publisher.send_heartbeats(0, divider, {}).read_rate);
}

void check_stream(FuzzedDataProvider& provider) {
  EffectQueue effects;
  OrderChecker checker;
  LogReader reader(effects, IncarnationId{0}, checker);
  while (provider.remaining_bytes() > 0) {
    const auto message = make_message<proto::StreamMessage>(provider);
    for (const auto& object : message.objects()) std::ignore = decode_reference(object.reference());
    reader.add_durable_slot(SharedBytes(message.slot()));
    // A slot with a valid checksum comes from a primary, which commits only after an intent.
    auto slot = make_message<proto::LogSlot>(provider);
    for (proto::LogRecord& record : *slot.mutable_records()) {
      if (record.type() == proto::LogRecord::UNSPECIFIED ||
          record.type() == proto::LogRecord::COMMIT ||
          !proto::LogRecord::Type_IsValid(record.type())) {
        record.set_type(proto::LogRecord::INTENT);
      }
    }
    if (provider.ConsumeBool()) slot.set_previous_checksum(reader.get_state().last_checksum.value);
    reader.add_durable_slot(encode_log_object(slot));
  }
}

/// The types of the columns of `make_row_group`.
const auto kColumnTypes = std::to_array<DataType>(
    {{TypeId::kBigint}, {TypeId::kText}, {TypeId::kDate}, {TypeId::kBoolean}, {TypeId::kReal}});
constexpr std::uint32_t kRowCount = 300;

ParquetFile make_row_group() {
  std::vector<ColumnDefinition> definitions;
  std::vector<ColumnVector> columns;
  std::vector<std::uint32_t> rows(kRowCount);
  std::iota(rows.begin(), rows.end(), 0);
  for (const DataType& type : kColumnTypes) {
    definitions.push_back({.name = format_as(type), .type = type});
    ColumnVector& column = columns.emplace_back(type.get_physical_type());
    for (const std::int64_t row : rows) {
      Value value = row / 7;
      if (type.id == TypeId::kText) value = std::to_string(row);
      if (type.id == TypeId::kReal) value = static_cast<double>(row);
      column.append_value(columns.size() > 2 && row % 5 == 0 ? Value() : value);
    }
  }
  return encode_parquet(definitions, columns, std::array{RowList(rows)});
}

std::string mutate_bytes(FuzzedDataProvider& provider, std::string bytes) {
  while (!bytes.empty() && provider.ConsumeBool()) {
    bytes[provider.ConsumeIntegralInRange<std::size_t>(0, bytes.size() - 1)] =
        provider.ConsumeIntegral<char>();
  }
  return bytes;
}

/// A request can point at any part of a row group, so its bytes are mutated too.
void check_slice(FuzzedDataProvider& provider) {
  static const ParquetFile file = make_row_group();
  const RowGroup& row_group = file.row_groups.front();
  std::vector<ChunkLocation> chunks;
  std::vector<std::optional<ChunkType>> types;
  for (std::size_t offset = 0; const std::size_t size : row_group.chunk_sizes) {
    chunks.push_back({offset, size, get_chunk_type(kColumnTypes.at(chunks.size()))});
    types.emplace_back(chunks.back().type);
    offset += size;
  }
  constexpr std::array<std::size_t, 2> kKeyPositions = {0, 1};
  const std::string lower = provider.ConsumeRandomLengthString();
  const std::string upper = provider.ConsumeRandomLengthString();
  const std::string value = provider.ConsumeRandomLengthString();
  const std::array<std::string_view, 1> values = {value};
  const RowSelector selector{kKeyPositions, lower, upper,
                             provider.ConsumeIntegralInRange<std::size_t>(0, chunks.size() - 1),
                             std::span(values).first(value.empty() ? 0 : 1)};
  const Result<std::string> slice =
      evaluate_slice(mutate_bytes(provider, file.bytes.substr(row_group.extent.offset)), kRowCount,
                     chunks, selector);
  if (!slice) return;
  FENCELINE_ASSERT(slice->empty() || decode_slice(*slice, types));
  if (const Result<RowBatch> batch = decode_slice(mutate_bytes(provider, *slice), types)) {
    for (const auto& column : batch->columns) FENCELINE_ASSERT(column->size() == batch->row_count);
  }
}

}  // namespace

void check_input(std::string_view input) {
  FuzzedDataProvider provider = make_provider(input);
  std::ignore = decode_reference(make_message<proto::ExtentRequest>(provider).extent());
  provider.PickValueInArray({check_reports, check_stream, check_slice})(provider);
}

}  // namespace fenceline
