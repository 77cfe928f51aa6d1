#include "server/client_handshake.h"

#include <absl/strings/escaping.h>

#include "common/cryptography.h"
#include "pgwire/backend_messages.h"
#include "pgwire/scram_exchange.h"

namespace fenceline {
namespace {

using namespace pgwire;

Task<Result<std::string_view>> exchange_sasl_message(ClientSocket& socket, AuthenticationStep step,
                                                     std::string data) {
  append_authentication(socket.get_output(), step, data);
  CO_ASSIGN_OR_RETURN(const Frame frame, co_await read_handshake_frame(socket, true));
  if (frame.type == 'p') co_return frame.body;
  co_return make_error(ErrorCode::kProtocolViolation, "expected SASL response, got message type {}",
                       int{frame.type});
}

/// Has the same salt at each attempt and on each server, like a real one.
ScramVerifier make_mock_verifier(const std::string& user, const std::string& cluster_secret) {
  return {.salt = compute_hmac_sha256(cluster_secret, "mock salt " + user).substr(0, 16),
          .stored_key = generate_random_bytes(32)};
}

}  // namespace

Task<Result<Frame>> read_handshake_frame(ClientSocket& socket, bool has_type,
                                         std::size_t max_size) {
  CO_RETURN_IF_ERROR(co_await socket.flush());
  while (true) {
    CO_ASSIGN_OR_RETURN(const auto frame, find_frame(socket.get_input(), has_type, max_size));
    if (frame) {
      socket.consume_input(frame->size);
      co_return *frame;
    }
    CO_RETURN_IF_ERROR(co_await socket.receive());
  }
}

Task<Result<InitialMessage>> read_startup_message(ClientSocket& socket, const TlsIdentity* tls,
                                                  HandshakePool& pool) {
  while (true) {
    CO_ASSIGN_OR_RETURN(const Frame frame, co_await read_handshake_frame(socket, false));
    CO_ASSIGN_OR_RETURN(InitialMessage message, decode_initial_message(frame.body));
    if (!std::holds_alternative<TlsRequest>(message) &&
        !std::holds_alternative<GssEncryptionRequest>(message))
      co_return message;
    const bool starts_tls =
        std::holds_alternative<TlsRequest>(message) && tls != nullptr && !socket.has_tls();
    socket.get_output() += starts_tls ? 'S' : 'N';
    if (!starts_tls) continue;
    // Bytes that were sent before the handshake must not pass for encrypted ones.
    if (!socket.get_input().empty()) {
      co_return make_error(ErrorCode::kConnectionFailure,
                           "received unencrypted data after SSL request");
    }
    CO_RETURN_IF_ERROR(co_await socket.flush());
    CO_RETURN_IF_ERROR(co_await socket.start_tls(*tls, pool));
  }
}

Task<Result<std::string>> authenticate_client(ClientSocket& socket, const std::string& user,
                                              const std::string& verifier,
                                              const std::string& cluster_secret) {
  ScramExchange exchange(
      parse_scram_verifier(verifier).value_or(make_mock_verifier(user, cluster_secret)),
      absl::Base64Escape(generate_random_bytes(18)), socket.get_channel_binding());
  CO_ASSIGN_OR_RETURN(std::string_view body,
                      co_await exchange_sasl_message(socket, AuthenticationStep::kSasl,
                                                     exchange.get_mechanism_list()));
  CO_ASSIGN_OR_RETURN(const SaslInitialResponse first, decode_sasl_initial_response(body));
  CO_ASSIGN_OR_RETURN(const std::string challenge,
                      exchange.answer_first_message(first.mechanism, first.data));
  CO_ASSIGN_OR_RETURN(
      body, co_await exchange_sasl_message(socket, AuthenticationStep::kContinue, challenge));
  const Result<std::string> signature = exchange.answer_final_message(body);
  if (!signature) {
    co_return make_error(signature.error().code, "{} for user \"{}\"", signature.error().message,
                         user);
  }
  append_authentication(socket.get_output(), AuthenticationStep::kFinal, *signature);
  append_authentication(socket.get_output(), AuthenticationStep::kOk, "");
  co_return exchange.get_client_key();
}

}  // namespace fenceline
