#include "maintenance/verification_state.h"

namespace fenceline {

Result<VerificationState> VerificationState::open_file(const std::filesystem::path& path,
                                                       std::string_view database) {
  const std::string header = fmt::format("fenceline verify {}", database);
  VerificationState state;
  state.path_ = path;
  std::ifstream input(path);
  std::string line;
  const bool has_header = !std::getline(input, line).fail();
  if (has_header && line != header) {
    return make_error(ErrorCode::kInvalidParameterValue,
                      "--state-file={:?} is not the state of a verification of {}; delete it or "
                      "name another file",
                      path.string(), database);
  }
  // A crash can truncate a line, which is then no key.
  while (std::getline(input, line)) {
    if (const auto object = parse_object_key(line)) state.objects_.insert(*object);
  }
  state.output_.open(path, std::ios::app);
  RETURN_IF_ERROR(state.append_line(has_header ? "" : header));
  return state;
}

Status VerificationState::append_object(const ObjectId& object) {
  return append_line(format_object_key(object));
}

Status VerificationState::append_line(std::string_view line) {
  if (output_ << line << '\n' << std::flush) return {};
  return make_error(ErrorCode::kIoError, "cannot write --state-file={:?}: {}", path_.string(),
                    std::generic_category().message(errno));
}

Status VerificationState::remove_file() {
  std::error_code error;
  std::filesystem::remove(path_, error);
  if (!error) return {};
  return make_error(ErrorCode::kIoError, "cannot remove --state-file={:?}: {}", path_.string(),
                    error.message());
}

}  // namespace fenceline
