#pragma once

#include <CLI/App.hpp>

namespace fenceline {

/// Lets each option of `command` also come from a variable, such as FENCELINE_MEMORY_CACHE, or
/// from the TOML file that --config names. An argument overrides a variable, which overrides the
/// file. Call it after adding the options, which must take their last value. A command that allows
/// extra arguments also ignores unknown keys.
void add_option_sources(CLI::App& command);

}  // namespace fenceline
