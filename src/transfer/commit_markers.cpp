#include "transfer/commit_markers.h"

#include <fnmatch.h>

#include <nlohmann/json.hpp>

namespace fenceline::transfer {
namespace {

namespace fs = std::filesystem;

/// Returns an empty string if the name of `path` has none.
std::string find_transaction_id(const fs::path& path) {
  constexpr std::string_view kPrefix = "-tid-";
  const std::string name = path.filename();
  const std::size_t offset = name.find(kPrefix);
  if (offset == std::string::npos) return "";
  const std::size_t start = offset + kPrefix.size();
  return name.substr(start, name.find_first_not_of("0123456789", start) - start);
}

fs::path make_sibling_path(fs::path path, const std::string& name) {
  return path.replace_filename(name);
}

/// Omits the extensions of a job's file, which change if the user decompresses it.
fs::path normalize_path(const fs::path& path) {
  const std::string name = path.filename();
  if (find_transaction_id(path).empty()) return path;
  std::size_t end = name.find('.', name.find("-tid-"));
  // In a partitioned export, a point also precedes the number of a task's file, as in `.c001.csv`.
  if (end != std::string::npos && fnmatch(".c[0-9]*", name.c_str() + end, 0) == 0)
    end = name.find('.', end + 1);
  return make_sibling_path(path, name.substr(0, end));
}

}  // namespace

bool CommitMarkers::is_marker(const fs::path& path) {
  return fnmatch("_@(started|committed)_?(vacuum)+([0-9])", path.filename().c_str(),
                 FNM_EXTMATCH) == 0;
}

bool CommitMarkers::has_transaction_id(const fs::path& path) {
  return !find_transaction_id(path).empty();
}

void CommitMarkers::add_marker(const fs::path& path, std::string_view content) {
  marker_paths_.insert(path);
  const auto document = nlohmann::json::parse(content, nullptr, /*allow_exceptions=*/false);
  const auto add_paths = [&](const char* key, std::set<fs::path>& paths) {
    if (!document.contains(key)) return;
    for (const nlohmann::json& name : document[key]) {
      if (name.is_string())
        paths.insert(normalize_path(make_sibling_path(path, name.get<std::string>())));
    }
  };
  add_paths("added", added_paths_);
  add_paths("removed", removed_paths_);
}

Status CommitMarkers::check_file(const fs::path& path) const {
  const auto has_marker = [&](const std::string& prefix) {
    return marker_paths_.contains(make_sibling_path(path, prefix + find_transaction_id(path)));
  };
  const bool is_removed = removed_paths_.contains(normalize_path(path));
  // VACUUM also deletes the markers of old commits.
  if (!is_removed && (added_paths_.contains(normalize_path(path)) ||
                      (!has_marker("_started_") && !has_marker("_committed_"))))
    return {};
  return make_error(ErrorCode::kDataException,
                    "the _started_ and _committed_ markers of its directory show that {} is {}; "
                    "run VACUUM on that directory in Databricks, or list only the current files",
                    path.string(), is_removed ? "overwritten" : "not committed");
}

Status CommitMarkers::add_input(const fs::path& path) {
  if (!has_transaction_id(path)) return {};
  const fs::path& first_path = inputs_.try_emplace(normalize_path(path), path).first->second;
  if (first_path == path) return {};
  return make_error(
      ErrorCode::kDataException,
      "{} and {} are copies of one file of a Databricks job; remove one, or list only "
      "the other",
      first_path.string(), path.string());
}

}  // namespace fenceline::transfer
