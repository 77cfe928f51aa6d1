#include "pgwire/scram_exchange.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <functional>
#include <vector>

#include "common/cryptography.h"

namespace fenceline::pgwire {
namespace {

constexpr std::string_view kMechanism = "SCRAM-SHA-256";
constexpr std::string_view kMechanismWithBinding = "SCRAM-SHA-256-PLUS";

std::unexpected<Error> make_malformed_error(std::string_view cause) {
  return make_error(ErrorCode::kProtocolViolation, "malformed SCRAM message: {}", cause);
}

}  // namespace

ScramExchange::ScramExchange(ScramVerifier verifier, std::string server_nonce,
                             std::string channel_binding)
    : verifier_(std::move(verifier)),
      nonce_(std::move(server_nonce)),
      channel_binding_(std::move(channel_binding)) {}

std::string ScramExchange::get_mechanism_list() const {
  std::string list;
  if (!channel_binding_.empty()) list.append(kMechanismWithBinding).push_back('\0');
  return list.append(kMechanism).append(2, '\0');
}

Result<std::string> ScramExchange::answer_first_message(std::string_view mechanism,
                                                        std::string_view message) {
  const bool uses_binding = mechanism == kMechanismWithBinding && !channel_binding_.empty();
  if (!uses_binding && mechanism != kMechanism) return make_malformed_error("unknown mechanism");
  const std::vector<std::string_view> fields = absl::StrSplit(message, ',');
  if (fields.size() < 4 || !fields[1].empty() || !fields[2].starts_with("n=") ||
      !fields[3].starts_with("r=")) {
    return make_malformed_error("expected a user name and a nonce");
  }
  // "y" says that the client saw no offer of channel binding. If there was one, it was removed.
  const bool is_flag_valid =
      uses_binding ? fields[0] == "p=tls-server-end-point"
                   : fields[0] == "n" || (fields[0] == "y" && channel_binding_.empty());
  if (!is_flag_valid) return make_malformed_error("channel binding negotiation failed");

  const std::string header = fmt::format("{},,", fields[0]);
  expected_binding_ = absl::Base64Escape(uses_binding ? header + channel_binding_ : header);
  nonce_.insert(0, fields[3].substr(2));
  std::string answer = fmt::format("r={},s={},i={}", nonce_, absl::Base64Escape(verifier_.salt),
                                   verifier_.iteration_count);
  transcript_ = fmt::format("{},{}", message.substr(header.size()), answer);
  return answer;
}

Result<std::string> ScramExchange::answer_final_message(std::string_view message) {
  constexpr std::string_view kProofPrefix = ",p=";
  const std::size_t proof_start = message.rfind(kProofPrefix);
  std::string proof;
  if (proof_start == message.npos ||
      !absl::Base64Unescape(message.substr(proof_start + kProofPrefix.size()), &proof)) {
    return make_malformed_error("expected a proof");
  }
  if (!message.starts_with(fmt::format("c={},r={},", expected_binding_, nonce_))) {
    return make_malformed_error("the channel binding or the nonce does not match");
  }
  const std::string transcript = fmt::format("{},{}", transcript_, message.substr(0, proof_start));
  std::string client_key = compute_hmac_sha256(verifier_.stored_key, transcript);
  if (proof.size() != client_key.size()) return make_malformed_error("wrong proof size");
  std::ranges::transform(client_key, proof, client_key.begin(), std::bit_xor<char>());
  if (!are_secrets_equal(compute_sha256(client_key), verifier_.stored_key)) {
    return make_error(ErrorCode::kInvalidPassword, "password authentication failed");
  }
  client_key_ = std::move(client_key);
  return "v=" + absl::Base64Escape(compute_hmac_sha256(verifier_.server_key, transcript));
}

}  // namespace fenceline::pgwire
