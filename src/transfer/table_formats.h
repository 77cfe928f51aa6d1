#pragma once

#include <filesystem>
#include <set>
#include <string_view>
#include <vector>

#include "common/result.h"

/// Recognizes the data files of table formats with a transaction log, such as Delta Lake. Only the
/// log says which files and rows are current, so no subset of those files may be imported.
namespace fenceline::transfer {

/// Examines each directory once.
class TableFormatDetector {
 public:
  /// Fails if `file` is inside such a table, with or without resolving each symbolic link.
  [[nodiscard]] Status check_file(const std::filesystem::path& file);

 private:
  /// Checks the target of `path`, and each directory above that target.
  Status check_target(const std::filesystem::path& path);

  std::set<std::filesystem::path> checked_paths_;
};

/// Fails if the object `url` is a data file of such a table by its name, or belongs to its log.
[[nodiscard]] Status check_object_url(const std::string& url);

/// Returns how the keys of those logs begin, relative to a directory above the data files.
std::vector<std::string> list_log_key_prefixes();

/// `evidence` is the path or the metadata key that identifies the format.
std::unexpected<Error> make_table_format_error(std::string_view format_name,
                                               std::string_view evidence);

}  // namespace fenceline::transfer
