// What Fenceline assumes about an object store, checked against each store that the tests use.

#include <gmock/gmock.h>

#include "common/cryptography.h"
#include "object_store/store_checks.h"
#include "store_server.h"
#include "support/memory_object_store.h"
#include "support/result_matchers.h"

namespace fenceline {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

/// The parameter is "emulator", "minio" or "memory".
class StoreContract : public testing::TestWithParam<std::string>, protected BlockingStoreClient {
 protected:
  StoreContract() {
    if (GetParam() == "memory") {
      store_ = std::make_unique<MemoryObjectStore>();
      return;
    }
    server_.emplace(GetParam() == "minio" ? StoreProgram::kMinio : StoreProgram::kEmulator);
    store_ = server_->create_client();
  }

  Result<SharedBytes> read_range(const std::string& key, ByteRange range) {
    return run_task(store_->read_range(key, range, make_options()));
  }

  std::vector<std::string> delete_objects(const std::vector<std::string>& keys) {
    return expect_ok(run_task(store_->delete_objects(keys, make_options())));
  }

  std::optional<StoreServer> server_;
};

TEST_P(StoreContract, reads_latest_write_of_any_size) {
  for (const std::size_t size : {1, 0, 70'000, 9'000'000, 3}) {
    const std::string value = generate_random_bytes(size);
    const EntityTag entity_tag = expect_ok(write_object("key", value));
    const ObjectContent content = expect_ok(run_task(store_->read_object("key", make_options())));
    EXPECT_TRUE(content.bytes.get_view() == value) << "size=" << size;
    EXPECT_EQ(content.entity_tag, entity_tag);
  }
}

TEST_P(StoreContract, reads_exact_ranges) {
  expect_ok(write_object("key", "0123456789"));
  EXPECT_EQ(expect_ok(read_range("key", {2, 3})).get_view(), "234");
  EXPECT_EQ(expect_ok(read_range("key", {0, 10})).get_view(), "0123456789");
  EXPECT_EQ(expect_ok(read_range("key", {9, 1})).get_view(), "9");
  EXPECT_EQ(expect_ok(read_range("key", {4, 0})).get_view(), "");
  EXPECT_EQ(get_error_code(read_range("key", {9, 2})), ErrorCode::kOutOfRange);
  EXPECT_EQ(get_error_code(read_range("key", {10, 1})), ErrorCode::kOutOfRange);
  EXPECT_EQ(get_error_code(read_range("absent", {0, 1})), ErrorCode::kNotFound);
}

TEST_P(StoreContract, enforces_preconditions) {
  const EntityTag first = expect_ok(write_object("key", "1", {.must_be_absent = true}));
  EXPECT_EQ(get_error_code(write_object("key", "2", {.must_be_absent = true})),
            ErrorCode::kPreconditionFailed);
  expect_ok(write_object("key", "3", {.expected_entity_tag = first}));
  EXPECT_EQ(get_error_code(write_object("key", "4", {.expected_entity_tag = first})),
            ErrorCode::kPreconditionFailed);
  EXPECT_EQ(expect_ok(read_object("key")), "3");
  delete_objects({"key"});
  expect_ok(write_object("key", "5", {.must_be_absent = true}));
}

TEST_P(StoreContract, passes_start_up_checks_and_removes_probes) {
  expect_ok(run_task(check_missing_key(*store_)));
  expect_ok(run_task(check_conditional_writes(*store_, *store_)));
  EXPECT_THAT(expect_ok(list_keys()), IsEmpty());
}

TEST_P(StoreContract, preserves_keys_with_reserved_characters) {
  const std::string key = "a b/ü+&<>%20?#=\"'~*.parquet";
  expect_ok(write_object(key, "value"));
  EXPECT_EQ(expect_ok(read_object(key)), "value");
  EXPECT_THAT(expect_ok(list_keys("a b/ü+&")), ElementsAre(key));
  EXPECT_THAT(delete_objects({key, "absent"}), IsEmpty());
  EXPECT_EQ(get_error_code(read_object(key)), ErrorCode::kNotFound);
}

TEST_P(StoreContract, lists_and_deletes_more_keys_than_one_request_holds) {
  std::vector<std::string> keys;
  std::vector<Task<Result<EntityTag>>> writes;
  for (int index = 0; index < 1100; ++index) {
    keys.push_back(fmt::format("log/{:04}", index));
    writes.push_back(store_->write_object(keys.back(), SharedBytes("abc"), {}, make_options()));
  }
  expect_ok(run_task(await_all(std::move(writes), 32)));
  expect_ok(write_object("other", ""));
  EXPECT_EQ(expect_ok(list_keys("log/")), keys);
  EXPECT_EQ(expect_ok(list_keys("log/", keys[4])), std::vector(keys.begin() + 5, keys.end()));
  EXPECT_EQ(expect_ok(run_task(store_->list_objects(keys[0], "", make_options()))).at(0).size, 3);
  EXPECT_THAT(delete_objects({}), IsEmpty());
  EXPECT_THAT(delete_objects(keys), IsEmpty());
  EXPECT_THAT(expect_ok(list_keys()), ElementsAre("other"));
}

INSTANTIATE_TEST_SUITE_P(, StoreContract, testing::Values("emulator", "minio", "memory"),
                         [](const auto& test) { return test.param; });

class S3Contract : public StoreContract {};

TEST_P(S3Contract, isolates_databases_by_prefix) {
  expect_ok(write_object("key", "value"));
  store_ = server_->create_client("s3://fenceline/d");
  EXPECT_THAT(expect_ok(list_keys()), IsEmpty());
  store_ = server_->create_client("s3://fenceline");
  EXPECT_THAT(expect_ok(list_keys()), ElementsAre("db/key"));
}

TEST_P(S3Contract, reports_neither_missing_bucket_nor_wrong_secret_as_missing_key) {
  store_ = server_->create_client("s3://absent/db");
  EXPECT_EQ(get_error_code(read_object("key")), ErrorCode::kUnavailable);
  store_ = server_->create_client("s3://fenceline/db", "candidate", "incorrect");
  EXPECT_EQ(get_error_code(read_object("key")), ErrorCode::kAccessDenied);
  EXPECT_EQ(get_error_code(run_task(check_missing_key(*store_))),
            ErrorCode::kObjectNotInPrerequisiteState);
}

INSTANTIATE_TEST_SUITE_P(, S3Contract, testing::Values("emulator", "minio"),
                         [](const auto& test) { return test.param; });

}  // namespace
}  // namespace fenceline
