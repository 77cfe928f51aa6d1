#pragma once

#include <string>

#include "log/effects.h"
#include "log/log_state.h"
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

  /// Sees each effect of the protocol before it is performed.
  virtual void intercept_effect(Effect& /*effect*/, const LogState& /*state*/) const {}
};

}  // namespace fenceline::simulator
