// Input: the bytes that a client and its servers send to the proxy, and when a server is lost.

#include <string>

#include "fuzzer.h"
#include "pgwire/frontend_messages.h"
#include "pgwire/proxy_protocol.h"
#include "proxy/session_relay.h"

namespace fenceline {
namespace {

using proxy::SessionRelay;

/// Usually a well-formed message with one of `types`.
void append_fuzzed_bytes(FuzzedDataProvider& provider, std::string_view types, std::string& input) {
  const auto index = provider.ConsumeIntegralInRange<std::size_t>(0, types.size());
  const std::string body = provider.ConsumeRandomLengthString(8);
  index < types.size() ? pgwire::append_frame(input, types[index], body) : void(input += body);
}

proto::SessionReport make_movable_report() {
  proto::SessionReport report;
  report.set_can_move(true);
  return report;
}

/// Removes the whole messages. None may be one that only the proxy should receive.
void consume_client_output(std::string& output) {
  while (true) {
    const auto frame = pgwire::find_frame(output, true, INT32_MAX);
    FENCELINE_ASSERT(frame.has_value());
    if (!*frame) return;
    FENCELINE_ASSERT((*frame)->type != pgwire::kSessionReportType &&
                     (*frame)->type != pgwire::kRefusalType);
    output.erase(0, (*frame)->size);
  }
}

/// Returns what the server has received of `consumed_input`, whose first messages may have been
/// discarded. The relay may only add a Flush, before an Execute or Query that it holds back.
std::string take_forwarded_input(SessionRelay& relay, std::string_view consumed_input) {
  std::string output = std::exchange(relay.server_output, {});
  if (consumed_input.ends_with(output)) return output;
  std::string flush;
  pgwire::append_frame(flush, 'H', "");
  FENCELINE_ASSERT(output.ends_with(flush));
  FENCELINE_ASSERT(relay.client_input.starts_with('E') || relay.client_input.starts_with('Q'));
  output.resize(output.size() - flush.size());
  FENCELINE_ASSERT(consumed_input.ends_with(output));
  return output;
}

}  // namespace

void check_input(std::string_view input) {
  FuzzedDataProvider provider = make_provider(input);
  SessionRelay relay(provider.ConsumeBool() ? proxy::Port::kRead : proxy::Port::kWrite);
  FENCELINE_ASSERT(relay.attach_server(make_movable_report()).has_value());
  // What the current server has received of the client's active request.
  std::string request;
  Result<SessionRelay::Event> event = SessionRelay::Event::kNone;
  while (provider.remaining_bytes() > 0 && event && *event != SessionRelay::Event::kEnd) {
    const std::uint64_t request_number = relay.get_request_number();
    const int action = provider.ConsumeIntegralInRange(0, 3);
    if (action == 0) {
      append_fuzzed_bytes(provider, "QPBDECSHFXdcf", relay.client_input);
      if (!relay.has_active_request()) request.clear();
      std::string consumed_input = relay.client_input;
      event = relay.forward_client_input(true);
      consumed_input.resize(consumed_input.size() - relay.client_input.size());
      // An error or Terminate ends the session, and leaves the input unchanged.
      if (event == SessionRelay::Event::kNone)
        request += take_forwarded_input(relay, consumed_input);
    } else if (action == 1) {
      append_fuzzed_bytes(provider, "123tTnDCEGNSxyZ", relay.server_input);
      event = relay.forward_server_input();
    } else if (action == 2) {
      pgwire::append_frame(relay.server_input, pgwire::kSessionReportType,
                           make_message<proto::SessionReport>(provider).SerializeAsString());
      pgwire::append_frame(relay.server_input, 'Z', "I");
      event = relay.forward_server_input();
    } else if (relay.can_move()) {
      const bool has_request = relay.has_active_request();
      const std::string unread_input = relay.client_input;
      relay.detach_server();
      FENCELINE_ASSERT(relay.client_input == (has_request ? request : "") + unread_input);
      FENCELINE_ASSERT(proto::SessionRestoration().ParseFromString(relay.encode_restoration()));
      FENCELINE_ASSERT(relay.attach_server(make_movable_report()).has_value());
    }
    if (relay.get_request_number() != request_number) request.clear();
    consume_client_output(relay.client_output);
  }
}

}  // namespace fenceline
