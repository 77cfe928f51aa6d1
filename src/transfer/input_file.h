#pragma once

#include <arrow/io/file.h>

#include <filesystem>
#include <span>
#include <vector>

#include "common/result.h"

namespace fenceline::transfer {

/// An input whose content can be read several times. Content that is not in a regular file is in a
/// temporary file without a name, which the kernel deletes with the last copy of this object.
class InputFile {
 public:
  /// Reads a pipe, or standard input for `-`, to its end.
  static Result<InputFile> open(const std::filesystem::path& name);

  /// Returns the input itself unless it starts with the magic number of gzip or zstd.
  Result<InputFile> decompress() const;
  bool is_parquet() const;

  /// As the user named it.
  const std::filesystem::path& get_name() const { return name_; }
  /// A regular file.
  const std::filesystem::path& get_content_path() const { return content_path_; }

 private:
  explicit InputFile(const std::filesystem::path& name) : name_(name), content_path_(name) {}

  static Result<InputFile> create_temporary(const std::filesystem::path& name);
  bool starts_with(std::string_view magic_number) const;

  std::filesystem::path name_;
  std::filesystem::path content_path_;
  std::shared_ptr<arrow::io::FileOutputStream> temporary_file_;
};

/// Opens `paths`, and replaces each directory with the data files below it, in the order of their
/// names. Errors name their path.
Result<std::vector<InputFile>> open_input_files(std::span<const std::filesystem::path> paths);

}  // namespace fenceline::transfer
