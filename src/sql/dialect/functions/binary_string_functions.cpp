// Functions on bytea and uuid, and digests.

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/match.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <absl/time/clock.h>

#include <atomic>

#include "sql/dialect/functions/function_registry.h"
#include "sql/dialect/statement_error.h"

namespace fenceline::dialect {
namespace {

bool is_hex_format(std::string_view format) {
  if (absl::EqualsIgnoreCase(format, "hex")) return true;
  if (absl::EqualsIgnoreCase(format, "base64")) return false;
  if (absl::EqualsIgnoreCase(format, "escape")) throw_unsupported("the encoding \"escape\"");
  throw_error(ErrorCode::kInvalidParameterValue, "unrecognized encoding: \"{}\"", format);
}

std::string encode_bytes(const Bytea& value, std::string_view format) {
  if (is_hex_format(format)) return absl::BytesToHexString(value.bytes);
  // A line ends after each 57 bytes.
  constexpr std::size_t kBytesPerLine = 57;
  std::string text;
  for (const std::string_view line : absl::StrSplit(value.bytes, absl::ByLength(kBytesPerLine))) {
    text += absl::Base64Escape(line) + (line.size() == kBytesPerLine ? "\n" : "");
  }
  return text;
}

Bytea decode_bytes(std::string text, std::string_view format) {
  std::erase_if(text, absl::ascii_isspace);
  Bytea value;
  const bool is_valid = is_hex_format(format)
                            ? absl::HexStringToBytes(text, &value.bytes)
                            : text.size() % 4 == 0 && absl::Base64Unescape(text, &value.bytes);
  if (!is_valid) throw_error(ErrorCode::kInvalidParameterValue, "invalid {} data", format);
  return value;
}

void check_encoding(std::string_view name) {
  if (absl::EqualsIgnoreCase(name, "utf8") || absl::EqualsIgnoreCase(name, "utf-8")) return;
  throw_unsupported(fmt::format("the encoding \"{}\"", name));
}

/// Returns the text of the first 64 bits of a version 7 UUID: the time in milliseconds, the version
/// and 12 bits of a fraction. The time ascends strictly within the process.
std::string generate_uuidv7_prefix() {
  constexpr std::int64_t kTicksPerMillisecond = 4096;
  static std::atomic<std::int64_t> last_ticks = 0;
  const std::int64_t microseconds = absl::ToUnixMicros(absl::Now());
  const auto clock_ticks =
      static_cast<std::int64_t>(Int128{microseconds} * kTicksPerMillisecond / 1000);
  std::int64_t previous_ticks = last_ticks;
  std::int64_t ticks = 0;
  do {
    ticks = std::max(clock_ticks, previous_ticks + 1);
  } while (!last_ticks.compare_exchange_weak(previous_ticks, ticks));
  const std::int64_t milliseconds = ticks / kTicksPerMillisecond;
  return fmt::format("{:08x}-{:04x}-7{:03x}-", milliseconds >> 16, milliseconds & 0xFFFF,
                     ticks % kTicksPerMillisecond);
}

}  // namespace

void add_binary_string_functions(FunctionRegistry& registry) {
  registry.add(
      "||", [](const Bytea& left, const Bytea& right) { return Bytea{left.bytes + right.bytes}; });
  registry.add_sql("length(bytea) int4", "CAST(octet_length({0}) AS INTEGER)");
  registry.add_sql("octet_length(bytea) int4", "CAST(octet_length({0}) AS INTEGER)");
  registry.add("encode", encode_bytes);
  registry.add("decode", [](std::string_view text, std::string_view format) {
    return decode_bytes(std::string(text), format);
  });
  registry.add("convert_to", [](std::string_view text, std::string_view encoding) {
    check_encoding(encoding);
    return Bytea{std::string(text)};
  });
  registry.add("convert_from", [](const Bytea& value, std::string_view encoding) {
    check_encoding(encoding);
    get_or_throw(validate_text(value.bytes));
    return value.bytes;
  });
  registry.add_sql("md5(text) text", "md5({0})");
  registry.add_sql("md5(bytea) text", "md5({0})");
  registry.add_sql("sha256(bytea) bytea", "unhex(sha256({0}))");
  registry.add_sql("gen_random_uuid() uuid", "uuidv4()");
  registry.add_sql("uuidv4() uuid", "uuidv4()");
  registry.add_sql("uuidv7() uuid",
                   "CAST(pg_uuidv7_prefix() || right(CAST(uuidv4() AS VARCHAR), 17) AS UUID)");
  registry.add_internal("pg_uuidv7_prefix", generate_uuidv7_prefix).stability =
      Stability::kVolatile;
}

}  // namespace fenceline::dialect
