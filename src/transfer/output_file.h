#pragma once

#include <arrow/io/interfaces.h>

#include <filesystem>
#include <functional>
#include <memory>

#include "common/result.h"

namespace fenceline::transfer {

using OutputStream = std::shared_ptr<arrow::io::OutputStream>;
/// `output` writes to `temporary_path`.
using ContentWriter =
    std::function<Status(const OutputStream& output, const std::string& temporary_path)>;

/// Writes a temporary file, and durably renames it to `path`, or to the target of that symbolic
/// link. A replaced file keeps its permissions. An error or a termination signal deletes the
/// temporary file. Errors: unless `may_overwrite`, `path` exists at the start or at the end.
[[nodiscard]] Status write_file_atomically(const std::filesystem::path& path, bool may_overwrite,
                                           const ContentWriter& write_content);

}  // namespace fenceline::transfer
