#include "bench/disturbance/database_user.h"

#include <absl/strings/str_replace.h>
#include <fmt/ranges.h>

#include <random>

#include "bench/primary_client.h"
#include "common/assertion.h"

namespace fenceline::bench {

DatabaseUser::DatabaseUser(std::string primary_dsn, std::string name)
    : primary_dsn_(std::move(primary_dsn)), name_(std::move(name)) {
  std::random_device random;
  password_ = fmt::format("{:08x}{:08x}{:08x}{:08x}", random(), random(), random(), random());
}

std::string DatabaseUser::replace_login(const std::string& dsn) const {
  // `dsn` may be a URI, to which no keyword can be appended.
  const std::unique_ptr<PQconninfoOption, decltype(&PQconninfoFree)> options(
      PQconninfoParse(dsn.c_str(), nullptr), PQconninfoFree);
  FENCELINE_ASSERT(options != nullptr);
  std::string keywords;
  for (const PQconninfoOption* option = options.get(); option->keyword != nullptr; ++option) {
    if (option->val == nullptr) continue;
    keywords += fmt::format("{}='{}' ", option->keyword,
                            absl::StrReplaceAll(option->val, {{"\\", "\\\\"}, {"'", "\\'"}}));
  }
  return fmt::format("{}user={} password={}", keywords, name_, password_);
}

Status DatabaseUser::create_user(std::string_view privileges,
                                 std::span<const std::string> tables) const {
  RETURN_IF_ERROR(drop_user());
  RETURN_IF_ERROR(execute_script(
      primary_dsn_, fmt::format("CREATE USER {0} PASSWORD '{1}'; GRANT {2} ON {3} TO {0}", name_,
                                password_, privileges, fmt::join(tables, ", "))));
  return {};
}

Status DatabaseUser::drop_user() const {
  ASSIGN_OR_RETURN(
      const std::string rows,
      execute_script(primary_dsn_,
                     fmt::format("SELECT 1 FROM pg_roles WHERE rolname = '{}'", name_)));
  if (rows.empty()) return {};
  RETURN_IF_ERROR(execute_script(
      primary_dsn_,
      fmt::format("REVOKE ALL ON ALL TABLES IN SCHEMA public FROM {0}; DROP USER {0}", name_)));
  return {};
}

}  // namespace fenceline::bench
