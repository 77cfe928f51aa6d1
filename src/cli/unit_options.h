#pragma once

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <string>

#include "common/clock.h"

/// Options whose value has a unit. The variable holds the default, and must outlive the parsing.
namespace fenceline {

CLI::Option* add_duration_option(CLI::App& command, const std::string& name, Duration& duration,
                                 const std::string& description, Duration minimum = {});

template <typename T>
CLI::Option* add_size_option(CLI::App& command, const std::string& name, T& size,
                             const std::string& description) {
  return command.add_option(name, size, description)
      ->transform(CLI::AsSizeValue(true).description(""))
      ->type_name("SIZE")
      ->default_str(fmt::format("{}MiB", size >> 20));
}

}  // namespace fenceline
