#include "transfer/input_file.h"

#include <arrow/io/compressed.h>
#include <arrow/io/file.h>
#include <arrow/util/compression.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <map>

#include "transfer/arrow_status.h"
#include "transfer/commit_markers.h"
#include "transfer/system_error.h"
#include "transfer/table_formats.h"

namespace fenceline::transfer {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kBufferSize = 1 << 20;

void list_data_files(const fs::path& directory, std::vector<fs::path>& paths) {
  for (const fs::directory_entry& entry : fs::directory_iterator(directory)) {
    if (is_auxiliary_name(entry.path().filename().native(), entry.is_directory())) continue;
    if (entry.is_directory()) {
      list_data_files(entry.path(), paths);
    } else if (!is_empty_placeholder(entry.path(), entry.file_size())) {
      paths.push_back(entry.path());
    }
  }
}

Result<std::vector<fs::path>> expand_directory(const fs::path& path) {
  if (!fs::is_directory(path)) return std::vector{path};
  std::vector<fs::path> paths;
  list_data_files(path, paths);
  if (paths.empty())
    return make_error(ErrorCode::kIoError, "{}: the directory has no data files", path.string());
  std::ranges::sort(paths);
  return paths;
}

Status append_bytes(arrow::io::OutputStream& output, std::string_view bytes) {
  const Status status = from_arrow(output.Write(bytes));
  if (status) return {};
  return make_error(ErrorCode::kIoError, "cannot write a temporary copy to {}: {}; set TMPDIR",
                    fs::temp_directory_path().string(), status.error().message);
}

/// `read_bytes` fills a buffer, and returns the number of bytes, which is 0 at the end.
Status copy_bytes(auto read_bytes, arrow::io::OutputStream& output) {
  for (std::vector<char> buffer(kBufferSize);;) {
    ASSIGN_OR_RETURN(const std::int64_t size, read_bytes(std::span(buffer)));
    if (size == 0) return {};
    RETURN_IF_ERROR(append_bytes(output, std::string_view(buffer.data(), size)));
  }
}

fs::path get_descriptor_path(int descriptor) { return fmt::format("/proc/self/fd/{}", descriptor); }

fs::path get_source_path(const fs::path& name) {
  return name == "-" ? get_descriptor_path(STDIN_FILENO) : name;
}

/// Equal for all links to the file `target`, which is a canonical path. Some network file systems
/// have no unique inode numbers, and also report no hard links.
Result<std::string> get_file_identity(const fs::path& target) {
  struct stat status{};
  if (stat(target.c_str(), &status) != 0) return make_system_error(target);
  return status.st_nlink > 1 ? fmt::format("{}:{}", status.st_dev, status.st_ino) : target.string();
}

/// A directory that the user may not list has no markers.
Status read_commit_markers(const fs::path& directory, CommitMarkers& markers) {
  std::error_code error;
  for (const fs::directory_entry& entry : fs::directory_iterator(directory, error)) {
    if (!CommitMarkers::is_marker(entry.path()) || !entry.is_regular_file()) continue;
    std::ifstream stream(entry.path());
    if (!stream) return make_system_error(entry.path());
    markers.add_marker(entry.path(), std::string(std::istreambuf_iterator(stream), {}));
  }
  return {};
}

/// Fails if the files `names` may hold deleted rows, or the same rows twice.
Status check_file_set(std::span<const fs::path> names) {
  TableFormatDetector detector;
  CommitMarkers markers;
  std::set<fs::path> directories;
  std::map<std::string, fs::path> names_by_identity;
  for (const fs::path& name : names) {
    const fs::path path = get_source_path(name);
    if (!fs::is_regular_file(path)) continue;
    if (const Status status = detector.check_file(path); !status)
      return make_error(status.error().code, "{}: {}", name.string(), status.error().message);
    // An open file that is unlinked, such as a shell's here-document, has no target.
    std::error_code error;
    const fs::path target = fs::canonical(path, error);
    if (error) continue;
    // The markers can be beside a symbolic link, or beside its target.
    for (const fs::path& file : {fs::absolute(path), target}) {
      if (directories.insert(file.parent_path()).second)
        RETURN_IF_ERROR(read_commit_markers(file.parent_path(), markers));
      RETURN_IF_ERROR(markers.check_file(file));
    }
    RETURN_IF_ERROR(
        markers.add_input(fs::canonical(fs::absolute(path).parent_path()) / path.filename()));
    ASSIGN_OR_RETURN(std::string identity, get_file_identity(target));
    const auto [entry, is_new] = names_by_identity.emplace(std::move(identity), name);
    if (is_new) continue;
    return make_error(ErrorCode::kIoError,
                      "{} and {} are the same file; remove the link, or list each file once",
                      entry->second.string(), name.string());
  }
  return {};
}

}  // namespace

bool is_auxiliary_name(std::string_view name, bool is_directory) {
  if (is_directory && name.contains('=')) return name.starts_with('.');
  return name.starts_with('.') || name.starts_with('_') || name.ends_with(".partial");
}

bool is_empty_placeholder(const fs::path& path, std::uintmax_t size) {
  return size == 0 && (!path.has_extension() || path.filename().string().starts_with("part-"));
}

InputFile InputFile::open_remote(const std::string& url, std::uintmax_t size, Download download) {
  InputFile file(url);
  file.version_.size = size;
  file.download_ = std::move(download);
  return file;
}

Result<InputFile> InputFile::open(const fs::path& name) {
  InputFile source(name);
  source.content_path_ = get_source_path(name);
  const bool is_regular_file = fs::is_regular_file(source.content_path_);
  if (is_regular_file) source.version_ = source.read_version();
  // Standard input is read from its current offset.
  if (is_regular_file && name != "-") return source;
  ASSIGN_OR_RETURN(InputFile copy, copy_stream(name));
  if (is_regular_file) RETURN_IF_ERROR(source.check_unchanged());
  copy.is_from_pipe_ = !is_regular_file;
  copy.version_ = copy.read_version();
  return copy;
}

