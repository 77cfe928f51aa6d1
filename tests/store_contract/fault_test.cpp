// The store client and the start-up checks under the emulator's faults.

#include <gmock/gmock.h>

#include "object_store/store_checks.h"
#include "store_server.h"
#include "support/result_matchers.h"

namespace fenceline {
namespace {

using namespace std::chrono_literals;
using testing::AnyOf;
using testing::ElementsAre;
using testing::HasSubstr;

class StoreFaults : public testing::Test, protected BlockingStoreClient {
 protected:
  StoreFaults() { store_ = server_.create_client(); }

  void add_fault(const nlohmann::json& rule) { server_.call_admin("POST", "faults", rule.dump()); }
  void remove_faults() { server_.call_admin("DELETE", "faults"); }

  int get_request_count(const std::string& method) {
    return server_.call_admin("GET", "stats")["requests"]["candidate"][method];
  }

  void expect_refusal(const std::string& reason) {
    const Status status = run_task(check_conditional_writes(*store_, *store_));
    ASSERT_EQ(get_error_code(status), ErrorCode::kObjectNotInPrerequisiteState);
    EXPECT_THAT(status.error().message, HasSubstr(reason));
  }

  StoreServer server_{StoreProgram::kEmulator};
};

TEST_F(StoreFaults, retries_idempotent_requests) {
  for (const char* action : {"error", "disconnect", "lose_reply", "truncate_body"}) {
    for (const char* method : {"PUT", "GET", "LIST", "DELETE"}) {
      add_fault({{"action", action}, {"method", method}, {"count", 3}});
    }
    expect_ok(write_object("key", action));
    EXPECT_EQ(expect_ok(read_object("key")), action);
    EXPECT_THAT(expect_ok(list_keys()), ElementsAre("key"));
    EXPECT_TRUE(expect_ok(run_task(store_->delete_objects({"key"}, make_options()))).empty());
    remove_faults();
  }
}

TEST_F(StoreFaults, retries_request_timeout) {
  add_fault({{"action", "error"}, {"status", 400}, {"code", "RequestTimeout"}, {"count", 2}});
  expect_ok(write_object("key", "value"));
}

TEST_F(StoreFaults, treats_error_document_with_status_200_as_failure) {
  add_fault({{"action", "error"}, {"status", 200}, {"code", "InternalError"}, {"count", 3}});
  EXPECT_EQ(get_error_code(write_object("slot", "1", {.must_be_absent = true})),
            ErrorCode::kUnavailable);
  const std::string error_document = "<Error><Code>InternalError</Code></Error>";
  expect_ok(write_object("key", error_document));
  EXPECT_EQ(expect_ok(read_object("key")), error_document);
}

TEST_F(StoreFaults, reports_expired_token_as_denied_access) {
  add_fault({{"action", "error"}, {"status", 400}, {"code", "ExpiredToken"}});
  EXPECT_EQ(get_error_code(read_object("key")), ErrorCode::kAccessDenied);
}

TEST_F(StoreFaults, reports_message_of_store) {
  add_fault({{"action", "error"}, {"status", 403}});
  const Result<std::string> result = read_object("key");
  ASSERT_FALSE(result);
  EXPECT_THAT(result.error().message, HasSubstr("AccessDenied \"injected fault\""));
}

TEST_F(StoreFaults, repeats_stalled_read) {
  expect_ok(write_object("key", "value"));
  add_fault({{"action", "hold_before"}, {"count", 1}});
  EXPECT_EQ(expect_ok(read_object("key", make_options(20s))), "value");
}

TEST_F(StoreFaults, does_not_retry_conditional_write) {
  const int initial_count = get_request_count("PUT");
  add_fault({{"action", "error"}, {"status", 503}, {"count", 1}});
  EXPECT_EQ(get_error_code(write_object("slot", "1", {.must_be_absent = true})),
            ErrorCode::kThrottled);
  EXPECT_EQ(get_request_count("PUT"), initial_count + 1);
}

TEST_F(StoreFaults, reports_error_for_conditional_write_whose_reply_is_lost) {
  expect_ok(write_object("opens_connection", ""));
  add_fault({{"action", "lose_reply"}, {"count", 1}});
  // libcurl sends a request again if a reused connection closes before the response.
  EXPECT_THAT(get_error_code(write_object("slot", "1", {.must_be_absent = true})),
              AnyOf(ErrorCode::kPreconditionFailed, ErrorCode::kUnavailable));
  EXPECT_EQ(expect_ok(read_object("slot")), "1");
}

TEST_F(StoreFaults, ends_at_deadline_without_reporting_missing_key) {
  for (const char* action : {"error", "disconnect", "hold_before"}) {
    add_fault({{"action", action}, {"status", 503}});
    EXPECT_THAT(get_error_code(read_object("absent", make_options(200ms))),
                AnyOf(ErrorCode::kThrottled, ErrorCode::kUnavailable, ErrorCode::kTimeout));
    remove_faults();
  }
  EXPECT_EQ(get_error_code(read_object("absent")), ErrorCode::kNotFound);
}

TEST_F(StoreFaults, returns_keys_that_were_not_deleted) {
  for (const char* key : {"a", "b", "c"}) expect_ok(write_object(key, ""));
  add_fault({{"action", "fail_delete_key"}, {"key", "db/b"}});
  EXPECT_THAT(expect_ok(run_task(store_->delete_objects({"a", "b", "c"}, make_options()))),
              ElementsAre("b"));
  EXPECT_THAT(expect_ok(list_keys()), ElementsAre("b"));
}

TEST_F(StoreFaults, refuses_store_that_ignores_preconditions) {
  add_fault({{"action", "ignore_preconditions"}});
  expect_refusal("If-None-Match");
}

TEST_F(StoreFaults, refuses_store_that_checks_preconditions_non_atomically) {
  add_fault({{"action", "non_atomic_preconditions"}, {"delay_ms", 500}});
  expect_refusal("atomically");
}

TEST_F(StoreFaults, refuses_faulty_store_whose_throttling_admits_one_racer_at_a_time) {
  add_fault({{"action", "ignore_preconditions"}});
  add_fault({{"action", "error"}, {"status", 503}, {"method", "PUT"}, {"probability", 0.8}});
  expect_refusal("If-None-Match");
}

TEST_F(StoreFaults, refuses_read_only_credentials_for_candidate) {
  store_ = server_.create_client("s3://fenceline/db", "replica", "replica-secret");
  expect_ok(run_task(check_missing_key(*store_)));
  expect_refusal("write permission");
}

TEST_F(StoreFaults, accepts_correct_store_that_throttles_half_of_all_requests) {
  add_fault({{"action", "error"}, {"status", 503}, {"probability", 0.5}});
  const auto start_check = [&](std::size_t index) {
    return index % 2 == 0 ? check_conditional_writes(*store_, *store_) : check_missing_key(*store_);
  };
#if __has_feature(address_sanitizer) || __has_feature(thread_sanitizer)
  // The requests of 200 checks at once would outlast their deadlines.
  constexpr std::size_t kConcurrency = 25;
#else
  constexpr std::size_t kConcurrency = 200;
#endif
  expect_ok(run_task(run_concurrently(200, kConcurrency, start_check)));
}

TEST_F(StoreFaults, does_not_refuse_correct_store_that_loses_replies) {
  add_fault({{"action", "lose_reply"}, {"method", "PUT"}, {"probability", 0.5}});
  for (int round = 0; round < 5; ++round) {
    EXPECT_NE(get_error_code(run_task(check_conditional_writes(*store_, *store_))),
              ErrorCode::kObjectNotInPrerequisiteState);
  }
}

}  // namespace
}  // namespace fenceline
