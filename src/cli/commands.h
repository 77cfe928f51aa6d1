#pragma once

#include <CLI/App.hpp>
#include <functional>

#include "common/result.h"

namespace fenceline {

/// Makes `command` call `run` once its options are parsed. An error ends the program with exit
/// status 1.
void set_action(CLI::App& command, std::function<Status()> run);

void add_serve_command(CLI::App& program);
void add_proxy_command(CLI::App& program);
void add_cluster_commands(CLI::App& program);
void add_transfer_commands(CLI::App& program);
void add_backup_command(CLI::App& program);
void add_verify_command(CLI::App& program);
void add_reincarnate_command(CLI::App& program);

}  // namespace fenceline
