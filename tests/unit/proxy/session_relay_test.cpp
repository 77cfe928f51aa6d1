#include "proxy/session_relay.h"

#include <gtest/gtest.h>

#include "pgwire/proxy_protocol.h"

namespace fenceline::proxy {
namespace {

using Event = SessionRelay::Event;

/// Returns one message for each of `types`.
std::string encode_messages(std::string_view types, std::string_view body = "") {
  std::string messages;
  for (const char type : types) pgwire::append_frame(messages, type, body);
  return messages;
}

proto::SessionReport make_report(std::uint64_t message_count, bool can_move = true) {
  proto::SessionReport report;
  report.set_message_count(message_count);
  report.set_can_move(can_move);
  return report;
}

const std::string& get_ready_message() {
  static const std::string message = encode_messages("Z", "I");
  return message;
}

std::string encode_end(const proto::SessionReport& report) {
  return encode_messages("x", report.SerializeAsString()) + get_ready_message();
}

struct AttachedRelay : SessionRelay {
  explicit AttachedRelay(Port port) : SessionRelay(port) { attach_next_server(); }

  void attach_next_server() { EXPECT_TRUE(attach_server(make_report(0))); }

  /// Returns what the server receives.
  std::string send_from_client(std::string_view bytes) {
    client_input += bytes;
    EXPECT_TRUE(forward_client_input(true));
    return std::exchange(server_output, {});
  }

  /// Returns what the client receives.
  std::string send_from_server(std::string_view bytes, Event expected_event = Event::kNone) {
    server_input += bytes;
    EXPECT_EQ(forward_server_input().value(), expected_event);
    return std::exchange(client_output, {});
  }

