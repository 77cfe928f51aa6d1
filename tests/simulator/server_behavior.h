#pragma once

#include <string>

#include "log/effects.h"
#include "log/log_state.h"
#include "replication/probe_messages.pb.h"
#include "simulator/checker.h"
#include "simulator/table_model.h"

namespace fenceline::simulator {

/// The decisions that a server makes around the protocol. This class makes them correctly. A test
/// overrides one to plant a defect, and so shows that the checker detects it.
class ServerBehavior {
 public:
  virtual ~ServerBehavior() = default;

  /// Returns the changes that the server applies in addition to the commits up to `state`.
  virtual std::vector<TableChange> get_early_changes(const LogState& /*state*/) const { return {}; }

  /// `path` names `object` by its table and its position in the table's tree.
  virtual std::string make_cache_key(const std::string& /*path*/, const ModelObject& object) const {
    return object.key;
  }

  /// Returns the version that a query reads if the one that it pinned is unreadable, or null.
  virtual const ModelObject* choose_fallback(const ModelObject* /*last_read_version*/) const {
    return nullptr;
  }

  virtual bool waits_for_uploads() const { return true; }
  /// Whether a follower keeps an unconfirmed slot until its confirmation, instead of applying it.
  virtual bool waits_for_confirmation() const { return true; }

  /// Sees each effect of the protocol before it is performed.
  virtual void intercept_effect(Effect& /*effect*/, const LogState& /*state*/) const {}
  /// Sees the result of each effect before the protocol does. `key` is that of `get_key`.
  virtual void intercept_result(const std::string& /*key*/, EffectResult& /*result*/) const {}

  /// Sees each answer to a probe on its arrival, at `local_time` on the receiver's clock.
  virtual void intercept_answer(proto::PositionAnswer& /*answer*/, TimePoint /*local_time*/) const {
  }

  /// Whether a probe that is lost counts as an answer from a candidate without a store.
  virtual bool ignores_silent_candidates() const { return false; }

  /// Sees the bucket at each check of `HistoryFault::kReplacedSlots`, as a command would.
  virtual void inspect_bucket(const Bucket& /*bucket*/) const {}
};

}  // namespace fenceline::simulator