Result<InputFile> InputFile::pin_content() const {
  if (is_remote()) {
    ASSIGN_OR_RETURN(InputFile copy, create_temporary(name_));
    RETURN_IF_ERROR(download_(std::bind_front(append_bytes, std::ref(*copy.temporary_file_))));
    copy.version_ = copy.read_version();
    return copy;
  }
  InputFile input = *this;
  ASSIGN_OR_RETURN(input.pinned_file_, from_arrow(arrow::io::ReadableFile::Open(content_path_)));
  input.content_path_ = get_descriptor_path(input.pinned_file_->file_descriptor());
  return input;
}

InputFile::Version InputFile::read_version() const {
  return {fs::file_size(content_path_), fs::last_write_time(content_path_)};
}

Status InputFile::check_unchanged() const {
  const Version current = read_version();
  if (current == version_) return {};
  return make_error(
      ErrorCode::kIoError,
      "the file changed during the import: it had {} bytes and has {}; retry when it is complete",
      version_.size, current.size);
}

Result<InputFile> InputFile::copy_stream(const fs::path& name) {
  const std::unique_ptr<std::FILE, int (*)(std::FILE*)> stream(
      name == "-" ? fdopen(dup(STDIN_FILENO), "rb") : std::fopen(name.c_str(), "rb"), std::fclose);
  if (!stream) return make_system_error(name);
  ASSIGN_OR_RETURN(InputFile copy, create_temporary(name));
  const auto read_bytes = [&](std::span<char> buffer) -> Result<std::int64_t> {
    const std::size_t size = std::fread(buffer.data(), 1, buffer.size(), stream.get());
    if (std::ferror(stream.get()) != 0) return make_system_error(name);
    return size;
  };
  RETURN_IF_ERROR(copy_bytes(read_bytes, *copy.temporary_file_));
  return copy;
}

Result<InputFile> InputFile::decompress() const {
  const bool is_gzip = has_bytes("\x1F\x8B");
  // pzstd starts with a skippable frame.
  if (!is_gzip && !has_bytes("\x28\xB5\x2F\xFD") && !has_bytes("\x50\x2A\x4D\x18")) return *this;
  ASSIGN_OR_RETURN(const auto codec,
                   from_arrow(arrow::util::Codec::Create(is_gzip ? arrow::Compression::GZIP
                                                                 : arrow::Compression::ZSTD)));
  ASSIGN_OR_RETURN(const auto file, from_arrow(arrow::io::ReadableFile::Open(content_path_)));
  ASSIGN_OR_RETURN(const auto stream,
                   from_arrow(arrow::io::CompressedInputStream::Make(codec.get(), file)));
  ASSIGN_OR_RETURN(InputFile copy, create_temporary(name_));
  const auto read_bytes = [&](std::span<char> buffer) {
    return from_arrow(stream->Read(std::ssize(buffer), buffer.data()));
  };
  RETURN_IF_ERROR(copy_bytes(read_bytes, *copy.temporary_file_));
  return copy;
}

Status InputFile::check_complete() const {
  using namespace std::string_view_literals;
  if (!is_from_pipe_ || get_size() == 0 || is_parquet()) return {};
  // The last two are little-endian UTF-16 and UTF-32.
  for (const std::string_view line_end : {"\n"sv, "\r"sv, "\n\0"sv, "\n\0\0\0"sv}) {
    if (has_bytes(line_end, -std::ssize(line_end))) return {};
  }
  return make_error(ErrorCode::kBadCopyFileFormat,
                    "the pipe ends inside a line, so its writer may have failed; end the last "
                    "line, or import a file");
}

bool InputFile::is_parquet() const {
  // A CSV header can start with the magic number too. A truncated Parquet file lacks the last one,
  // but has the first byte of a page header.
  return has_bytes("PAR1\x15") || (has_bytes("PAR1") && has_bytes("PAR1", -4));
}

Result<InputFile> InputFile::create_temporary(const fs::path& name) {
  std::string path = fs::temp_directory_path() / "fenceline-import-XXXXXX";
  const int descriptor = mkostemp(path.data(), O_CLOEXEC);
  if (descriptor < 0) return make_system_error(path);
  unlink(path.c_str());
  InputFile file(name);
  file.content_path_ = get_descriptor_path(descriptor);
  ASSIGN_OR_RETURN(file.temporary_file_, from_arrow(arrow::io::FileOutputStream::Open(descriptor)));
  return file;
}

bool InputFile::has_bytes(std::string_view expected, std::streamoff offset) const {
  std::string actual(expected.size(), '\0');
  std::ifstream(content_path_, std::ios::binary)
      .seekg(offset, offset < 0 ? std::ios::end : std::ios::beg)
      .read(actual.data(), std::ssize(actual));
  return actual == expected;
}

Result<std::vector<InputFile>> open_input_files(std::span<const fs::path> paths) {
  std::vector<fs::path> names;
  for (const fs::path& path : paths) {
    ASSIGN_OR_RETURN(const std::vector<fs::path> expanded_names, expand_directory(path));
    names.insert(names.end(), expanded_names.begin(), expanded_names.end());
  }
  RETURN_IF_ERROR(check_file_set(names));
  std::vector<InputFile> files;
  for (const fs::path& name : names) {
    ASSIGN_OR_RETURN(InputFile file, InputFile::open(name));
    files.push_back(std::move(file));
  }
  return files;
}

}  // namespace fenceline::transfer
