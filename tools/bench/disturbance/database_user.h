#pragma once

#include <span>
#include <string>
#include <string_view>

#include "common/result.h"

namespace fenceline::bench {

/// A user that exists for one run, with a random password and no settings. Calls block.
class DatabaseUser {
 public:
  /// `primary_dsn` is that of a superuser.
  DatabaseUser(std::string primary_dsn, std::string name);

  const std::string& get_name() const { return name_; }
  /// Returns `dsn`, which must be valid, with this user's name and password.
  std::string replace_login(const std::string& dsn) const;

  /// Replaces a user that an interrupted run has left.
  [[nodiscard]] Status create_user(std::string_view privileges,
                                   std::span<const std::string> tables) const;
  [[nodiscard]] Status drop_user() const;

 private:
  std::string primary_dsn_;
  std::string name_;
  std::string password_;
};

}  // namespace fenceline::bench
