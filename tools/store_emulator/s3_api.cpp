#include "store_emulator/s3_api.h"

#include "store_emulator/s3_operations.h"

namespace fenceline::emulator {
namespace {

struct RequestContext {
  RequestTarget target;
  S3Request request;
  std::string access_key;
  InjectedFaults faults;
};

HttpReply make_error_reply(const S3Error& error) { return {make_error_response(error)}; }

HttpReply make_disconnect_reply() { return {.delivery = Delivery::kDisconnect}; }

HttpReply make_injected_error_reply(const FaultRule& rule) {
  if (!rule.error_code.empty())
    return make_error_reply({rule.status, rule.error_code, "injected fault"});
  static const std::map<http::status, std::string_view> kErrorCodes = {
      {http::status::forbidden, "AccessDenied"},
      {http::status::not_found, "NoSuchKey"},
      {http::status::conflict, "ConditionalRequestConflict"},
      {http::status::precondition_failed, "PreconditionFailed"},
      {http::status::service_unavailable, "SlowDown"}};
  const auto code = kErrorCodes.find(rule.status);
  return make_error_reply(
      {rule.status, code == kErrorCodes.end() ? "InternalError" : code->second, "injected fault"});
}

Task<HttpResponse> execute_operation(EmulatorState& state, HttpRequest& message,
                                     const RequestContext& context) {
  const S3Request& request = context.request;
  if (request.method == Method::kPut && request.key.empty()) {
    co_return co_await create_bucket(state.store, request);
  }
  if (!has_bucket(state.store, request.bucket)) {
    co_return make_error_response({http::status::not_found, "NoSuchBucket",
                                   fmt::format("bucket \"{}\" does not exist", request.bucket)});
  }
  if (request.method == Method::kPut) {
    co_return co_await put_object(state.store, request, message, context.faults);
  }
  if (request.method == Method::kDelete) {
    const auto should_fail = [&](const std::string& key) {
      return state.faults.should_fail_deletion(key, context.access_key);
    };
    co_return co_await delete_objects(state.store, request, should_fail);
  }
  if (request.method == Method::kList) {
    co_return list_objects(state.store, request, context.target, state.listing_delay);
  }
  if (request.key.empty()) co_return make_response(http::status::ok);
  co_return get_object(state.store, request, message);
}

Task<> execute_late_write(EmulatorState& state, HttpRequest message, RequestContext context) {
  const bool is_released =
      co_await context.faults.find_rule(FaultAction::kLateWrite)->hold_request();
  if (is_released) co_await execute_operation(state, message, context);
}

HttpReply apply_response_faults(HttpResponse response, const InjectedFaults& faults) {
  if (faults.find_rule(FaultAction::kLoseReply)) return make_disconnect_reply();
  std::string& body = response.body();
  if (body.empty() || http::to_status_class(response.result()) != http::status_class::successful) {
    return {std::move(response)};
  }
  if (faults.find_rule(FaultAction::kCorruptBody)) body[body.size() / 2] ^= 1;
  return {std::move(response), faults.find_rule(FaultAction::kTruncateBody) ? Delivery::kTruncated
                                                                            : Delivery::kComplete};
}

Task<HttpReply> execute_with_faults(EmulatorState& state, HttpRequest& message,
                                    RequestContext context) {
  const InjectedFaults& faults = context.faults;
  if (faults.find_rule(FaultAction::kDisconnect)) co_return make_disconnect_reply();
  if (const FaultRule* rule = faults.find_rule(FaultAction::kHoldBefore)) {
    const bool is_released = co_await rule->hold_request();
    if (!is_released) co_return make_disconnect_reply();
  }
  if (const FaultRule* rule = faults.find_rule(FaultAction::kError)) {
    co_return make_injected_error_reply(*rule);
  }
  if (const FaultRule* rule = faults.find_rule(FaultAction::kLateWrite)) {
    const Executor executor = co_await asio::this_coro::executor;
    spawn_task(executor, execute_late_write(state, message, context));
    co_return make_injected_error_reply(*rule);
  }

  const Duration latency = state.performance.sample_latency(context.request, Clock::now()) +
                           state.performance.get_transfer_time(message.body().size());
  if (latency > Duration::zero()) co_await sleep_for(latency);
  HttpResponse response = co_await execute_operation(state, message, context);
  const Duration transfer_time = state.performance.get_transfer_time(response.body().size());
  if (transfer_time > Duration::zero()) co_await sleep_for(transfer_time);

  if (const FaultRule* rule = faults.find_rule(FaultAction::kHoldAfter)) {
    const bool is_released = co_await rule->hold_request();
    if (!is_released) co_return make_disconnect_reply();
  }
  co_return apply_response_faults(std::move(response), faults);
}

S3Result<void> admit_request(EmulatorState& state, const Account& account, Method method) {
  if (!account.can_write && (method == Method::kPut || method == Method::kDelete)) {
    return make_s3_error(http::status::forbidden, "AccessDenied",
                         fmt::format("access key \"{}\" is read-only", account.access_key));
  }
  if (!state.performance.admit_request()) {
    return make_s3_error(http::status::service_unavailable, "SlowDown", "reduce the request rate");
  }
  return {};
}

}  // namespace

Task<HttpReply> handle_s3_request(EmulatorState& state, HttpRequest& message,
                                  RequestTarget target) {
  const Authorization authorization = parse_authorization(message);
  const Account* account = find_account(state.accounts, authorization.access_key);
  if (account == nullptr) {
    co_return make_error_reply(
        {http::status::forbidden, "InvalidAccessKeyId",
         fmt::format("access key \"{}\" does not exist", authorization.access_key)});
  }
  S3Result<S3Request> request = parse_s3_request(message, target);
  if (!request) co_return make_error_reply(request.error());
  state.statistics.count_request(*account, *request, message.body().size());

  const S3Result<void> admission =
      verify_request(message, target, authorization, *account).and_then([&] {
        return admit_request(state, *account, request->method);
      });
  HttpReply reply;
  if (admission) {
    RequestContext context{std::move(target), *std::move(request),
                           std::string(authorization.access_key)};
    context.faults =
        state.faults.select_faults(context.request, context.access_key, message.body());
    reply = co_await execute_with_faults(state, message, std::move(context));
  } else {
    reply = make_error_reply(admission.error());
  }
  state.statistics.count_response(*account, reply.response);
  co_return reply;
}

}  // namespace fenceline::emulator
