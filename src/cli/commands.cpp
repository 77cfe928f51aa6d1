#include "cli/commands.h"

#include <CLI/CLI.hpp>
#include <stdexcept>

namespace fenceline {

void set_action(CLI::App& command, std::function<Status()> run) {
  command.callback([run = std::move(run)] {
    const Status status = run();
    if (status) return;
    const Error& error = status.error();
    throw std::runtime_error(error.detail.empty() ? error.message
                                                  : error.message + '\n' + error.detail);
  });
}

}  // namespace fenceline
