#include "pgwire/frontend_messages.h"

#include <absl/strings/escaping.h>

#include "pgwire/scram_exchange.h"
#include "support/result_matchers.h"

namespace fenceline::pgwire {
namespace {

using namespace std::string_view_literals;

TEST(Frame, waits_for_whole_message) {
  const std::string_view message = "Q\0\0\0\x06x\0"sv;
  for (std::size_t size = 0; size < message.size(); ++size) {
    EXPECT_FALSE(expect_ok(find_frame(message.substr(0, size), true, kMaxMessageSize)));
  }
  EXPECT_EQ(expect_ok(find_frame(message, true, kMaxMessageSize))->body, "x\0"sv);
}

TEST(Frame, refuses_bad_length_from_header_alone) {
  EXPECT_EQ(get_error_code(find_frame("Q\x7f\0\0\0"sv, true, kMaxMessageSize)),
            ErrorCode::kProgramLimitExceeded);
  EXPECT_EQ(get_error_code(find_frame("Q\0\0\0\x03"sv, true, kMaxMessageSize)),
            ErrorCode::kProtocolViolation);
}

TEST(Bind, decodes_only_complete_message) {
  const std::string_view body = "p\0s\0\0\x01\0\x01\0\x02\0\0\0\x01z\xff\xff\xff\xff\0\0"sv;
  const BindMessage message = expect_ok(decode_bind(body));
  EXPECT_EQ(message.statement_name, "s");
  EXPECT_EQ(message.parameters[0], "z");
  EXPECT_EQ(message.parameters[1], std::nullopt);
  EXPECT_TRUE(message.parameter_formats.is_binary(1));
  EXPECT_FALSE(message.result_formats.is_binary(0));
  for (std::size_t size = 0; size < body.size(); ++size) {
    EXPECT_EQ(get_error_code(decode_bind(body.substr(0, size))), ErrorCode::kProtocolViolation);
  }
}

/// The example of RFC 7677, section 3.
constexpr std::string_view kClientFirst = "n,,n=user,r=rOprNGfwEbeRWgbNEkqO";
constexpr std::string_view kClientFinal =
    "c=biws,r=rOprNGfwEbeRWgbNEkqO%hvYDpWUa2RaTCAfuxFIlj)hNlF$k0,"
    "p=dHzbZapWIk4jUhN+Ute9ytag9zjfMHgsqmmiz7AndVQ=";

ScramExchange create_exchange(std::string_view password, std::string channel_binding = "") {
  std::string salt;
  absl::Base64Unescape("W22ZaJ0SNY7soEsUEjb6gQ==", &salt);
  return {derive_scram_verifier(password, salt, 4096), "%hvYDpWUa2RaTCAfuxFIlj)hNlF$k0",
          std::move(channel_binding)};
}

TEST(Scram, follows_rfc_example) {
  ScramExchange exchange = create_exchange("pencil");
  expect_ok(exchange.answer_first_message("SCRAM-SHA-256", kClientFirst));
  EXPECT_EQ(expect_ok(exchange.answer_final_message(kClientFinal)),
            "v=6rriTRBi23WpRR/wtup+mMhUZUn/dB5nLTJRsjl95G4=");
}

TEST(Scram, rejects_wrong_password) {
  ScramExchange exchange = create_exchange("pen");
  expect_ok(exchange.answer_first_message("SCRAM-SHA-256", kClientFirst));
  EXPECT_EQ(get_error_code(exchange.answer_final_message(kClientFinal)),
            ErrorCode::kInvalidPassword);
}

TEST(Scram, detects_removed_offer_of_channel_binding) {
  EXPECT_EQ(
      get_error_code(
          create_exchange("pencil", "hash").answer_first_message("SCRAM-SHA-256", "y,,n=,r=x")),
      ErrorCode::kProtocolViolation);
}

}  // namespace
}  // namespace fenceline::pgwire
