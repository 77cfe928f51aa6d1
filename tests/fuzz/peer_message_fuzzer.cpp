// Input: the fields of the messages between servers. It opens no socket.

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
    check_quota(message.heartbeat().quota());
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
  RequestLimit limit(kRequestLimit);
  check_quota(publisher.send_heartbeats(0, limit, {}).rate);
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

}  // namespace

void check_input(std::string_view input) {
  FuzzedDataProvider provider = make_provider(input);
  std::ignore = decode_reference(make_message<proto::ExtentRequest>(provider).extent());
  provider.ConsumeBool() ? check_reports(provider) : check_stream(provider);
}

}  // namespace fenceline
