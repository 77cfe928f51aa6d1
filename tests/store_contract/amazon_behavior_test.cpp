// The store client against a mock of behavior that Amazon S3 documents and the emulator lacks.

#include <absl/cleanup/cleanup.h>
#include <absl/strings/escaping.h>
#include <gmock/gmock.h>

#include <array>
#include <set>

#include "common/cryptography.h"
#include "mock_store.h"
#include "object_store/store_checks.h"
#include "store_server.h"
#include "support/result_matchers.h"
#include "support/waiting.h"

namespace fenceline {
namespace {

using namespace std::chrono_literals;
using testing::AllOf;
using testing::HasSubstr;

class MockedStore : public testing::Test, protected BlockingStoreClient {
 protected:
  void start_mock(int address_count, MockStore::Handler handler) {
    store_ =
        MockStore::create_client(mock_.emplace(address_count, std::move(handler)).make_options());
  }

  std::size_t count_requests(const std::string& address) const {
    return std::ranges::count(mock_->get_requests(), address, &RecordedRequest::address);
  }

  std::size_t count_connections() const {
    std::set<std::size_t> connections;
    for (const RecordedRequest& request : mock_->get_requests())
      connections.insert(request.connection_index);
    return connections.size();
  }

  std::string get_start_up_refusal() {
    const Status status = run_task(qualify_store(*store_, *store_));
    EXPECT_EQ(get_error_code(status), ErrorCode::kObjectNotInPrerequisiteState);
    return status ? "" : status.error().message;
  }

