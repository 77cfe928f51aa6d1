#pragma once

#include <string>
#include <string_view>

#include "common/result.h"
#include "common/scram.h"

namespace fenceline::pgwire {

/// The server side of one SCRAM-SHA-256 authentication.
class ScramExchange {
 public:
  /// `channel_binding` is the tls-server-end-point data of the connection, or empty without TLS.
  ScramExchange(ScramVerifier verifier, std::string server_nonce, std::string channel_binding);

  /// The body of AuthenticationSASL.
  std::string get_mechanism_list() const;

  /// Returns the server-first-message. Errors: kProtocolViolation.
  [[nodiscard]] Result<std::string> answer_first_message(std::string_view mechanism,
                                                         std::string_view message);

  /// Returns the server-final-message. Errors: kProtocolViolation; kInvalidPassword.
  [[nodiscard]] Result<std::string> answer_final_message(std::string_view message);

  /// What the proof has revealed. Empty until `answer_final_message` succeeds.
  const std::string& get_client_key() const { return client_key_; }

 private:
  ScramVerifier verifier_;
  std::string nonce_;
  std::string channel_binding_;
  /// What the client must repeat in its final message.
  std::string expected_binding_;
  /// The first two messages, which both signatures cover.
  std::string transcript_;
  std::string client_key_;
};

}  // namespace fenceline::pgwire
