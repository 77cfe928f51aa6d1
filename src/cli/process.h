#pragma once

#include <sys/types.h>

#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "common/clock.h"
#include "common/result.h"

namespace fenceline {

struct ProcessCommand {
  /// The first one is the path of the program.
  std::vector<std::string> arguments;
  /// Added to this process's environment. Secrets go here, never in `arguments`.
  std::map<std::string, std::string> environment;
};

/// A process that outlives its parent. `directory` holds its output and its process ID, and only
/// its owner can access it.
class BackgroundProcess {
 public:
  explicit BackgroundProcess(std::filesystem::path directory) : directory_(std::move(directory)) {}

  [[nodiscard]] Status start(const ProcessCommand& command) const;

  /// Returns nothing unless the process that `start` created in this directory still runs.
  std::optional<pid_t> find_process_id() const;

  /// Does nothing unless the process runs.
  void send_signal(int signal_number) const;

  /// Kills the process if it still runs at `deadline`.
  void wait_for_exit(Deadline deadline) const;

  std::filesystem::path get_log_path() const { return directory_ / "output.log"; }
  std::string read_last_log_line() const;

 private:
  std::filesystem::path directory_;
};

}  // namespace fenceline