  std::optional<MockStore> mock_;
};

TEST_F(MockedStore, repeats_a_ranged_read_whose_response_has_the_wrong_size) {
  start_mock(1, [](MockExchange& exchange) {
    return exchange.send_response(206,
                                  exchange.request_index == 0 ? "<html>Blocked</html>" : "1234");
  });
  EXPECT_EQ(expect_ok(run_task(store_->read_range("key", {0, 4}, make_options()))).get_view(),
            "1234");
  EXPECT_EQ(count_connections(), 2);
}

using StoreAddressing = MockedStore;

TEST_F(StoreAddressing, spreads_requests_and_reuses_connections) {
  start_mock(8, [](MockExchange& exchange) { return exchange.send_response(200); });
  for (int index = 0; index < 80; ++index) expect_ok(read_object("key"));
  for (int number = 1; number <= 8; ++number)
    EXPECT_EQ(count_requests(fmt::format("127.0.0.{}", number)), 10);
  EXPECT_EQ(count_connections(), 8);
}

TEST_F(StoreAddressing, avoids_a_failing_address_for_conditional_writes_too) {
  start_mock(8, [](MockExchange& exchange) {
    return exchange.send_response(exchange.address == "127.0.0.1" ? 500 : 200);
  });
  EXPECT_FALSE(write_object("slot", "1", {.must_be_absent = true}));
  for (int index = 0; index < 40; ++index)
    expect_ok(write_object("slot", "1", {.must_be_absent = true}));
  EXPECT_EQ(count_requests("127.0.0.1"), 1);
}

TEST_F(StoreAddressing, retries_on_a_new_connection_to_another_address) {
  start_mock(2, [](MockExchange& exchange) {
    return exchange.send_response(exchange.request_index >= 2 && exchange.request_index < 6 ? 500
                                                                                            : 200);
  });
  for (int index = 0; index < 3; ++index) expect_ok(read_object("key"));
  const std::vector<RecordedRequest> requests = mock_->get_requests();
  ASSERT_EQ(requests.size(), 7);
  for (std::size_t index = 3; index < requests.size(); ++index)
    EXPECT_NE(requests[index].address, requests[index - 1].address);
  EXPECT_EQ(count_connections(), 6);
}

TEST_F(StoreAddressing, closes_the_connection_of_a_failed_conditional_write) {
  start_mock(1, [](MockExchange& exchange) { return exchange.send_response(500); });
  for (int index = 0; index < 2; ++index)
    EXPECT_FALSE(write_object("slot", "1", {.must_be_absent = true}));
  EXPECT_EQ(count_connections(), 2);
}

TEST_F(StoreAddressing, skips_an_address_that_refuses_connections) {
  start_mock(1, [](MockExchange& exchange) { return exchange.send_response(200); });
  // The mock listens only on the second address.
  S3Options options = mock_->make_options();
  options.resolver = [](const std::string&) {
    return std::vector<std::string>{"127.0.0.2", "127.0.0.1"};
  };
  store_ = MockStore::create_client(options);
  expect_ok(write_object("slot", "1", {.must_be_absent = true}));
}

TEST_F(StoreAddressing, resolves_the_host_again_after_a_failure) {
  start_mock(2, [](MockExchange& exchange) {
    return exchange.send_response(exchange.address == "127.0.0.1" ? 500 : 200);
  });
  S3Options options = mock_->make_options();
  options.resolver = [call_count =
                          0](const std::string&) mutable -> Result<std::vector<std::string>> {
    if (++call_count == 1) return make_error(ErrorCode::kUnavailable, "no answer");
    return std::vector<std::string>{call_count == 2 ? "127.0.0.1" : "127.0.0.2"};
  };
  store_ = MockStore::create_client(options);
  expect_ok(read_object("key"));
  EXPECT_GT(count_requests("127.0.0.1"), 0);
}

TEST_F(StoreAddressing, keeps_its_connections_after_throttling_although_the_dns_answer_changes) {
  start_mock(4, [](MockExchange& exchange) {
    return exchange.send_response(exchange.request_index == 0 ? 503 : 200);
  });
  S3Options options = mock_->make_options();
  const auto call_count = std::make_shared<std::atomic<int>>(0);
  options.resolver = [call_count](const std::string&) {
    return ++*call_count == 1 ? std::vector<std::string>{"127.0.0.1", "127.0.0.2"}
                              : std::vector<std::string>{"127.0.0.3", "127.0.0.4"};
  };
  store_ = MockStore::create_client(options);
  expect_ok(read_object("key"));
  wait_until([&] { return *call_count > 1; });
  for (int index = 0; index < 20; ++index) expect_ok(read_object("key"));
  EXPECT_EQ(count_connections(), 2);
}

TEST_F(StoreAddressing, leaves_the_resolution_of_the_host_to_a_proxy) {
  start_mock(1, [](MockExchange& exchange) {
    return exchange.send_response(200, exchange.parser.get().target());
  });
  S3Options options = mock_->make_options();
  options.proxies.http_proxy = "127.0.0.1" + options.endpoint.substr(options.endpoint.rfind(':'));
  options.resolver = [](const std::string&) {
    return make_error(ErrorCode::kUnavailable, "no answer");
  };
  store_ = MockStore::create_client(options);
  EXPECT_EQ(expect_ok(read_object("key")), options.endpoint + "/bucket/db/key");
}

using TransientFailures = MockedStore;

TEST_F(TransientFailures, repeats_each_request_except_a_conditional_write) {
  using enum ErrorCode;
  for (const auto& [status, store_code, expected_code] :
       {std::tuple{409, "OperationAborted", kUnavailable},
        {409, "ConditionalRequestConflict", kUnavailable},
        {408, "", kUnavailable},
        {400, "RequestTimeout", kUnavailable},
        {400, "IncompleteBody", kUnavailable},
        {400, "PriorRequestNotComplete", kUnavailable},
        {400, "RequestLimitExceeded", kThrottled},
        {403, "RequestThrottled", kThrottled}}) {
    SCOPED_TRACE(fmt::format("status={} {}", status, store_code));
    start_mock(1, [=](MockExchange& exchange) {
      if (exchange.request_index % 2 == 0) return exchange.send_error(status, store_code);
      const bool is_deletion = exchange.parser.get().method_string() == "POST";
      return exchange.send_response(200, is_deletion ? "<DeleteResult/>" : "");
    });
    expect_ok(write_object("key", "value"));
    expect_ok(read_object("key"));
    expect_ok(run_task(store_->delete_objects({"key"}, make_options())));
    // Neither a success nor a failed precondition: the caller must find the outcome.
    EXPECT_EQ(get_error_code(write_object("slot", "1", {.must_be_absent = true})), expected_code);
    EXPECT_EQ(mock_->get_requests().size(), 7);
  }
}

TEST_F(TransientFailures, does_not_repeat_a_conflict_with_the_state_of_the_bucket) {
  start_mock(1,
             [](MockExchange& exchange) { return exchange.send_error(409, "InvalidBucketState"); });
  EXPECT_FALSE(write_object("key", "value"));
  EXPECT_EQ(mock_->get_requests().size(), 1);
}

using ProxyResponses = MockedStore;

TEST_F(ProxyResponses, sends_no_unconditional_write_after_a_read_without_an_entity_tag) {
  start_mock(1, [](MockExchange& exchange) {
    if (exchange.parser.get().method_string() == "GET")
      return exchange.send_bytes("HTTP/1.1 200 OK\r\nContent-Length: 7\r\n\r\nBlocked");
    return exchange.get_header("If-Match").empty() ? exchange.send_response(200)
                                                   : exchange.send_error(412, "PreconditionFailed");
  });
  const ObjectContent page = expect_ok(run_task(store_->read_object("plan", make_options())));
  EXPECT_EQ(get_error_code(write_object("plan", "1", {.expected_entity_tag = page.entity_tag})),
            ErrorCode::kPreconditionFailed);
}

TEST_F(ProxyResponses, names_the_status_of_a_refused_tunnel) {
  start_mock(1, [](MockExchange& exchange) { return exchange.send_response(407); });
  S3Options options = mock_->make_options();
  const std::string port = options.endpoint.substr(options.endpoint.rfind(':') + 1);
  // 0.0.0.0 does not count as loopback, but a direct connection reaches the mock too.
  options.endpoint = "https://0.0.0.0:" + port;
  options.proxies.https_proxy = "127.0.0.1:" + port;
  store_ = MockStore::create_client(options);
  const Result<EntityTag> result = write_object("slot", "1", {.must_be_absent = true});
  ASSERT_FALSE(result);
  EXPECT_THAT(result.error().message, HasSubstr("refused the tunnel with status=407"));
}

using StalledTransfers = MockedStore;

TEST_F(StalledTransfers, repeats_an_upload_and_closes_the_stalled_connection) {
  static std::atomic<bool> is_closed;
  is_closed = false;
  start_mock(2, [](MockExchange& exchange) -> Task<> {
    if (exchange.request_index > 0) co_return co_await exchange.send_response(200);
    const absl::Cleanup report_close = [] { is_closed = true; };
    co_await exchange.wait_for_close();
  });
  expect_ok(run_task(
      store_->write_object("key", SharedBytes(std::string(4 << 20, 'x')), {}, make_options(5s))));
  EXPECT_EQ(count_requests("127.0.0.2"), 1);
  wait_until([] { return is_closed.load(); });
}

TEST_F(StalledTransfers, repeats_a_read_whose_body_stalls) {
  static const std::string body(1 << 20, 'x');
  start_mock(1, [](MockExchange& exchange) -> Task<> {
    if (exchange.request_index > 0) co_return co_await exchange.send_response(200, body);
    co_await exchange.send_bytes(fmt::format("HTTP/1.1 200 OK\r\nContent-Length: {}\r\n\r\n{}",
                                             body.size(), body.substr(1000)));
    co_await exchange.wait_for_close();
  });
  EXPECT_TRUE(expect_ok(read_object("key", make_options(4s))) == body);
}

TEST_F(StalledTransfers, reports_the_failed_precondition_of_a_repeated_write) {
  start_mock(1, [](MockExchange& exchange) {
    if (exchange.request_index == 0) return exchange.wait_for_close();
    EXPECT_EQ(exchange.get_header("If-None-Match"), "*");
    return exchange.send_error(412, "PreconditionFailed");
  });
  EXPECT_EQ(get_error_code(write_object("slot", "1", {.must_be_absent = true})),
            ErrorCode::kPreconditionFailed);
}

Task<> answer_first_attempt_after_second(const MockStore& mock, MockExchange& exchange) {
  if (exchange.request_index > 0) co_await exchange.wait_for_close();
  while (mock.get_requests().size() < 2) co_await sleep_for(10ms);
  co_await exchange.send_response(200, "first");
}

TEST_F(StalledTransfers, accepts_the_late_response_to_the_first_attempt) {
  start_mock(1, [this](MockExchange& exchange) {
    return answer_first_attempt_after_second(*mock_, exchange);
  });
  EXPECT_EQ(expect_ok(read_object("key")), "first");
}

TEST_F(StalledTransfers, sends_a_slow_upload_once) {
  start_mock(1, [](MockExchange& exchange) -> Task<> {
    co_await exchange.read_body(125ms);
    co_await exchange.send_response(200);
  });
  // Takes 4 s, and fits in the socket's send buffer.
  expect_ok(write_object("key", std::string(2 << 20, 'x')));
  EXPECT_EQ(mock_->get_requests().size(), 1);
}

TEST_F(StalledTransfers, requests_a_slow_download_once) {
  constexpr std::size_t kChunkCount = 12;
  constexpr std::size_t kChunkSize = 32 << 10;
  start_mock(1, [](MockExchange& exchange) -> Task<> {
    co_await exchange.send_bytes(
        fmt::format("HTTP/1.1 200 OK\r\nContent-Length: {}\r\n\r\n", kChunkCount * kChunkSize));
    for (std::size_t index = 0; index < kChunkCount; ++index) {
      co_await sleep_for(250ms);
      co_await exchange.send_bytes(std::string(kChunkSize, 'x'));
    }
  });
  EXPECT_EQ(expect_ok(read_object("key")).size(), kChunkCount * kChunkSize);
  EXPECT_EQ(mock_->get_requests().size(), 1);
}

TEST_F(StalledTransfers, continues_a_log_read_past_its_deadline_while_it_makes_progress) {
  constexpr std::size_t kChunkCount = 60;
  constexpr std::size_t kChunkSize = 32 << 10;
  start_mock(1, [](MockExchange& exchange) -> Task<> {
    co_await exchange.send_bytes(
        fmt::format("HTTP/1.1 200 OK\r\nContent-Length: {}\r\n\r\n", kChunkCount * kChunkSize));
    for (std::size_t index = 0; index < kChunkCount; ++index) {
      co_await exchange.send_bytes(std::string(kChunkSize, 'x'));
      co_await sleep_for(60ms);
    }
  });
  const RequestOptions options{RequestClass::kLog, make_deadline(3s)};
  EXPECT_EQ(expect_ok(run_task(store_->read_object("slot", options))).bytes.size(),
            kChunkCount * kChunkSize);
}

TEST_F(StalledTransfers, gives_each_batch_of_a_deletion_its_own_timeout) {
  constexpr std::size_t kBatchCount = 12;
  start_mock(1, [](MockExchange& exchange) -> Task<> {
    co_await sleep_for(300ms);
    co_await exchange.send_response(200, "<DeleteResult/>");
  });
  const std::vector<std::string> keys(kBatchCount * 1000, "key");
  EXPECT_TRUE(expect_ok(run_task(store_->delete_objects(keys, make_options(3s)))).empty());
}

TEST_F(StalledTransfers, gives_each_page_of_a_listing_its_own_timeout) {
  constexpr std::size_t kPageCount = 12;
  start_mock(1, [](MockExchange& exchange) -> Task<> {
    co_await sleep_for(200ms);
    co_await exchange.send_response(
        200,
        fmt::format(
            "<ListBucketResult><Contents><Key>db/key</Key></Contents><IsTruncated>{}"
            "</IsTruncated><NextContinuationToken>next</NextContinuationToken></ListBucketResult>",
            exchange.request_index + 1 < kPageCount));
  });
  EXPECT_EQ(expect_ok(run_task(store_->list_objects("", "", make_options(2s)))).size(), kPageCount);
}

using CorruptResponses = MockedStore;

TEST_F(CorruptResponses, repeats_a_listing_with_a_key_outside_its_prefix) {
  start_mock(1, [](MockExchange& exchange) {
    constexpr std::array kKeys = {"db/live/1", "garbage/2", "db/garbage/3"};
    return exchange.send_response(
        200, fmt::format("<ListBucketResult><Contents><Key>{}</Key></Contents></ListBucketResult>",
                         kKeys.at(exchange.request_index)));
  });
  EXPECT_THAT(expect_ok(list_keys("garbage/")), testing::ElementsAre("garbage/3"));
}

TEST_F(CorruptResponses, returns_only_requested_keys_from_a_deletion) {
  start_mock(1, [](MockExchange& exchange) {
    return exchange.send_response(200,
                                  "<DeleteResult><Error><Key>db/first</Key></Error>"
                                  "<Error><Key>db/live</Key></Error></DeleteResult>");
  });
  EXPECT_THAT(expect_ok(run_task(store_->delete_objects({"first", "second"}, make_options()))),
              testing::ElementsAre("first", "second"));
}

using BucketSettings = MockedStore;

TEST_F(BucketSettings, reports_a_deletion_whose_keys_are_all_denied) {
  start_mock(1, [](MockExchange& exchange) {
    return exchange.send_response(
        200,
        "<DeleteResult><Error><Key>db/key</Key><Code>AccessDenied</Code></Error></DeleteResult>");
  });
  EXPECT_EQ(get_error_code(run_task(store_->delete_objects({"key"}, make_options()))),
            ErrorCode::kAccessDenied);
}

TEST_F(BucketSettings, sends_the_checksum_that_object_lock_requires) {
  start_mock(1, [](MockExchange& exchange) {
    const bool has_checksum =
        exchange.get_header("x-amz-checksum-sha256") == absl::Base64Escape(compute_sha256("value"));
    return has_checksum ? exchange.send_response(200) : exchange.send_error(400, "InvalidRequest");
  });
  expect_ok(write_object("key", "value"));
}

TEST_F(BucketSettings, satisfies_a_policy_that_requires_encryption_headers_or_names_the_option) {
  start_mock(1, [](MockExchange& exchange) {
    const std::string_view algorithm = exchange.get_header("x-amz-server-side-encryption");
    if (exchange.parser.get().method_string() != "PUT")
      return algorithm.empty() ? exchange.send_error(404, "NoSuchKey")
                               : exchange.send_error(400, "InvalidArgument");
    const bool is_allowed =
        algorithm == "aws:kms" &&
        exchange.get_header("x-amz-server-side-encryption-aws-kms-key-id") == "alias/db";
    return is_allowed ? exchange.send_response(200) : exchange.send_error(403, "AccessDenied");
  });
  EXPECT_THAT(get_start_up_refusal(), HasSubstr("--store-encryption"));
  S3Options options = mock_->make_options();
  options.encryption = "aws:kms";
  options.kms_key_id = "alias/db";
  store_ = MockStore::create_client(options);
  expect_ok(write_object("key", "value"));
  EXPECT_EQ(get_error_code(read_object("key")), ErrorCode::kNotFound);
}

TEST_F(BucketSettings, names_a_disabled_kms_key_at_start_up) {
  start_mock(1, [](MockExchange& exchange) {
    return exchange.parser.get().method_string() == "GET"
               ? exchange.send_error(404, "NoSuchKey")
               : exchange.send_error(400, "KMS.DisabledException", "key 7 is disabled");
  });
  EXPECT_THAT(get_start_up_refusal(),
              AllOf(HasSubstr("KMS.DisabledException"), HasSubstr("key 7 is disabled")));
}

TEST_F(BucketSettings, names_a_wrong_region_at_start_up) {
  start_mock(1,
             [](MockExchange& exchange) { return exchange.send_error(301, "PermanentRedirect"); });
  const Status status = run_task(check_missing_key(*store_));
  ASSERT_EQ(get_error_code(status), ErrorCode::kObjectNotInPrerequisiteState);
  EXPECT_THAT(status.error().message, HasSubstr("PermanentRedirect"));
}

TEST_F(BucketSettings, names_the_region_of_a_redirect_and_does_not_follow_it) {
  for (const int status : {301, 307}) {
    start_mock(1, [status](MockExchange& exchange) {
      const std::string_view body = "<Error><Code>Redirect</Code></Error>";
      return exchange.send_bytes(
          fmt::format("HTTP/1.1 {} Mock\r\nLocation: /other\r\nx-amz-bucket-region: eu-north-1\r\n"
                      "Content-Length: {}\r\n\r\n{}",
                      status, body.size(), body));
    });
    const Status result = run_task(check_missing_key(*store_));
    ASSERT_EQ(get_error_code(result), ErrorCode::kObjectNotInPrerequisiteState);
    EXPECT_THAT(result.error().message, HasSubstr("set AWS_REGION to \"eu-north-1\""));
    EXPECT_EQ(mock_->get_requests().size(), 1);
  }
}

TEST_F(BucketSettings, retries_when_kms_throttles) {
  start_mock(1, [](MockExchange& exchange) {
    return exchange.request_index == 0 ? exchange.send_error(400, "KMS.ThrottlingException")
                                       : exchange.send_response(200);
  });
  expect_ok(write_object("key", "value"));
}

}  // namespace
}  // namespace fenceline
