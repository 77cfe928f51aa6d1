#pragma once

#include <cstddef>
#include <optional>
#include <string>
#include <string_view>

namespace fenceline {

/// What a server stores to check a SCRAM-SHA-256 password (RFC 5802, RFC 7677).
struct ScramVerifier {
  int iteration_count = 4096;
  std::string salt;
  std::string stored_key;
  std::string server_key;
};

ScramVerifier derive_scram_verifier(std::string_view password, std::string salt,
                                    int iteration_count);

/// PostgreSQL's text form: `SCRAM-SHA-256$<iterations>:<salt>$<stored key>:<server key>`.
std::string format_scram_verifier(const ScramVerifier& verifier);
std::optional<ScramVerifier> parse_scram_verifier(std::string_view text);

/// Returns the text form of a verifier with a random salt. A `password` that already is such a
/// text, as psql's \password sends it, is returned unchanged.
std::string make_scram_verifier(std::string_view password);

}  // namespace fenceline
