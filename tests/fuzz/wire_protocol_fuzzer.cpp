// Input: the bytes that a client sends.

#include "fuzzer.h"
#include "pgwire/frontend_messages.h"
#include "pgwire/scram_exchange.h"

namespace fenceline {
namespace {

using namespace pgwire;

void decode_body(std::string_view body) {
  std::ignore = decode_initial_message(body);
  std::ignore = decode_sasl_initial_response(body);
  std::ignore = decode_text_message(body);
  std::ignore = decode_parse(body);
  std::ignore = decode_target(body);
  std::ignore = decode_execute(body);
  if (const Result<BindMessage> bind = decode_bind(body)) {
    FENCELINE_ASSERT(bind->parameter_formats.covers(bind->parameters.size()));
  }
}

/// A `|` separates the two messages of the client, which does not know the password.
void check_authentication(std::string_view input) {
  static const ScramVerifier verifier = derive_scram_verifier("password", "salt", 1);
  const std::string_view first_message = input.substr(0, input.find('|'));
  for (const char* mechanism : {"SCRAM-SHA-256", "SCRAM-SHA-256-PLUS"}) {
    ScramExchange exchange(verifier, "nonce", "binding");
    if (!exchange.answer_first_message(mechanism, first_message) || first_message == input)
      continue;
    FENCELINE_ASSERT(!exchange.answer_final_message(input.substr(first_message.size() + 1)));
  }
}

}  // namespace

void check_input(std::string_view input) {
  check_authentication(input);
  std::ignore = parse_scram_verifier(input);
  decode_body(input);
  for (bool has_type = false;; has_type = true) {
    const auto frame = find_frame(input, has_type, kMaxStartupMessageSize);
    if (!frame || !*frame) return;
    FENCELINE_ASSERT((*frame)->size > 0 && (*frame)->size <= input.size());
    decode_body((*frame)->body);
    input.remove_prefix((*frame)->size);
  }
}

}  // namespace fenceline
