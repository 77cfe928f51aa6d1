#include "object_store/store_url.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

#include <algorithm>
#include <boost/url/decode_view.hpp>
#include <boost/url/pct_string_view.hpp>
#include <vector>

namespace fenceline {
namespace {

/// S3 limits a key to 1,024 bytes, including the part that follows the prefix.
constexpr std::size_t kMaxPrefixSize = 900;

bool is_bucket_name(std::string_view name) {
  const auto is_allowed = [](char character) {
    return absl::ascii_isalnum(character) || std::string_view(".-_").contains(character);
  };
  return !name.empty() && absl::ascii_isalnum(name.front()) &&
         std::ranges::all_of(name, is_allowed);
}

/// Returns an empty string if `segment`, a part of the prefix between slashes, is valid.
std::string_view find_segment_defect(std::string_view segment) {
  if (segment.find_first_of("#?") != std::string_view::npos) return R"("#" or "?")";
  if (segment.contains('\\')) return "a backslash";
  if (segment.starts_with(' ') || segment.ends_with(' '))
    return "a segment that starts or ends with a space";
  return {};
}

/// Returns the key prefix of `path`, or else a defect of `path`.
std::expected<std::string, std::string_view> decode_prefix(std::string_view path) {
  for (const std::string_view segment : absl::StrSplit(path, '/')) {
    if (const std::string_view defect = find_segment_defect(segment); !defect.empty())
      return std::unexpected(defect);
  }
  const auto encoded = boost::urls::make_pct_string_view(path);
  if (!encoded) return std::unexpected(R"("%" without two hexadecimal digits)");
  const std::string decoded((**encoded).begin(), (**encoded).end());
  if (std::ranges::any_of(decoded, absl::ascii_iscntrl))
    return std::unexpected("a control character");
  std::string prefix;
  if (decoded.empty()) return prefix;
  std::vector<std::size_t> segment_offsets;
  for (const std::string_view segment : absl::StrSplit(absl::StripSuffix(decoded, "/"), '/')) {
    if (segment == "..") {
      if (segment_offsets.empty())
        return std::unexpected(R"(a ".." segment that leaves the bucket)");
      prefix.resize(segment_offsets.back());
      segment_offsets.pop_back();
    } else if (segment != ".") {
      segment_offsets.push_back(prefix.size());
      prefix.append(segment).push_back('/');
    }
  }
  return prefix;
}

}  // namespace

Result<StoreLocation> parse_store_url(std::string_view url) {
  std::string_view remainder = url;
  const bool has_scheme = absl::ConsumePrefix(&remainder, "s3://");
  const std::pair<std::string_view, std::string_view> parts =
      absl::StrSplit(remainder, absl::MaxSplits('/', 1));
  const auto& [bucket, path] = parts;
  if (!has_scheme || !is_bucket_name(bucket)) {
    return make_error(ErrorCode::kInvalidParameterValue, "store {:?} is not s3://BUCKET/PREFIX",
                      url);
  }
  auto prefix = decode_prefix(path);
  if (!prefix) {
    return make_error(ErrorCode::kInvalidParameterValue,
                      "the prefix of store {:?} must not contain {}", url, prefix.error());
  }
  StoreLocation location{std::string(bucket), *std::move(prefix)};
  if (location.prefix.size() > kMaxPrefixSize) {
    return make_error(ErrorCode::kInvalidParameterValue,
                      "the prefix of the store has size={} bytes, which exceeds {}",
                      location.prefix.size(), kMaxPrefixSize);
  }
  return location;
}

}  // namespace fenceline
