#include "transfer/table_formats.h"

#include <fnmatch.h>

#include <algorithm>
#include <array>
#include <utility>

namespace fenceline::transfer {
namespace {

namespace fs = std::filesystem;

/// An entry of a table's root directory or partition directory.
struct LogMarker {
  std::string_view format_name;
  std::string_view entry_name;
  /// If set, the entry is a directory that contains a matching name.
  const char* content_pattern = nullptr;
};

constexpr auto kLogMarkers = std::to_array<LogMarker>({
    {"Delta Lake", "_delta_log"},
    {"Hudi", ".hoodie"},
    {"Hudi", ".hoodie_partition_metadata"},
    {"Hudi", ".hoodie_partition_metadata.parquet"},
    {"Iceberg", "metadata", "@(v[0-9]|[0-9][0-9][0-9][0-9][0-9])*.metadata.json*"},
    {"Paimon", "manifest", "manifest-list-*"},
    {"Spark Structured Streaming", "_spark_metadata"},
});

/// The name of a data file or directory of a format whose log is in a database.
struct NameMarker {
  std::string_view format_name;
  const char* pattern;
};

constexpr auto kNameMarkers = std::to_array<NameMarker>({
    {"DuckLake", "ducklake-+([0-9a-f])-*-*-*-+([0-9a-f])?(-delete).parquet"},
    // A write ID is padded to seven digits, which excludes a date.
    {"Hive ACID", "base_[0-9][0-9][0-9][0-9][0-9][0-9][0-9]?(_v*)"},
    {"Hive ACID", "?(delete_)delta_[0-9][0-9][0-9][0-9][0-9][0-9][0-9]_[0-9]*"},
});

bool has_matching_name(const fs::path& path, const char* pattern) {
  return fnmatch(pattern, path.filename().c_str(), FNM_EXTMATCH) == 0;
}

/// An inaccessible entry, such as another user's `/tmp/metadata`, is no marker.
bool has_marker(const fs::path& directory, const LogMarker& marker) {
  const fs::path path = directory / marker.entry_name;
  std::error_code error;
  if (marker.content_pattern == nullptr) return fs::exists(fs::symlink_status(path, error));
  return std::ranges::any_of(fs::directory_iterator(path, error), [&](const fs::path& entry) {
    return has_matching_name(entry, marker.content_pattern);
  });
}

Status check_name(const fs::path& path) {
  for (const NameMarker& marker : kNameMarkers) {
    if (has_matching_name(path, marker.pattern))
      return make_table_format_error(marker.format_name, path.native());
  }
  return {};
}

Status check_markers(const fs::path& path) {
  RETURN_IF_ERROR(check_name(path));
  if (!fs::is_directory(path)) return {};
  for (const LogMarker& marker : kLogMarkers) {
    if (has_marker(path, marker))
      return make_table_format_error(marker.format_name, (path / marker.entry_name).native());
  }
  return {};
}

}  // namespace

Status TableFormatDetector::check_file(const fs::path& file) {
  // Lexical normalization changes the target of `link/..`.
  RETURN_IF_ERROR(check_target(file));
  for (fs::path path = fs::absolute(file).lexically_normal(); path.has_relative_path();) {
    path = path.parent_path();
    if (checked_paths_.contains(path)) break;
    RETURN_IF_ERROR(check_target(path));
  }
  return {};
}

Status TableFormatDetector::check_target(const fs::path& path) {
  // The target of an unlinked file's descriptor is empty.
  std::error_code error;
  for (fs::path target = fs::canonical(path, error);
       !target.empty() && checked_paths_.insert(target).second; target = target.parent_path())
    RETURN_IF_ERROR(check_markers(target));
  return {};
}

Status check_object_url(const std::string& url) {
  for (fs::path path = url, child; !path.empty(); child = std::exchange(path, path.parent_path())) {
    RETURN_IF_ERROR(check_name(path));
    for (const LogMarker& marker : kLogMarkers) {
      if (path.filename() == marker.entry_name &&
          (marker.content_pattern == nullptr || has_matching_name(child, marker.content_pattern)))
        return make_table_format_error(marker.format_name, path.native());
    }
  }
  return {};
}

std::vector<std::string> list_log_key_prefixes() {
  std::vector<std::string> prefixes;
  for (const LogMarker& marker : kLogMarkers)
    prefixes.emplace_back(marker.entry_name).append(marker.content_pattern == nullptr ? "" : "/");
  return prefixes;
}

std::unexpected<Error> make_table_format_error(std::string_view format_name,
                                               std::string_view evidence) {
  return make_error(ErrorCode::kFeatureNotSupported,
                    "belongs to a table with a transaction log ({}, identified by {:?}), so it may "
                    "hold deleted rows; export the table to plain Parquet or CSV in another "
                    "directory first",
                    format_name, evidence);
}

}  // namespace fenceline::transfer
