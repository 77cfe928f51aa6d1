#include "server/login_token.h"

#include <gtest/gtest.h>

#include "common/cryptography.h"
#include "common/scram.h"

namespace fenceline {
namespace {

TEST(LoginToken, is_valid_only_for_its_user_password_cluster_and_lifetime) {
  const std::string client_key(32, 'k');
  const ScramVerifier stored{
      .salt = "salt", .stored_key = compute_sha256(client_key), .server_key = std::string(32, 's')};
  const std::string verifier = format_scram_verifier(stored);
  const absl::Time now = absl::FromUnixSeconds(1'800'000'000);
  const std::string token = seal_login_token("secret", "alice", client_key, now);
  EXPECT_EQ(open_login_token(token, "secret", "alice", verifier, now).value(), client_key);

  EXPECT_FALSE(open_login_token(token, "secret", "bob", verifier, now));
  EXPECT_FALSE(open_login_token(token, "other", "alice", verifier, now));
  EXPECT_FALSE(open_login_token(token, "secret", "alice", make_scram_verifier("changed"), now));
  EXPECT_FALSE(open_login_token(token, "secret", "alice", "", now));
  EXPECT_FALSE(open_login_token(token, "secret", "alice", verifier, now + kLoginTokenLifetime));
  for (std::size_t size = 0; size < token.size() - 2; ++size)
    EXPECT_FALSE(open_login_token(token.substr(0, size), "secret", "alice", verifier, now));
  // The bucket has the secret and the verifier.
  EXPECT_FALSE(open_login_token(seal_login_token("secret", "alice", stored.stored_key, now),
                                "secret", "alice", verifier, now));
}

}  // namespace
}  // namespace fenceline
