#include "bench/cluster.h"

#include <curl/curl.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/read.hpp>
#include <boost/process/v2/popen.hpp>
#include <memory>
#include <nlohmann/json.hpp>

namespace fenceline::bench {
namespace {

using nlohmann::json;

std::size_t append_to_body(char* data, std::size_t, std::size_t size, void* body) {
  static_cast<std::string*>(body)->append(data, size);
  return size;
}

}  // namespace

Result<std::string> send_http_request(const HttpCall& call) {
  const std::unique_ptr<CURL, decltype(&curl_easy_cleanup)> request(curl_easy_init(),
                                                                    curl_easy_cleanup);
  std::string response_body;
  curl_easy_setopt(request.get(), CURLOPT_URL, call.url.c_str());
  curl_easy_setopt(request.get(), CURLOPT_NOPROXY, "*");
  curl_easy_setopt(request.get(), CURLOPT_NOSIGNAL, 1L);
  curl_easy_setopt(request.get(), CURLOPT_TIMEOUT_MS, static_cast<long>(call.timeout.count()));
  curl_easy_setopt(request.get(), CURLOPT_FAILONERROR, 1L);
  curl_easy_setopt(request.get(), CURLOPT_WRITEFUNCTION, append_to_body);
  curl_easy_setopt(request.get(), CURLOPT_WRITEDATA, &response_body);
  if (!call.ca_path.empty()) curl_easy_setopt(request.get(), CURLOPT_CAINFO, call.ca_path.c_str());
  if (!call.body.empty()) {
    curl_easy_setopt(request.get(), CURLOPT_CUSTOMREQUEST, "PUT");
    curl_easy_setopt(request.get(), CURLOPT_POSTFIELDS, call.body.c_str());
  }
  if (call.method != nullptr) curl_easy_setopt(request.get(), CURLOPT_CUSTOMREQUEST, call.method);
  if (const CURLcode code = curl_easy_perform(request.get()); code != CURLE_OK) {
    return make_error(ErrorCode::kUnavailable, "{}", curl_easy_strerror(code));
  }
  return response_body;
}

Result<json> call_admin_api(const ClusterAddresses& cluster, std::string_view path,
                            const std::string& request_body, const char* method) {
  const Result<std::string> response_body =
      send_http_request({.url = fmt::format("{}/{}", cluster.admin_url, path),
                         .body = request_body,
                         .method = method});
  if (!response_body) {
    return make_error(ErrorCode::kUnavailable, "cannot call the admin API's {}: {}", path,
                      response_body.error().message);
  }
  return json::parse(*response_body);
}

std::int64_t sum_counts(const json& counts) {
  if (counts.is_number()) return counts;
  std::int64_t sum = 0;
  for (const json& child : counts) sum += sum_counts(child);
  return sum;
}

Result<std::string> run_cluster_command(const std::filesystem::path& directory,
                                        const std::string& command, const std::string& argument) {
  const auto program =
      std::filesystem::read_symlink("/proc/self/exe").replace_filename("fenceline");
  boost::asio::io_context context;
  boost::process::popen process(context, program.string(),
                                {"cluster", command, "--dir", directory.string(), argument});
  std::string output;
  boost::system::error_code end_of_file;
  boost::asio::read(process, boost::asio::dynamic_buffer(output), end_of_file);
  if (process.wait() != 0) {
    return make_error(ErrorCode::kNotFound, "`fenceline cluster {}` failed for the cluster in {}",
                      command, directory.string());
  }
  return output;
}

Result<ClusterAddresses> discover_cluster(const std::filesystem::path& directory) {
  ASSIGN_OR_RETURN(const std::string output, run_cluster_command(directory, "status", "--json"));
  const json status = json::parse(output);
  ClusterAddresses cluster{.primary_dsn = status.at("primary_dsn"),
                           .admin_url = status.at("store").at("admin_url"),
                           .directory = directory};
  for (const json& node : status.at("nodes")) {
    if (node.at("role") == "down") continue;
    cluster.local_servers.push_back(
        {node.at("name"), node.at("zone"), node.at("dsn"), node.at("pid")});
    cluster.local_servers.back().is_primary = node.at("role") == "primary";
    if (node.at("role") != "replica") continue;
    cluster.replica_dsns.push_back(node.at("dsn"));
    cluster.local_servers.back().replica_number = cluster.replica_dsns.size();
    cluster.metrics_urls.push_back(node.at("http_url").get<std::string>() + "/metrics");
  }
  return cluster;
}

Status set_store_profile(const ClusterAddresses& cluster, const std::string& profile) {
  if (!cluster.admin_url.empty()) RETURN_IF_ERROR(call_admin_api(cluster, "profile", profile));
  return {};
}

Status set_store_request_limit(const ClusterAddresses& cluster, std::uint32_t limit) {
  if (!cluster.admin_url.empty())
    RETURN_IF_ERROR(call_admin_api(cluster, "request-limit", fmt::to_string(limit)));
  return {};
}

Result<StoreCounters> fetch_store_counters(const ClusterAddresses& cluster) {
  if (cluster.admin_url.empty()) return StoreCounters();
  ASSIGN_OR_RETURN(const json statistics, call_admin_api(cluster, "stats"));
  const json& requests = statistics.at("requests_by_class");
  const json& candidate_requests = requests.at("candidate");
  std::int64_t read_request_count = 0;
  for (const json& methods : statistics.at("requests")) {
    read_request_count += sum_counts(methods.at("GET")) + sum_counts(methods.at("HEAD"));
  }
  return StoreCounters{
      .request_count = sum_counts(requests),
      .change_request_count =
          sum_counts(candidate_requests) - sum_counts(candidate_requests.at("lease")),
      .replica_definition_request_count = sum_counts(requests.at("replica").at("table")),
      .throttled_count = statistics.at("throttled"),
      .read_request_count = read_request_count};
}

Result<std::uint64_t> fetch_stored_byte_count(const ClusterAddresses& cluster) {
  if (cluster.admin_url.empty()) return 0;
  ASSIGN_OR_RETURN(const json usage, call_admin_api(cluster, "usage"));
  return usage.at("bytes").get<std::uint64_t>();
}

}  // namespace fenceline::bench
