#pragma once

#include <absl/container/flat_hash_set.h>

#include <filesystem>
#include <fstream>

#include "common/object_reference.h"

namespace fenceline {

/// The file from which an interrupted verification resumes. Its first line identifies the database.
/// Each other line is the key of an object whose children were intact.
class VerificationState {
 public:
  /// Creates the file if it is absent. Errors: kInvalidParameterValue if its first line does not
  /// name `database`; kIoError.
  static Result<VerificationState> open_file(const std::filesystem::path& path,
                                             std::string_view database);

  /// Whether the file had `object` when it was opened.
  bool contains_object(const ObjectId& object) const { return objects_.contains(object); }
  [[nodiscard]] Status append_object(const ObjectId& object);
  [[nodiscard]] Status remove_file();

 private:
  Status append_line(std::string_view line);

  std::filesystem::path path_;
  std::ofstream output_;
  absl::flat_hash_set<ObjectId> objects_;
};

}  // namespace fenceline
