#include "schema/inet_address.h"

#include <arpa/inet.h>

#include <array>
#include <charconv>

#include "schema/number_text.h"

namespace fenceline {
namespace {

/// The binary format begins with the family, the prefix length, whether it is a `cidr`, and the
/// size.
constexpr std::size_t kHeaderSize = 4;

char get_family_code(const InetAddress& address) { return address.is_version_4() ? 2 : 3; }

}  // namespace

std::string InetAddress::format_host() const {
  std::array<char, INET6_ADDRSTRLEN> text{};
  return inet_ntop(is_version_4() ? AF_INET : AF_INET6, bytes.data(), text.data(), text.size());
}

std::string InetAddress::format_text() const {
  return prefix_length == 8 * bytes.size() ? format_host()
                                           : fmt::format("{}/{}", format_host(), prefix_length);
}

std::string InetAddress::format_prefix_bits() const {
  std::string bits;
  for (const char byte : bytes) bits += fmt::format("{:08b}", static_cast<unsigned char>(byte));
  return bits.substr(0, prefix_length);
}

std::string InetAddress::encode_binary() const {
  return std::string{get_family_code(*this), static_cast<char>(prefix_length), 0,
                     static_cast<char>(bytes.size())} +
         bytes;
}

Result<InetAddress> parse_inet_text(std::string_view text) {
  const std::string host(text.substr(0, text.find('/')));
  const std::size_t size =
      host.contains(':') ? InetAddress::kVersion6Size : InetAddress::kVersion4Size;
  InetAddress address{std::string(size, '\0'), 8 * size};
  bool is_valid = !host.contains('\0') && inet_pton(address.is_version_4() ? AF_INET : AF_INET6,
                                                    host.c_str(), address.bytes.data()) == 1;
  if (host.size() < text.size()) {
    const auto [end, error] =
        std::from_chars(text.begin() + host.size() + 1, text.end(), address.prefix_length);
    is_valid &= error == std::errc() && end == text.end() && address.prefix_length <= 8 * size;
  }
  if (!is_valid) return make_input_syntax_error(TypeId::kInet, text);
  return address;
}

Result<InetAddress> parse_inet_binary(std::string_view bytes) {
  if (bytes.size() == kHeaderSize + InetAddress::kVersion4Size ||
      bytes.size() == kHeaderSize + InetAddress::kVersion6Size) {
    InetAddress address{std::string(bytes.substr(kHeaderSize)),
                        static_cast<unsigned char>(bytes[1])};
    if (bytes[0] == get_family_code(address) && bytes[3] == std::ssize(address.bytes) &&
        address.prefix_length <= 8 * address.bytes.size())
      return address;
  }
  return make_error(ErrorCode::kInvalidBinaryRepresentation,
                    "incorrect binary data format for type inet: size={}", bytes.size());
}

}  // namespace fenceline
