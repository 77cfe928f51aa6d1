#include <gtest/gtest.h>

#include "cache/object_cache.h"
#include "replication/replication_status.h"
#include "residency/pool_state.h"
#include "sql/engine/query_engine.h"
#include "sql/engine/session_functions.h"
#include "support/memory_object_store.h"
#include "support/result_matchers.h"

namespace fenceline {
namespace {

/// A primary with two replicas that own no range.
class PoolFunctionsTest : public testing::Test, public ReplicationStatus {
 public:
  ServerRole get_role() const override { return ServerRole::kPrimary; }
  bool is_takeover_imminent() const override { return false; }
  Duration get_staleness() const override { return {}; }
  Status check_staleness() const override { return {}; }
  Task<Status> wait_for_confirmation() const override { co_return Status(); }
  Task<Status> confirm_unknown_outcomes() override { co_return Status(); }
  Task<Result<Lsn>> fetch_latest_lsn(Deadline) override { co_return Lsn(); }
  std::vector<PendingChange> get_pending_changes() const override { return {}; }
  std::vector<ReplicaStatus> get_replicas() const override {
    return {{"replica-1", "127.0.0.1:1"}, {"replica-2", "127.0.0.1:2"}};
  }

 protected:
  std::shared_ptr<const PoolState> make_state(std::string_view draining_name,
                                              TimePoint listing_time) const {
    auto state = std::make_shared<PoolState>();
    state->listing_time = listing_time;
    for (const ReplicaStatus& replica : get_replicas()) {
      const auto member_state = std::make_shared<MemberState>();
      member_state->member.is_draining = replica.name == draining_name;
      state->members[compute_member_id(expect_ok(parse_network_address(replica.peer_address)))] =
          member_state;
    }
    return state;
  }

  void drain_replica(const std::string& name) const {
    const auto authorization = std::make_shared<SessionAuthorization>();
    authorization->is_superuser = true;
    StatementContext context;
    context.authorization = authorization;
    for (const SessionFunction& function : declare_pool_functions()) {
      if (function.declaration.starts_with("fenceline_drain_replica("))
        function.evaluate({context, services_, nullptr, nullptr, {name}});
    }
  }

  MemoryObjectStore store_;
  ObjectCache cache_{store_, nullptr, {}};
  EngineServices services_{cache_, *this};
};

TEST_F(PoolFunctionsTest, drain_ignores_a_state_from_before_the_call) {
  for (const std::string_view restarted_name : {"replica-1", "replica-2"}) {
    int read_count = 0;
    bool is_drain_requested = false;
    services_.pool_commands.request_drain = [&](MemberId) { is_drain_requested = true; };
    services_.get_pool_state = [&] {
      // The first two states have the drain of that replica's previous process.
      if (++read_count <= 2) return make_state(restarted_name, TimePoint());
      return make_state(is_drain_requested ? "replica-1" : "", Clock::now());
    };
    EXPECT_NO_THROW(drain_replica("replica-1")) << restarted_name;
    EXPECT_TRUE(is_drain_requested) << restarted_name;
  }
}

}  // namespace
}  // namespace fenceline
