#include "store_emulator/s3_request.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>
#include <boost/property_tree/ptree.hpp>
#include <boost/property_tree/xml_parser.hpp>
#include <boost/url/parse.hpp>
#include <sstream>

namespace fenceline::emulator {
namespace {

constexpr std::size_t kMaximumKeySize = 1024;
constexpr std::size_t kMaximumDeleteCount = 1000;

S3Result<S3Request> parse_delete_objects(const HttpRequest& request, S3Request result) {
  const bool has_checksum = std::any_of(request.begin(), request.end(), [](const auto& field) {
    return absl::EqualsIgnoreCase(field.name_string(), "Content-MD5") ||
           absl::StartsWithIgnoreCase(field.name_string(), "x-amz-checksum-");
  });
  if (!has_checksum) {
    return make_s3_error(http::status::bad_request, "InvalidRequest",
                         "DeleteObjects requires Content-MD5 or an x-amz-checksum header");
  }
  try {
    std::istringstream input(request.body());
    boost::property_tree::ptree document;
    boost::property_tree::read_xml(input, document);
    result.is_quiet = document.get("Delete.Quiet", false);
    for (const auto& [name, element] : document.get_child("Delete")) {
      if (name == "Object") result.subject_keys.push_back(element.get<std::string>("Key"));
    }
  } catch (const boost::property_tree::ptree_error& error) {
    return make_s3_error(http::status::bad_request, "MalformedXML", error.what());
  }
  if (result.subject_keys.empty() || result.subject_keys.size() > kMaximumDeleteCount) {
    return make_s3_error(http::status::bad_request, "MalformedXML",
                         fmt::format("DeleteObjects has key_count={}, expected 1 to {}",
                                     result.subject_keys.size(), kMaximumDeleteCount));
  }
  result.method = Method::kDelete;
  return result;
}

std::optional<Method> classify_request(http::verb verb, bool has_key, const RequestTarget& target) {
  if (verb == http::verb::get && !has_key && target.get_parameter("list-type") == "2") {
    return Method::kList;
  }
  // Any other parameter selects a subresource, such as a multipart upload.
  if (target.parameters.size() > target.parameters.count("x-id")) return std::nullopt;
  if (verb == http::verb::head) return Method::kHead;
  if (verb == http::verb::put) return Method::kPut;
  if (verb == http::verb::get && has_key) return Method::kGet;
  if (verb == http::verb::delete_ && has_key) return Method::kDelete;
  return std::nullopt;
}

}  // namespace

std::string_view RequestTarget::get_parameter(std::string_view name) const {
  const auto parameter = parameters.find(name);
  return parameter == parameters.end() ? std::string_view() : parameter->second;
}

std::optional<RequestTarget> parse_target(std::string_view text) {
  const auto url = boost::urls::parse_origin_form(text);
  if (!url) return std::nullopt;
  RequestTarget target{.path = url->path()};
  for (const auto& parameter : url->params()) target.parameters[parameter.key] = parameter.value;
  return target;
}

S3Result<S3Request> parse_s3_request(const HttpRequest& request, const RequestTarget& target) {
  const std::pair<std::string_view, std::string_view> parts =
      absl::StrSplit(std::string_view(target.path).substr(1), absl::MaxSplits('/', 1));
  S3Request result{.bucket = std::string(parts.first), .key = std::string(parts.second)};
  if (result.key.size() > kMaximumKeySize) {
    return make_s3_error(http::status::bad_request, "KeyTooLongError",
                         fmt::format("key_size={} exceeds {}", result.key.size(), kMaximumKeySize));
  }
  if (request.method() == http::verb::post && result.key.empty() &&
      target.parameters.contains("delete")) {
    return parse_delete_objects(request, std::move(result));
  }
  const auto method = classify_request(request.method(), !result.key.empty(), target);
  if (!method || result.bucket.empty() || request.contains("x-amz-copy-source")) {
    return make_s3_error(http::status::not_implemented, "NotImplemented",
                         "the emulator does not implement this operation");
  }
  result.method = *method;
  result.subject_keys.emplace_back(*method == Method::kList ? target.get_parameter("prefix")
                                                            : result.key);
  return result;
}

}  // namespace fenceline::emulator
