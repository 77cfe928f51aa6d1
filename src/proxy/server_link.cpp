#include "proxy/server_link.h"

#include <absl/strings/str_split.h>

#include "pgwire/proxy_protocol.h"

namespace fenceline::proxy {
namespace {

std::string_view find_error_field(std::string_view body, char type) {
  for (const std::string_view field : absl::StrSplit(body, '\0')) {
    if (field.starts_with(type)) return field.substr(1);
  }
  return "";
}

}  // namespace

Task<Status> ServerLink::open_connection(SSL_CTX& tls, std::shared_ptr<Waiter> waiter,
                                         std::string messages, Deadline deadline) {
  CO_ASSIGN_OR_RETURN(tcp_, co_await connect_tcp(server_->address, server_->allows_loopback,
                                                 std::move(waiter), deadline));
  Connection& connection = *tcp_.connection;
  std::string request;
  pgwire::append_initial_request(request, pgwire::kTlsRequestCode);
  CO_RETURN_IF_ERROR(co_await connection.write_all(request, deadline));
  // Further bytes would not be encrypted.
  std::string answer;
  CO_RETURN_IF_ERROR(co_await connection.read_more(answer, deadline));
  if (answer == "S") {
    const std::string host = tcp_.is_loopback ? "" : server_->address.host;
    CO_RETURN_IF_ERROR(co_await connection.start_tls(tls, host, deadline));
  } else if (answer != "N" || !tcp_.is_loopback) {
    co_return make_error(ErrorCode::kConnectionFailure, "it does not offer TLS");
  }
  co_return co_await connection.write_all(messages, deadline);
}

Task<Result<Connection::Message>> ServerLink::read_reply(Deadline deadline) {
  CO_ASSIGN_OR_RETURN(
      Connection::Message message,
      co_await tcp_.connection->read_message(input, true, pgwire::kMaxSessionStateSize, deadline));
  if (message.type != 'E') co_return message;
  error_response = std::move(message.body);
  // Class 53 is a lack of resources, and 57 a server that starts, stops or is behind.
  const std::string_view sqlstate = find_error_field(error_response, 'C');
  const bool is_transient = sqlstate.starts_with("53") || sqlstate.starts_with("57");
  co_return make_error(
      is_transient ? ErrorCode::kCannotConnectNow : ErrorCode::kInvalidAuthorization, "{}",
      find_error_field(error_response, 'M'));
}

Task<Status> ServerLink::finish_login(Deadline deadline) {
  while (true) {
    CO_ASSIGN_OR_RETURN(const Connection::Message message, co_await read_reply(deadline));
    const std::string& body = message.body;
    if (message.type == 'S') {
      parameters.push_back(body);
    } else if (message.type == 'K' && body.size() == 2 * sizeof(std::int32_t)) {
      cancel_key = {load_big_endian<std::int32_t>(body.data()),
                    load_big_endian<std::int32_t>(body.data() + sizeof(std::int32_t))};
    } else if (message.type == pgwire::kSessionReportType && !report.ParseFromString(body)) {
      break;
    } else if (message.type == 'Z') {
      if (!report.has_login_token()) break;
      co_return Status();
    }
  }
  co_return make_error(ErrorCode::kProtocolViolation, "it sent no valid session report");
}

std::string encode_startup_message(const pgwire::StartupMessage& startup, Port port,
                                   std::string_view token) {
  constexpr std::uint32_t kVersion = 3 << 16;
  std::string body;
  append_big_endian(body, kVersion | startup.minor_version);
  const auto append_parameter = [&](std::string_view name, std::string_view value) {
    body.append(name).append(1, '\0').append(value).append(1, '\0');
  };
  for (const auto& [name, value] : startup.parameters) {
    if (!name.starts_with(pgwire::kProxyParameterPrefix)) append_parameter(name, value);
  }
  append_parameter(pgwire::kPortParameter,
                   port == Port::kRead ? pgwire::kReadPort : pgwire::kWritePort);
  if (!token.empty()) append_parameter(pgwire::kTokenParameter, token);
  body.push_back('\0');
  std::string message;
  pgwire::append_frame(message, 0, body);
  return message;
}

}  // namespace fenceline::proxy
