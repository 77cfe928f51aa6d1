#include "schema/inet_address.h"

#include "support/property.h"
#include "support/result_matchers.h"

namespace fenceline {
namespace {

TEST(InetAddress, round_trips_both_formats) {
  check_property([] {
    InetAddress address{std::string(
        draw_boolean() ? InetAddress::kVersion4Size : InetAddress::kVersion6Size, '\0')};
    for (char& byte : address.bytes)
      byte = static_cast<char>(draw_integer(3) == 0 ? draw_integer(256) : 0);
    address.prefix_length = draw_integer(8 * address.bytes.size() + 1);
    const std::string binary = address.encode_binary();
    RC_ASSERT(expect_ok(parse_inet_text(address.format_text())).encode_binary() == binary);
    RC_ASSERT(expect_ok(parse_inet_binary(binary)).format_text() == address.format_text());
    RC_ASSERT(!parse_inet_binary(binary.substr(0, draw_integer(binary.size()))).has_value());
  });
}

TEST(InetAddress, rejects_malformed_text) {
  for (const char* text :
       {"", "/8", "1.2.3", "1.2.3.4/", "1.2.3.4/-1", "1.2.3.4/8/8", "::/129", "1::2::3"})
    EXPECT_EQ(get_error_code(parse_inet_text(text)), ErrorCode::kInvalidTextRepresentation) << text;
}

}  // namespace
}  // namespace fenceline
