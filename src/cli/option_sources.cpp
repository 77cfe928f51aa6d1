#include "cli/option_sources.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/strip.h>
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <cmath>
#include <fstream>
#include <set>
#include <sstream>

namespace fenceline {
namespace {

constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";

std::string format_variable_name(std::string_view option_name) {
  return "FENCELINE_" + absl::AsciiStrToUpper(absl::StrReplaceAll(option_name, {{"-", "_"}}));
}

/// CLI11 would ignore a variable with an invalid value. A value added here is validated.
void apply_variables(CLI::App& command) {
  for (CLI::Option* option : command.get_options()) {
    if (option->get_envname().empty()) continue;
    const char* value = std::getenv(option->get_envname().c_str());
    if (value != nullptr && *value != '\0') option->add_result(value);
  }
}

/// CLI11's `set_config` works only for the root command, and ranks the file above variables.
void apply_file(CLI::App& command, const std::string& path) {
  const std::ifstream file(path);
  if (!file) throw CLI::FileError::Missing(path);
  const std::string text = (std::ostringstream() << file.rdbuf()).str();
  std::istringstream stream{std::string(absl::StripPrefix(text, kByteOrderMark))};
  std::set<const CLI::Option*> assigned_options;
  for (const CLI::ConfigItem& item : CLI::ConfigTOML().from_config(stream)) {
    if (item.name == "++" || item.name == "--") continue;  // The bounds of a section.
    const std::string key = item.fullname();
    CLI::Option* option =
        command.get_option_no_throw("--" + absl::StrReplaceAll(key, {{"_", "-"}}));
    if (option == nullptr && command.get_allow_extras()) continue;
    if (option == nullptr || !option->get_configurable()) {
      throw CLI::ConfigError(fmt::format("{}: unknown key \"{}\"", path, key));
    }
    if (!assigned_options.insert(option).second) {
      throw CLI::ConfigError(fmt::format("{}: key \"{}\" is repeated", path, key));
    }
    if (item.inputs.size() != 1) {
      throw CLI::ConfigError(
          fmt::format("{}: key \"{}\" has {} values, expected 1", path, key, item.inputs.size()));
    }
    if (option->empty()) option->add_result(item.inputs);
  }
}

/// CLI11 converts an empty value to 0 or false, and its range checks accept NaN.
void reject_undefined_numbers(CLI::Option& option) {
  const std::string type_name = option.get_type_name();
  for (const std::string_view type : {"INT", "UINT", "FLOAT", "BOOLEAN"}) {
    if (!type_name.starts_with(type)) continue;
    option.check([](const std::string& text) {
      const bool is_undefined = text.empty() || std::isnan(std::strtod(text.c_str(), nullptr));
      return is_undefined ? fmt::format("\"{}\" is not a valid value", text) : "";
    });
  }
}

}  // namespace

void add_option_sources(CLI::App& command) {
  command
      .add_option_function<std::string>(
          "--config", [&command](const std::string& path) { apply_file(command, path); },
          "TOML file with options, such as memory-cache = \"2GiB\"")
      ->type_name("FILE")
      ->configurable(false)
      ->callback_priority(CLI::CallbackPriority::PreRequirementsCheck);
  for (CLI::Option* option : command.get_options()) {
    if (option == command.get_help_ptr()) continue;
    reject_undefined_numbers(*option);
    option->envname(format_variable_name(option->get_lnames()[0]));
  }
  command.preparse_callback([&command](std::size_t) { apply_variables(command); });
}

}  // namespace fenceline
