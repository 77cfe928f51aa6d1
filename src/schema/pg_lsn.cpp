#include "schema/pg_lsn.h"

#include <charconv>

namespace fenceline {
namespace {

constexpr int kBase = 16;

std::optional<std::uint64_t> parse_half(std::string_view digits) {
  std::uint64_t number = 0;
  const auto [end, error] = std::from_chars(digits.begin(), digits.end(), number, kBase);
  if (error != std::errc() || end != digits.end() || digits.size() > 8) return std::nullopt;
  return number;
}

}  // namespace

std::string encode_pg_lsn(std::uint64_t position) { return fmt::format("{:016X}", position); }

std::uint64_t decode_pg_lsn(std::string_view value) {
  std::uint64_t position = 0;
  std::from_chars(value.begin(), value.end(), position, kBase);
  return position;
}

Result<std::string> parse_pg_lsn(std::string_view text) {
  if (const std::size_t slash = text.find('/'); slash != std::string_view::npos) {
    const auto high = parse_half(text.substr(0, slash));
    const auto low = parse_half(text.substr(slash + 1));
    if (high && low) return encode_pg_lsn(*high << 32 | *low);
  }
  return make_error(ErrorCode::kInvalidTextRepresentation,
                    "invalid input syntax for type pg_lsn: \"{}\"", text);
}

void append_pg_lsn_text(std::string& output, std::string_view value) {
  const std::uint64_t position = decode_pg_lsn(value);
  output += fmt::format("{:X}/{:X}", position >> 32, static_cast<std::uint32_t>(position));
}

}  // namespace fenceline
