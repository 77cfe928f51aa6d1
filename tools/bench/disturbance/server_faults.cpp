#include "bench/disturbance/server_faults.h"

#include <csignal>

namespace fenceline::bench {
namespace {

using namespace std::chrono_literals;

class SlowReplica final : public Disturbance {
 public:
  SlowReplica(const DisturbanceContext& context, const LocalServer& replica)
      : context_(context), replica_(replica) {}

  Status start_disturbance() override {
    context_.measurement.get_record().faulty_replicas.push_back(replica_.replica_number);
    thread_ = std::jthread([process_id = replica_.process_id](const std::stop_token& stop_token) {
      while (!stop_token.stop_requested() && kill(process_id, SIGSTOP) == 0) {
        std::this_thread::sleep_for(40ms);
        kill(process_id, SIGCONT);
        std::this_thread::sleep_for(10ms);
      }
    });
    return {};
  }

  Status stop_disturbance() override {
    thread_ = {};
    return {};
  }

 private:
  DisturbanceContext context_;
  const LocalServer& replica_;
  std::jthread thread_;
};

class StoreOutage final : public Disturbance {
 public:
  explicit StoreOutage(const DisturbanceContext& context) : context_(context) {}
  ~StoreOutage() override { std::ignore = remove_rule(); }

  Status start_disturbance() override {
    const nlohmann::json rule = {
        {"action", context_.options.disturbance.stalls_store ? "hold_before" : "disconnect"}};
    ASSIGN_OR_RETURN(const nlohmann::json reply,
                     call_admin_api(context_.cluster, "faults", rule.dump(), "POST"));
    rule_path_ = fmt::format("faults/{}?discard", reply.at("id").get<std::string>());
    return {};
  }

  Status stop_disturbance() override { return remove_rule(); }

 private:
  Status remove_rule() {
    if (!rule_path_.empty())
      RETURN_IF_ERROR(
          call_admin_api(context_.cluster, std::exchange(rule_path_, {}), {}, "DELETE"));
    return {};
  }

  DisturbanceContext context_;
  /// Empty outside the outage.
  std::string rule_path_;
};

}  // namespace

std::unique_ptr<Disturbance> make_slow_replica(const DisturbanceContext& context,
                                               const LocalServer& replica) {
  return std::make_unique<SlowReplica>(context, replica);
}

std::unique_ptr<Disturbance> make_store_outage(const DisturbanceContext& context) {
  return std::make_unique<StoreOutage>(context);
}

}  // namespace fenceline::bench
