#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <span>
#include <vector>

#include "common/result.h"

namespace arrow::io {
class FileOutputStream;
class ReadableFile;
}  // namespace arrow::io

namespace fenceline::transfer {

/// An input whose content can be read several times. Content that is not in a regular file is in a
/// temporary file without a name, which the kernel deletes with the last copy of this object.
class InputFile {
 public:
  using ContentSink = std::function<Status(std::string_view)>;
  /// Passes a remote file's content to the sink, in order. Thread-safe.
  using Download = std::function<Status(const ContentSink&)>;

  /// Reads a pipe, or standard input for `-`, to its end.
  static Result<InputFile> open(const std::filesystem::path& name);
  /// It has no content until `pin_content` has called `download`.
  static InputFile open_remote(const std::string& url, std::uintmax_t size, Download download);

  /// Returns an input that keeps referring to the same file if another is renamed to its name.
  Result<InputFile> pin_content() const;
  /// Fails if the size or the modification time of the content has changed since `open`.
  [[nodiscard]] Status check_unchanged() const;
  /// Returns the input itself unless it starts with the magic number of gzip or zstd.
  Result<InputFile> decompress() const;
  /// Fails for text from a pipe that ends inside a line. Applies to a result of `decompress`.
  [[nodiscard]] Status check_complete() const;
  bool is_parquet() const;
  bool is_remote() const { return download_ != nullptr; }

  /// As the user named it.
  const std::filesystem::path& get_name() const { return name_; }
  /// A regular file.
  const std::filesystem::path& get_content_path() const { return content_path_; }
  /// At the time of `open`.
  std::uintmax_t get_size() const { return version_.size; }

 private:
  struct Version {
    std::uintmax_t size = 0;
    std::filesystem::file_time_type modification_time;

    friend bool operator==(const Version&, const Version&) = default;
  };

  explicit InputFile(const std::filesystem::path& name) : name_(name), content_path_(name) {}

  static Result<InputFile> create_temporary(const std::filesystem::path& name);
  static Result<InputFile> copy_stream(const std::filesystem::path& name);
  Version read_version() const;
  /// A negative `offset` counts from the end.
  bool has_bytes(std::string_view expected, std::streamoff offset = 0) const;

  std::filesystem::path name_;
  std::filesystem::path content_path_;
  Version version_;
  bool is_from_pipe_ = false;
  Download download_;
  std::shared_ptr<arrow::io::ReadableFile> pinned_file_;
  std::shared_ptr<arrow::io::FileOutputStream> temporary_file_;
};

inline bool is_object_url(const std::filesystem::path& path) {
  return path.native().starts_with("s3://");
}

/// Hive, Spark and Arrow treat these as metadata: `_SUCCESS`, `_temporary`, `.part-0.crc`.
/// A directory such as `_day=1` has data. A `.partial` file is an unfinished export.
bool is_auxiliary_name(std::string_view name, bool is_directory);

/// Whether the file is a directory marker, or the output of a Hive or Spark task without rows. Any
/// other empty file may result from a failed export.
bool is_empty_placeholder(const std::filesystem::path& path, std::uintmax_t size);

/// Opens `paths`, and replaces each directory with the data files below it, in the order of their
/// names. Errors name their path.
Result<std::vector<InputFile>> open_input_files(std::span<const std::filesystem::path> paths);

}  // namespace fenceline::transfer