  /// Returns what the next server receives.
  std::string move_session() {
    detach_server();
    attach_next_server();
    return send_from_client("");
  }
};

TEST(SessionRelay, repeats_read_of_which_client_has_no_row) {
  AttachedRelay relay(Port::kRead);
  const std::string request = encode_messages("PBES");
  EXPECT_EQ(relay.send_from_client(request), request);
  EXPECT_EQ(relay.send_from_server(encode_messages("12D", "first")), "");
  ASSERT_TRUE(relay.can_move());
  EXPECT_EQ(relay.move_session(), request);
  const std::string reply = encode_messages("12DC", "second");
  EXPECT_EQ(relay.send_from_server(reply + encode_end(make_report(4))),
            reply + get_ready_message());
  EXPECT_FALSE(relay.has_active_request());
  EXPECT_TRUE(relay.can_move());
}

TEST(SessionRelay, does_not_repeat_read_after_delivering_rows) {
  for (const std::size_t row_size : {100, 200'000}) {
    AttachedRelay relay(Port::kRead);
    relay.send_from_client(encode_messages("Q"));
    const std::string rows =
        encode_messages(std::string(row_size < 1000 ? 1000 : 1, 'D'), std::string(row_size, 'a'));
    EXPECT_EQ(relay.send_from_server(rows.substr(0, 105 * 900)), rows.substr(0, 105 * 900));
    EXPECT_FALSE(relay.can_move());
  }
}

TEST(SessionRelay, repeats_write_only_after_refusal) {
  AttachedRelay relay(Port::kWrite);
  const std::string request = encode_messages("Q");
  relay.send_from_client(request);
  EXPECT_FALSE(relay.can_move());
  EXPECT_TRUE(relay.may_have_committed());
  EXPECT_EQ(relay.send_from_server(encode_messages("CyE"), Event::kRefusal), "");
  ASSERT_TRUE(relay.can_move());
  EXPECT_EQ(relay.move_session(), request);
}

TEST(SessionRelay, does_not_repeat_refused_write_after_earlier_write_of_transaction) {
  AttachedRelay relay(Port::kWrite);
  relay.send_from_client(encode_messages("Q"));
  relay.send_from_server(encode_end(make_report(1, false)));
  relay.send_from_client(encode_messages("Q"));
  relay.send_from_server(encode_messages("yE"), Event::kRefusal);
  EXPECT_FALSE(relay.can_move());
  EXPECT_EQ(relay.send_from_server(""), encode_messages("E"));
}

TEST(SessionRelay, sends_next_request_only_after_ready) {
  AttachedRelay relay(Port::kWrite);
  EXPECT_EQ(relay.send_from_client(encode_messages("BESBES")), encode_messages("BES"));
  relay.send_from_server(encode_end(make_report(3)));
  EXPECT_EQ(relay.send_from_client(""), encode_messages("BES"));
}

TEST(SessionRelay, passes_sync_after_query_that_server_skips) {
  AttachedRelay relay(Port::kWrite);
  EXPECT_EQ(relay.send_from_client(encode_messages("PQQSS")), encode_messages("PQ"));
  relay.send_from_server(encode_messages("E"));
  EXPECT_EQ(relay.send_from_client(""), encode_messages("QS"));
}

TEST(SessionRelay, omits_description_that_client_has_and_refuses_another) {
  for (const std::string_view second_description : {"int4", "int8"}) {
    AttachedRelay relay(Port::kRead);
    relay.send_from_client(encode_messages("PDH"));
    EXPECT_EQ(relay.send_from_server(encode_messages("1t", "int4")), encode_messages("1t", "int4"));
    relay.send_from_client(encode_messages("BES"));
    EXPECT_EQ(relay.move_session(), encode_messages("PDHBH"));
    relay.server_input = encode_messages("1t", second_description);
    const bool is_same = second_description == "int4";
    EXPECT_EQ(relay.forward_server_input().has_value(), is_same);
    EXPECT_EQ(relay.client_output, "");
    if (!is_same) continue;
    EXPECT_EQ(relay.send_from_client(""), encode_messages("ES"));
    EXPECT_EQ(relay.send_from_server(encode_messages("2C") + encode_end(make_report(7))),
              encode_messages("2C") + get_ready_message());
    EXPECT_FALSE(relay.has_active_request());
  }
}

TEST(SessionRelay, sends_write_only_after_whole_description_has_matched) {
  for (const std::string_view write : {"ES", "Q"}) {
    AttachedRelay relay(Port::kWrite);
    relay.send_from_client(encode_messages("PDH"));
    relay.send_from_server(encode_messages("1tn"));
    relay.client_input = encode_messages(write);
    for (int move_count = 0; move_count < 2; ++move_count) {
      EXPECT_EQ(relay.move_session(), encode_messages("PDHH"));
      EXPECT_EQ(relay.send_from_server(encode_messages("1t")), "");
      EXPECT_EQ(relay.send_from_client(""), "");
      EXPECT_TRUE(relay.is_awaiting_reply());
      ASSERT_TRUE(relay.can_move());
    }
    EXPECT_EQ(relay.send_from_server(encode_messages("n")), "");
    EXPECT_EQ(relay.send_from_client(""), encode_messages(write));
  }
}

TEST(SessionRelay, does_not_move_after_delivering_reply_that_can_require_execution) {
  for (const auto& [request, reply] : {std::pair("PHQ", "1T"), std::pair("PBEH", "12")}) {
    AttachedRelay relay(Port::kRead);
    relay.send_from_client(encode_messages(request));
    EXPECT_EQ(relay.send_from_server(encode_messages(reply)), encode_messages(reply));
    EXPECT_FALSE(relay.can_move());
  }
}

TEST(SessionRelay, passes_copy_data_and_sync_that_follows_it) {
  AttachedRelay relay(Port::kWrite);
  EXPECT_EQ(relay.send_from_client(encode_messages("BESddcSQ")), encode_messages("BES"));
  EXPECT_EQ(relay.send_from_server(encode_messages("2G")), encode_messages("2G"));
  EXPECT_EQ(relay.send_from_client(""), encode_messages("ddcS"));
  relay.send_from_server(encode_end(make_report(4)));
  EXPECT_TRUE(relay.can_move());
}

TEST(SessionRelay, does_not_move_if_server_has_unread_messages) {
  AttachedRelay relay(Port::kWrite);
  relay.send_from_client(encode_messages("Q"));
  relay.send_from_server(encode_messages("G"));
  relay.send_from_client(encode_messages("dQ"));
  relay.send_from_server(encode_messages("E") + encode_end(make_report(1)));
  EXPECT_FALSE(relay.can_move());
  EXPECT_TRUE(relay.may_have_committed());
}

TEST(SessionRelay, keeps_latest_entries_and_highest_position) {
  AttachedRelay relay(Port::kRead);
  const auto send_change = [&](std::uint64_t lsn, const char* key, const char* value) {
    relay.send_from_client(encode_messages("S"));
    proto::SessionReport report = make_report(relay.get_request_number() + 1);
    report.set_lsn(lsn);
    report.add_changes()->set_key(key);
    if (value != nullptr) report.mutable_changes(0)->set_value(value);
    relay.send_from_server(encode_end(report));
  };
  send_change(7, "a", "1");
  send_change(9, "b", "2");
  send_change(8, "b", "3");
  send_change(8, "a", nullptr);
  proto::SessionRestoration restoration;
  ASSERT_TRUE(restoration.ParseFromString(relay.encode_restoration()));
  EXPECT_EQ(restoration.lsn(), 9U);
  ASSERT_EQ(restoration.entries_size(), 1);
  EXPECT_EQ(restoration.entries(0).value(), "3");
}

TEST(SessionRelay, does_not_store_long_request) {
  AttachedRelay relay(Port::kRead);
  const std::string request =
      encode_messages("Q", std::string(SessionRelay::kMaxStoredRequestSize, 'a'));
  EXPECT_EQ(relay.send_from_client(request), request);
  EXPECT_FALSE(relay.can_move());
}

TEST(SessionRelay, gives_one_whole_reply_wherever_server_fails) {
  const std::string request = encode_messages("PBDES", "text");
  const std::string reply = encode_messages("12TDDC", "value");
  const std::string output = reply + encode_end(make_report(5));
  for (std::size_t size = 0; size < output.size() - get_ready_message().size(); ++size) {
    AttachedRelay relay(Port::kRead);
    relay.send_from_client(request);
    std::string received = relay.send_from_server(output.substr(0, size));
    ASSERT_TRUE(relay.can_move()) << size;
    EXPECT_EQ(relay.move_session(), request);
    for (const char byte : output) received += relay.send_from_server({&byte, 1});
    EXPECT_EQ(received, reply + get_ready_message());
  }
}

}  // namespace
}  // namespace fenceline::proxy
