#include "server/http_listener.h"

#include <absl/strings/escaping.h>
#include <spdlog/spdlog.h>

#include <boost/beast/http/empty_body.hpp>
#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/string_body.hpp>
#include <boost/beast/http/write.hpp>
#include <sstream>

#include "common/cryptography.h"
#include "common/http_host.h"
#include "common/metrics.h"
#include "server/statement_latency.h"

namespace fenceline {
namespace {

namespace http = boost::beast::http;
using Request = http::request<http::empty_body>;
using Response = http::response<http::string_body>;

constexpr Duration kRequestTimeout = std::chrono::seconds(10);
constexpr std::string_view kStatusPage =
#include "server/status_page.inc"
    ;
constexpr std::string_view kContentSecurityPolicy =
    "default-src 'none'; script-src 'unsafe-inline'; style-src 'unsafe-inline'; connect-src 'self'";

Response make_response(http::status status, std::string_view content_type, std::string body) {
  Response response(status, 11, std::move(body));
  response.set(http::field::content_type, content_type);
  response.set(http::field::cache_control, "no-store");
  response.set("Content-Security-Policy", kContentSecurityPolicy);
  response.set("X-Content-Type-Options", "nosniff");
  response.keep_alive(false);
  response.prepare_payload();
  return response;
}

Response make_json_response(const StatusMonitor* monitor,
                            std::string (StatusMonitor::*format)() const) {
  if (monitor == nullptr) {
    return make_response(http::status::service_unavailable, "application/json",
                         R"({"role": "down"})");
  }
  return make_response(http::status::ok, "application/json", (monitor->*format)());
}

struct HttpService {
  Response answer_request(const Request& request) const {
    if (loopback_host && !is_local_http_host(request[http::field::host], *loopback_host)) {
      return make_response(http::status::forbidden, "text/plain",
                           "the Host header must be localhost or a loopback address\n");
    }
    const std::string_view path = request.target().substr(0, request.target().find('?'));
    const StatusMonitor* monitor = find_monitor();
    if (path == "/health") return make_response(http::status::ok, "text/plain", "ok\n");
    if (path == "/ready") {
      if (monitor != nullptr && !monitor->is_ready()) {
        return make_response(http::status::service_unavailable, "application/json",
                             R"({"role": "stale"})");
      }
      return make_json_response(monitor, &StatusMonitor::format_readiness);
    }
    if (!password.empty() &&
        !are_secrets_equal(request[http::field::authorization],
                           "Basic " + absl::Base64Escape("fenceline:" + password))) {
      Response response = make_response(http::status::unauthorized, "text/plain", "unauthorized\n");
      response.set(http::field::www_authenticate, "Basic realm=\"fenceline\"");
      return response;
    }
    if (path == "/") return make_response(http::status::ok, "text/html", std::string(kStatusPage));
    if (path == "/status.json") return make_json_response(monitor, &StatusMonitor::format_status);
    if (path == "/metrics") {
      publish_statement_latencies();
      return make_response(
          http::status::ok, "text/plain; version=0.0.4",
          format_metrics() + (monitor != nullptr ? monitor->format_replication_metrics() : ""));
    }
    return make_response(http::status::not_found, "text/plain", "not found\n");
  }

  Task<Status> serve_request(ClientSocket& socket) const {
    if (tls != nullptr) {
      // The health checks of a load balancer then precede an overload from another address.
      const std::string source = socket.get_remote_endpoint().address().to_string();
      CO_RETURN_IF_ERROR(co_await socket.start_tls(*tls, handshake_pool, source));
    }
    http::request_parser<http::empty_body> parser;
    while (!parser.is_header_done()) {
      CO_RETURN_IF_ERROR(co_await socket.receive());
      boost::system::error_code error;
      socket.consume_input(parser.put(asio::buffer(socket.get_input()), error));
      if (error && error != http::error::need_more) co_return Status();
    }
    socket.get_output() = (std::ostringstream() << answer_request(parser.get())).str();
    co_return co_await socket.flush();
  }

  const TlsIdentity* tls;
  std::string password;
  /// The host of --http-listen, if that is on loopback.
  std::optional<std::string> loopback_host;
  StatusMonitorFinder find_monitor;
  HandshakePool& handshake_pool;
};

Task<> serve_connection(std::shared_ptr<const HttpService> service, TcpSocket connection) {
  ClientSocket socket(std::move(connection));
  socket.set_deadline(make_deadline(kRequestTimeout));
  std::ignore = co_await service->serve_request(socket);
}

}  // namespace

Status start_http_listener(const Executor& executor, const ServerOptions& options,
                           const TlsIdentity* tls, HandshakePool& handshake_pool,
                           StatusMonitorFinder find_monitor) {
  std::optional<std::string> loopback_host;
  if (is_loopback_address(options.http_address)) {
    tls = nullptr;
    loopback_host = options.http_address.host;
  }
  const auto service = std::make_shared<const HttpService>(
      tls, options.http_password, loopback_host, std::move(find_monitor), handshake_pool);
  ASSIGN_OR_RETURN(const auto endpoint,
                   start_tcp_listener(
                       executor, options.http_address, [=] { return executor; },
                       std::bind_front(serve_connection, service)));
  spdlog::info("http_url=http{}://{}", tls != nullptr ? "s" : "",
               NetworkAddress{options.http_address.host, endpoint.port()});
  return {};
}

}  // namespace fenceline
