#pragma once

#include <memory>
#include <string>
#include <string_view>

#include "common/result.h"

struct aws_profile;
struct aws_profile_collection;

namespace fenceline {

/// Returns `fallback` if the environment variable `name` is unset or empty.
std::string read_variable(const char* name, std::string_view fallback = "");

/// The profile that AWS_PROFILE selects in the shared `config` and `credentials` files.
class AwsProfile {
 public:
  /// Starts no thread. Errors: kInvalidParameterValue if a file exists but cannot be parsed.
  [[nodiscard]] static Result<AwsProfile> load_files();

  const std::string& get_name() const { return name_; }
  bool is_defined() const { return profile_ != nullptr; }
  /// Returns an empty string for an absent setting.
  std::string get_setting(const char* key) const;
  /// A setting that is nested below `s3 =`.
  std::string get_s3_setting(const char* key) const;
  /// The `endpoint_url` for S3 in the section that the setting `services` names.
  /// Errors: kInvalidParameterValue if that section is absent.
  [[nodiscard]] Result<std::string> get_s3_service_endpoint() const;

 private:
  std::string name_;
  std::shared_ptr<aws_profile_collection> profiles_;
  /// Points into `profiles_`.
  const aws_profile* profile_ = nullptr;
};

}  // namespace fenceline
