#include "store_emulator/admin_api.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/strip.h>

#include "common/cryptography.h"
#include "common/http_host.h"
#include "store_emulator/s3_operations.h"

namespace fenceline::emulator {
namespace {

using nlohmann::json;

Result<json> set_profile(EmulatorState& state, std::string_view name) {
  const Profile* profile = find_profile(name);
  if (profile == nullptr) {
    return make_error(ErrorCode::kInvalidParameterValue,
                      "unknown profile \"{}\", expected fast, s3, s3-cold or slow-map", name);
  }
  state.performance.set_profile(*profile);
  return json::object();
}

Result<json> set_listing_delay(EmulatorState& state, std::string_view text) {
  std::uint32_t delay_ms = 0;
  if (!absl::SimpleAtoi(text, &delay_ms) ||
      std::chrono::milliseconds(delay_ms) > SegmentStore::kMaximumListingDelay) {
    return make_error(ErrorCode::kInvalidParameterValue,
                      "listing delay \"{}\" is not between 0 and {} milliseconds", text,
                      SegmentStore::kMaximumListingDelay / std::chrono::milliseconds(1));
  }
  state.listing_delay = std::chrono::milliseconds(delay_ms);
  return json::object();
}

Result<json> set_request_limit(EmulatorState& state, std::string_view text) {
  int requests_per_second = 0;
  if (!absl::SimpleAtoi(text, &requests_per_second) || requests_per_second < 0) {
    return make_error(ErrorCode::kInvalidParameterValue,
                      "request limit \"{}\" is not a non-negative integer", text);
  }
  state.performance.set_request_limit(requests_per_second);
  return json::object();
}

/// Calls `visit` for each current key of the bucket and prefix that `target` names.
void visit_keys(const SegmentStore& store, const RequestTarget& target,
                absl::FunctionRef<void(std::string_view, std::uint64_t)> visit) {
  const std::string_view bucket =
      target.parameters.contains("bucket") ? target.get_parameter("bucket") : kDefaultBucket;
  const std::string prefix = fmt::format("{}/{}", bucket, target.get_parameter("prefix"));
  store.visit_objects(prefix, {}, [&](std::string_view key, const ObjectMetadata& metadata) {
    if (!key.starts_with(prefix)) return false;
    visit(key.substr(bucket.size() + 1), metadata.size);
    return true;
  });
}

json list_keys(const SegmentStore& store, const RequestTarget& target) {
  json sizes = json::object();
  visit_keys(store, target, [&](std::string_view key, std::uint64_t size) { sizes[key] = size; });
  return sizes;
}

json measure_usage(const SegmentStore& store, const RequestTarget& target) {
  std::uint64_t object_count = 0;
  std::uint64_t byte_count = 0;
  visit_keys(store, target, [&](std::string_view, std::uint64_t size) {
    ++object_count;
    byte_count += size;
  });
  return {{"objects", object_count}, {"bytes", byte_count}};
}

/// Returns the part of `path` that names the call. Errors: kInsufficientPrivilege.
Result<std::string_view> authorize_request(const AdminAccess& access, const HttpRequest& request,
                                           std::string_view path) {
  // A browser sends Origin with each cross-origin request that could change the state.
  if (!request[http::field::origin].empty() ||
      (access.loopback_host &&
       !is_local_http_host(request[http::field::host], *access.loopback_host))) {
    return make_error(ErrorCode::kInsufficientPrivilege,
                      "the request has an Origin header, or a Host header that is not loopback");
  }
  path.remove_prefix(kAdminPathPrefix.size());
  if (access.secret.empty()) return path;
  const std::string prefix = access.secret + '/';
  if (are_secrets_equal(path.substr(0, prefix.size()), prefix)) return path.substr(prefix.size());
  return make_error(ErrorCode::kInsufficientPrivilege,
                    "the path lacks the admin secret; use the admin_url of `fenceline cluster "
                    "status --json`");
}

Result<json> route_request(EmulatorState& state, const AdminAccess& access,
                           const HttpRequest& request, const RequestTarget& target) {
  ASSIGN_OR_RETURN(const std::string_view call, authorize_request(access, request, target.path));
  const std::string route = fmt::format("{} {}", std::string_view(request.method_string()), call);
  const std::string_view body = absl::StripAsciiWhitespace(request.body());
  if (route == "GET stats") return state.statistics.to_json();
  if (route == "GET profile") return state.performance.get_profile().name;
  if (route == "PUT profile") return set_profile(state, body);
  if (route == "PUT request-limit") return set_request_limit(state, body);
  if (route == "PUT listing-delay") return set_listing_delay(state, body);
  if (route == "GET keys") return list_keys(state.store, target);
  if (route == "GET usage") return measure_usage(state.store, target);
  if (route == "GET faults") return state.faults.describe_rules();
  if (route == "POST faults") {
    ASSIGN_OR_RETURN(const std::uint64_t id,
                     state.faults.add_rule(json::parse(body, nullptr, false)));
    return json{{"id", std::to_string(id)}};
  }
  std::optional<std::uint64_t> id;
  if (std::string_view suffix = route;
      route == "DELETE faults" ||
      (absl::ConsumePrefix(&suffix, "DELETE faults/") && absl::SimpleAtoi(suffix, &id.emplace()))) {
    state.faults.remove_rules(id, target.parameters.contains("discard"));
    return json::object();
  }
  return make_error(ErrorCode::kNotFound, "unknown admin call \"{}\"", route);
}

HttpResponse make_json_response(http::status status, const json& body) {
  return make_response(status, body.dump(-1, ' ', false, json::error_handler_t::replace),
                       "application/json");
}

}  // namespace

HttpResponse handle_admin_request(EmulatorState& state, const AdminAccess& access,
                                  const HttpRequest& request, const RequestTarget& target) {
  const Result<json> result = route_request(state, access, request, target);
  if (result) return make_json_response(http::status::ok, *result);
  http::status status = http::status::bad_request;
  if (result.error().code == ErrorCode::kNotFound) status = http::status::not_found;
  if (result.error().code == ErrorCode::kInsufficientPrivilege) status = http::status::forbidden;
  return make_json_response(status, {{"error", result.error().message}});
}

}  // namespace fenceline::emulator
