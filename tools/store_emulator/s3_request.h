#pragma once

#include <expected>
#include <map>
#include <optional>

#include "store_emulator/http_server.h"

namespace fenceline::emulator {

/// The request classes that statistics and fault rules distinguish. DeleteObjects is kDelete.
enum class Method : std::uint8_t { kGet, kHead, kList, kPut, kDelete };

inline constexpr std::array<std::string_view, 5> kMethodNames = {"GET", "HEAD", "LIST", "PUT",
                                                                 "DELETE"};

inline std::string_view get_method_name(Method method) {
  return kMethodNames.at(std::to_underlying(method));
}

struct S3Error {
  http::status status;
  std::string_view code;
  std::string message;
};

template <typename T>
using S3Result = std::expected<T, S3Error>;

inline std::unexpected<S3Error> make_s3_error(http::status status, std::string_view code,
                                              std::string message) {
  return std::unexpected(S3Error{status, code, std::move(message)});
}

/// The percent-decoded target of a request.
struct RequestTarget {
  std::string path;
  std::map<std::string, std::string, std::less<>> parameters;

  /// Returns an empty string if `name` is absent.
  std::string_view get_parameter(std::string_view name) const;
};

std::optional<RequestTarget> parse_target(std::string_view text);

struct S3Request {
  Method method = Method::kGet;
  std::string bucket;
  /// Empty for an operation on the bucket.
  std::string key;
  /// The keys that fault rules match: `key`, the prefix of a listing, or those of DeleteObjects.
  std::vector<std::string> subject_keys;
  /// Whether DeleteObjects omits the deleted keys from its response.
  bool is_quiet = false;
};

/// Interprets a path-style request.
S3Result<S3Request> parse_s3_request(const HttpRequest& request, const RequestTarget& target);

}  // namespace fenceline::emulator
