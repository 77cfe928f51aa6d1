#include "sql/query/session_settings.h"

#include "support/result_matchers.h"

namespace fenceline {
namespace {

std::string set_and_show(std::string_view name, std::string_view value) {
  SessionSettings settings;
  expect_ok(apply_setting(settings, name, value));
  return expect_ok(get_setting(settings, name)).value;
}

std::optional<ErrorCode> get_setting_error(std::string_view name, std::string_view value) {
  SessionSettings settings;
  return get_error_code(apply_setting(settings, name, value));
}

TEST(SessionSettings, shows_the_canonical_text_of_a_value) {
  EXPECT_EQ(set_and_show("statement_timeout", "1.5 s"), "1500ms");
  EXPECT_EQ(set_and_show("lock_timeout", "120000"), "2min");
  EXPECT_EQ(set_and_show("CLIENT_ENCODING", "utf-8"), "UTF8");
  EXPECT_EQ(set_and_show("datestyle", "iso"), "ISO, MDY");
  EXPECT_EQ(set_and_show("search_path", "$user,A, \"B c\""), "\"$user\", a, \"B c\"");
  EXPECT_EQ(set_and_show("timezone", "-5.5"), "<-05:30>+05:30");
  EXPECT_EQ(set_and_show("timezone", "<-05:30>+05:30"), "<-05:30>+05:30");
  EXPECT_EQ(set_and_show("app.Tenant", "x"), "x");
}

TEST(SessionSettings, counts_a_posix_offset_westwards) {
  SessionSettings settings;
  expect_ok(apply_setting(settings, "TimeZone", "GMT-03:30"));
  EXPECT_EQ(settings.format_options.time_zone, absl::FixedTimeZone(3 * 3600 + 1800));
}

TEST(SessionSettings, refuses_values_that_cannot_be_honoured) {
  EXPECT_EQ(get_setting_error("client_encoding", "LATIN1"), ErrorCode::kFeatureNotSupported);
  EXPECT_EQ(get_setting_error("extra_float_digits", "-1"), ErrorCode::kFeatureNotSupported);
  EXPECT_EQ(get_setting_error("transaction_isolation", "serializable"),
            ErrorCode::kFeatureNotSupported);
  EXPECT_EQ(get_setting_error("fenceline.min_lsn", "-1"), ErrorCode::kInvalidParameterValue);
  EXPECT_EQ(get_setting_error("TimeZone", "Mars/Olympus"), ErrorCode::kInvalidParameterValue);
  EXPECT_EQ(get_setting_error("fenceline.min_lns", "1"), ErrorCode::kUndefinedObject);
  EXPECT_EQ(get_setting_error("server_version", "9"), ErrorCode::kCannotChangeRuntimeParameter);
}

TEST(SessionSettings, reports_only_changed_parameters) {
  const SessionSettings previous;
  SessionSettings settings;
  expect_ok(apply_setting(settings, "fenceline.min_lsn", "7"));
  expect_ok(apply_setting(settings, "application_name", "billing"));
  const std::vector<SettingValue> changes = list_reported_changes(&previous, settings);
  ASSERT_EQ(changes.size(), 1);
  EXPECT_EQ(changes[0].name, "application_name");
}

}  // namespace
}  // namespace fenceline
