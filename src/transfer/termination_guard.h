#pragma once

#include <string>

namespace fenceline::transfer {

struct TerminationActions {
  /// Written to standard error.
  std::string message;
  /// Deleted, unless empty.
  std::string temporary_path;
};

/// While it exists, SIGHUP, SIGINT, SIGQUIT and SIGTERM perform `actions` before they terminate the
/// process. An ignored signal stays ignored. At most one guard exists at a time.
class TerminationGuard {
 public:
  explicit TerminationGuard(TerminationActions actions);
  TerminationGuard(const TerminationGuard&) = delete;
  TerminationGuard& operator=(const TerminationGuard&) = delete;
  ~TerminationGuard();

 private:
  const TerminationActions actions_;
};

/// Ignores those signals for the rest of the process.
void ignore_termination_signals();

}  // namespace fenceline::transfer
