#include "object_store/store_url.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

#include <algorithm>
#include <span>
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
  if (segment.empty()) return "consecutive slashes";
  if (segment == "..") return R"(a ".." segment that leaves the bucket)";
  if (segment.find_first_of("#?") != std::string_view::npos) return R"("#" or "?")";
  if (segment.contains('%')) return R"("%"; write each character without percent-encoding)";
  if (segment.contains('\\')) return "a backslash";
  if (std::ranges::any_of(segment, absl::ascii_iscntrl)) return "a control character";
  if (segment.starts_with(' ') || segment.ends_with(' '))
    return "a segment that starts or ends with a space";
  return {};
}

}  // namespace

Result<StoreLocation> parse_store_url(std::string_view url) {
  std::string_view path = url;
  const bool has_scheme = absl::ConsumePrefix(&path, "s3://");
  const std::vector<std::string_view> segments = absl::StrSplit(absl::StripSuffix(path, "/"), '/');
  if (!has_scheme || !is_bucket_name(segments.front())) {
    return make_error(ErrorCode::kInvalidParameterValue, "store {:?} is not s3://BUCKET/PREFIX",
                      url);
  }
  StoreLocation location{.bucket = std::string(segments.front())};
  std::vector<std::size_t> segment_offsets;
  for (const std::string_view segment : std::span(segments).subspan(1)) {
    if (segment == ".") continue;
    if (segment == ".." && !segment_offsets.empty()) {
      location.prefix.resize(segment_offsets.back());
      segment_offsets.pop_back();
      continue;
    }
    if (const std::string_view defect = find_segment_defect(segment); !defect.empty()) {
      return make_error(ErrorCode::kInvalidParameterValue,
                        "the prefix of store {:?} must not contain {}", url, defect);
    }
    segment_offsets.push_back(location.prefix.size());
    location.prefix.append(segment).push_back('/');
  }
  if (location.prefix.size() > kMaxPrefixSize) {
    return make_error(ErrorCode::kInvalidParameterValue,
                      "the prefix of the store has size={} bytes, which exceeds {}",
                      location.prefix.size(), kMaxPrefixSize);
  }
  return location;
}

}  // namespace fenceline
