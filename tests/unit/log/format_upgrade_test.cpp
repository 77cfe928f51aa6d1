#include "log/format_upgrade.h"

#include <gtest/gtest.h>

#include "common/concurrency.h"
#include "log/database_identity.h"
#include "log/log_format.h"
#include "support/memory_object_store.h"
#include "support/result_matchers.h"

namespace fenceline {
namespace {

/// As release 2 declares them.
constexpr StoredFormat kOldLeaseFormat{"FLLE", "lease"};
constexpr StoredFormat kOldIdentityFormat{"FLID", "identity"};

/// The `identity` and an unreleased `lease` of release 2.
class FormatUpgradeTest : public testing::Test {
 protected:
  FormatUpgradeTest() {
    proto::DatabaseIdentity identity;
    identity.set_incarnation(100);
    identity.set_peer_secret("secret");
    const SharedBytes bytes(encode_envelope(kOldIdentityFormat, identity));
    expect_ok(run_to_completion(write_object(kIdentityKey, bytes)));
    lease_.set_incarnation(100);
    lease_.set_epoch(1);
    lease_.set_period_ms(3'600'000);
    expect_ok(run_to_completion(renew_old_lease()));
  }

  Task<Status> write_object(std::string_view key, SharedBytes bytes) {
    const WriteCondition unconditional;
    CO_RETURN_IF_ERROR(co_await store_.write_object(std::string(key), bytes, unconditional, {}));
    co_return Status();
  }

  Task<Status> renew_old_lease() {
    lease_.set_renewal_count(lease_.renewal_count() + 1);
    return write_object(kLeaseKey, SharedBytes(encode_envelope(kOldLeaseFormat, lease_)));
  }

  Task<Status> delete_lease() {
    const std::vector<std::string> keys{std::string(kLeaseKey)};
    CO_RETURN_IF_ERROR(co_await store_.delete_objects(keys, {}));
    co_return Status();
  }

  DatabaseIdentity read_identity() {
    return expect_ok(run_to_completion(load_identity(store_, nullptr)));
  }

  MemoryObjectStore store_;
  proto::Lease lease_;
};

TEST_F(FormatUpgradeTest, refuses_a_running_primary_of_an_earlier_release) {
  store_.before_read = [this] { return renew_old_lease(); };
  EXPECT_EQ(get_error_code(run_to_completion(wait_for_upgraded_or_idle_lease(store_))),
            ErrorCode::kUnsupportedFormatVersion);
  EXPECT_EQ(get_error_code(run_to_completion(upgrade_identity(store_, store_))),
            ErrorCode::kUnsupportedFormatVersion);
  EXPECT_TRUE(read_identity().has_earlier_format);
}

TEST_F(FormatUpgradeTest, accepts_a_released_lease_at_once_and_another_after_its_period) {
  lease_.set_is_released(true);
  expect_ok(run_to_completion(renew_old_lease()));
  expect_ok(run_to_completion(wait_for_upgraded_or_idle_lease(store_)));
  EXPECT_EQ(store_.get_read_count(), 1);
  lease_.set_is_released(false);
  lease_.set_period_ms(1);
  expect_ok(run_to_completion(renew_old_lease()));
  expect_ok(run_to_completion(wait_for_upgraded_or_idle_lease(store_)));
  EXPECT_EQ(store_.get_read_count(), 3);
}

TEST_F(FormatUpgradeTest, does_not_take_a_deleted_lease_for_a_running_primary) {
  lease_.set_period_ms(1);
  store_.before_read = [this] {
    return store_.get_read_count() == 1 ? renew_old_lease() : delete_lease();
  };
  expect_ok(run_to_completion(wait_for_upgraded_or_idle_lease(store_)));
}

TEST_F(FormatUpgradeTest, rewrites_identity_only_after_the_lease) {
  store_.before_read = [this] {
    const bool is_acquired = store_.get_read_count() > 1;
    return write_object(kLeaseKey, is_acquired
                                       ? encode_log_object(lease_)
                                       : SharedBytes(encode_envelope(kOldLeaseFormat, lease_)));
  };
  expect_ok(run_to_completion(upgrade_identity(store_, store_)));
  EXPECT_EQ(store_.get_read_count(), 3);
  const DatabaseIdentity identity = read_identity();
  EXPECT_FALSE(identity.has_earlier_format);
  EXPECT_EQ(identity.incarnation, IncarnationId{100});
  EXPECT_EQ(identity.peer_secret, "secret");
}

TEST_F(FormatUpgradeTest, shows_release_2_a_lease_of_another_incarnation) {
  const SharedBytes bytes = encode_log_object(lease_);
  EXPECT_EQ(expect_ok(decode_log_object<proto::Lease>(bytes)).incarnation(), 100);
  proto::Lease old_view;
  expect_ok(decode_envelope(kOldLeaseFormat, bytes.get_view(), old_view));
  EXPECT_NE(old_view.incarnation(), 100);
  EXPECT_NE(old_view.incarnation(), 0);
}

}  // namespace
}  // namespace fenceline
