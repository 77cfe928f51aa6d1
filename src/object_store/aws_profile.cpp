#include "object_store/aws_profile.h"

#include <aws/common/string.h>
#include <aws/sdkutils/aws_profile.h>

#include <filesystem>

namespace fenceline {
namespace {

using AwsString = std::unique_ptr<aws_string, decltype(&aws_string_destroy)>;
using Profiles = std::shared_ptr<aws_profile_collection>;

AwsString make_aws_string(const char* text) {
  return {aws_string_new_from_c_str(aws_default_allocator(), text), aws_string_destroy};
}

/// Returns null if the file is absent.
Result<Profiles> parse_file(decltype(aws_get_config_file_path) get_path,
                            aws_profile_source_type type) {
  const AwsString path(get_path(aws_default_allocator(), nullptr), aws_string_destroy);
  std::error_code ignored;
  if (!path || !std::filesystem::exists(aws_string_c_str(path.get()), ignored)) return nullptr;
  Profiles profiles(aws_profile_collection_new_from_file(aws_default_allocator(), path.get(), type),
                    aws_profile_collection_release);
  if (profiles) return profiles;
  return make_error(ErrorCode::kInvalidParameterValue,
                    "the AWS profile file {:?} is unreadable or malformed",
                    aws_string_c_str(path.get()));
}

const aws_profile_property* find_property(const aws_profile* section, const char* key) {
  if (section == nullptr) return nullptr;
  return aws_profile_get_property(section, make_aws_string(key).get());
}

std::string read_s3_setting(const aws_profile* section, const char* key) {
  const aws_profile_property* property = find_property(section, "s3");
  if (property == nullptr) return "";
  const aws_string* value =
      aws_profile_property_get_sub_property(property, make_aws_string(key).get());
  return value == nullptr ? "" : aws_string_c_str(value);
}

}  // namespace

std::string read_variable(const char* name, std::string_view fallback) {
  const char* value = std::getenv(name);
  return std::string(value == nullptr || *value == '\0' ? fallback : value);
}

Result<AwsProfile> AwsProfile::load_files() {
  ASSIGN_OR_RETURN(const Profiles config, parse_file(aws_get_config_file_path, AWS_PST_CONFIG));
  ASSIGN_OR_RETURN(const Profiles credentials,
                   parse_file(aws_get_credentials_file_path, AWS_PST_CREDENTIALS));
  AwsProfile result;
  result.name_ = read_variable("AWS_PROFILE", "default");
  result.profiles_.reset(aws_profile_collection_new_from_merge(aws_default_allocator(),
                                                               config.get(), credentials.get()),
                         aws_profile_collection_release);
  if (result.profiles_) {
    result.profile_ = aws_profile_collection_get_profile(
        result.profiles_.get(), make_aws_string(result.name_.c_str()).get());
  }
  return result;
}

std::string AwsProfile::get_setting(const char* key) const {
  const aws_profile_property* property = find_property(profile_, key);
  return property == nullptr ? "" : aws_string_c_str(aws_profile_property_get_value(property));
}

std::string AwsProfile::get_s3_setting(const char* key) const {
  return read_s3_setting(profile_, key);
}

Result<std::string> AwsProfile::get_s3_service_endpoint() const {
  const std::string section_name = get_setting("services");
  if (section_name.empty()) return "";
  const aws_profile* section =
      aws_profile_collection_get_section(profiles_.get(), AWS_PROFILE_SECTION_TYPE_SERVICES,
                                         make_aws_string(section_name.c_str()).get());
  if (section != nullptr) return read_s3_setting(section, "endpoint_url");
  return make_error(ErrorCode::kInvalidParameterValue,
                    "the AWS profile {:?} has services={:?}, but there is no such section", name_,
                    section_name);
}

}  // namespace fenceline
