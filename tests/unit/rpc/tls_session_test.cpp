#include "rpc/tls_session.h"

#include <gtest/gtest.h>

#include <utility>
#include <vector>

namespace fenceline {
namespace {

TEST(TlsSession, renews_its_key_after_the_limit_of_records) {
  const TlsContext context(std::string(32, 's'));
  TlsSession client(context, TlsSession::Role::kClient, /*max_records_per_key=*/3);
  TlsSession server(context, TlsSession::Role::kServer);
  std::string plaintext;
  const auto transfer_output = [&](TlsSession& sender, TlsSession& receiver) {
    const std::string output = std::exchange(sender.get_output(), {});
    EXPECT_TRUE(receiver.decrypt_bytes(output, plaintext));
    return output.size();
  };
  for (int round = 0; round < 2; ++round) {
    transfer_output(client, server);
    transfer_output(server, client);
  }
  ASSERT_TRUE(client.is_established() && server.is_established());
  // A KeyUpdate message makes the output longer.
  std::vector<std::size_t> sizes;
  for (const std::string_view message : {"a", "b", "c", "d", "e", "f", "g"}) {
    ASSERT_TRUE(client.encrypt_bytes(message));
    sizes.push_back(transfer_output(client, server));
  }
  EXPECT_EQ(plaintext, "abcdefg");
  for (std::size_t index = 1; index < sizes.size(); ++index)
    EXPECT_EQ(sizes[index] > sizes[0], index % 3 == 0) << "index=" << index;
}

}  // namespace
}  // namespace fenceline
