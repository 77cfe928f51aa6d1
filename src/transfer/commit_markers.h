#pragma once

#include <filesystem>
#include <map>
#include <set>
#include <string_view>

#include "common/result.h"

namespace fenceline::transfer {

/// The markers that Databricks writes beside plain files. A job creates `_started_ID`, then files
/// with `-tid-ID-` in their names, and then `_committed_ID`, a JSON object with the arrays `added`
/// and `removed`. The files of failed tasks and overwritten ones stay until a VACUUM.
class CommitMarkers {
 public:
  static bool is_marker(const std::filesystem::path& path);
  static bool has_transaction_id(const std::filesystem::path& path);

  /// `path` satisfies `is_marker`. A `content` that is no such JSON object lists no files.
  void add_marker(const std::filesystem::path& path, std::string_view content);
  /// Fails if a marker in the directory of `path` shows that it is overwritten or uncommitted.
  [[nodiscard]] Status check_file(const std::filesystem::path& path) const;
  /// Records `path` as an input. Fails if an earlier one is the same file of a job with other
  /// extensions, as after a decompression that keeps the original.
  [[nodiscard]] Status add_input(const std::filesystem::path& path);

 private:
  std::set<std::filesystem::path> marker_paths_;
  std::set<std::filesystem::path> added_paths_;
  std::set<std::filesystem::path> removed_paths_;
  /// By the path without its extensions.
  std::map<std::filesystem::path, std::filesystem::path> inputs_;
};

}  // namespace fenceline::transfer
