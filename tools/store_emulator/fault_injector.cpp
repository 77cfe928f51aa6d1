#include "store_emulator/fault_injector.h"

#include <fmt/ranges.h>
#include <fnmatch.h>
#include <google/protobuf/unknown_field_set.h>

#include <algorithm>

namespace fenceline::emulator {
namespace {

/// Indexed by FaultAction.
constexpr std::array<std::string_view, 11> kActionNames = {"error",
                                                           "disconnect",
                                                           "hold_before",
                                                           "hold_after",
                                                           "late_write",
                                                           "lose_reply",
                                                           "corrupt_body",
                                                           "truncate_body",
                                                           "ignore_preconditions",
                                                           "non_atomic_preconditions",
                                                           "fail_delete_key"};

constexpr std::array<std::string_view, 12> kFieldNames = {
    "action", "key",   "method", "access_key", "probability", "seed",
    "skip",   "count", "status", "code",       "delay_ms",    "record_type"};

/// Throws nlohmann::json::exception if a field has the wrong type.
Result<FaultRule> parse_rule(const nlohmann::json& specification) {
  const auto action_name = specification.at("action").get<std::string>();
  const auto action = std::ranges::find(kActionNames, action_name);
  if (action == kActionNames.end()) {
    return make_error(ErrorCode::kInvalidParameterValue,
                      "unknown action \"{}\", expected one of {}", action_name, kActionNames);
  }
  for (const auto& field : specification.items()) {
    if (!std::ranges::contains(kFieldNames, field.key())) {
      return make_error(ErrorCode::kInvalidParameterValue,
                        "unknown field \"{}\", expected one of {}", field.key(), kFieldNames);
    }
  }
  FaultRule rule{
      .action = static_cast<FaultAction>(action - kActionNames.begin()),
      .key_pattern = specification.value("key", "*"),
      .method_pattern = specification.value("method", "*"),
      .access_key_pattern = specification.value("access_key", "*"),
      .probability = specification.value("probability", 1.0),
      .skip_count = specification.value("skip", std::uint64_t{0}),
      .injection_limit = specification.value("count", std::numeric_limits<std::uint64_t>::max()),
      .status = http::int_to_status(specification.value("status", 500U)),
      .error_code = specification.value("code", "")};
  if (rule.error_code.empty() &&
      http::to_status_class(rule.status) != http::status_class::client_error &&
      http::to_status_class(rule.status) != http::status_class::server_error) {
    return make_error(ErrorCode::kInvalidParameterValue,
                      "status must be a 4xx or 5xx code, unless code is given");
  }
  if (rule.probability < 0 || rule.probability > 1) {
    return make_error(ErrorCode::kInvalidParameterValue, "probability={} is not between 0 and 1",
                      rule.probability);
  }
  if (specification.contains("delay_ms")) {
    rule.delay = std::chrono::milliseconds(specification.at("delay_ms").get<std::uint32_t>());
  }
  if (specification.contains("record_type"))
    rule.record_type = specification.at("record_type").get<std::uint64_t>();
  return rule;
}

/// Whether `body` is a `LogSlot` of src/log/log_format.proto with a record of `record_type`.
bool has_log_record(std::string_view body, std::uint64_t record_type) {
  using google::protobuf::UnknownField;
  constexpr std::size_t kHeaderSize = 6;
  constexpr std::size_t kChecksumSize = 8;
  constexpr int kRecordsField = 7;
  constexpr int kTypeField = 1;
  google::protobuf::UnknownFieldSet slot;
  if (!body.starts_with("FLSL") || body.size() < kHeaderSize + kChecksumSize ||
      !slot.ParseFromString(body.substr(kHeaderSize, body.size() - kHeaderSize - kChecksumSize))) {
    return false;
  }
  for (int index = 0; index < slot.field_count(); ++index) {
    const UnknownField& field = slot.field(index);
    google::protobuf::UnknownFieldSet record;
    if (field.number() != kRecordsField || field.type() != UnknownField::TYPE_LENGTH_DELIMITED ||
        !record.ParseFromString(field.length_delimited()) || record.empty()) {
      continue;
    }
    const UnknownField& type = record.field(0);
    if (type.number() == kTypeField && type.type() == UnknownField::TYPE_VARINT &&
        type.varint() == record_type) {
      return true;
    }
  }
  return false;
}

bool matches_pattern(const std::string& pattern, const std::string& text) {
  return fnmatch(pattern.c_str(), text.c_str(), FNM_EXTMATCH) == 0;
}

}  // namespace

Task<bool> FaultRule::hold_request() const {
  const Deadline deadline = delay ? make_deadline(*delay) : kNoDeadline;
  ++*held_count;
  const std::optional<bool> is_discarded = co_await release.wait_until(deadline);
  --*held_count;
  co_return !is_discarded.value_or(false);
}

const FaultRule* InjectedFaults::find_rule(FaultAction action) const {
  const auto rule = std::ranges::find(rules_, action, &FaultRule::action);
  return rule == rules_.end() ? nullptr : rule->get();
}

bool FaultInjector::InstalledRule::try_inject(Method method, std::span<const std::string> keys,
                                              const std::string& access_key,
                                              std::string_view body) {
  const std::string method_name(get_method_name(method));
  if (!matches_pattern(rule->method_pattern, method_name) ||
      !matches_pattern(rule->access_key_pattern, access_key)) {
    return false;
  }
  const auto key = std::ranges::find_if(
      keys, [&](const std::string& text) { return matches_pattern(rule->key_pattern, text); });
  if (key == keys.end()) return false;
  if (rule->record_type) {
    if (slot_key.empty() && has_log_record(body, *rule->record_type)) slot_key = *key;
    if (*key != slot_key) return false;
  }
  if (++match_count <= rule->skip_count || injection_count >= rule->injection_limit ||
      !std::bernoulli_distribution(rule->probability)(generator)) {
    return false;
  }
  ++injection_count;
  last_request = fmt::format("{} {}", method_name, *key);
  return true;
}

Result<std::uint64_t> FaultInjector::add_rule(const nlohmann::json& specification) {
  try {
    ASSIGN_OR_RETURN(FaultRule rule, parse_rule(specification));
    const std::mt19937_64 generator(specification.value("seed", std::uint64_t{0}));
    const std::lock_guard lock(mutex_);
    rules_[++last_id_] = {std::make_shared<FaultRule>(std::move(rule)), specification, generator};
    return last_id_;
  } catch (const nlohmann::json::exception& error) {
    return make_error(ErrorCode::kInvalidParameterValue, "invalid fault rule: {}", error.what());
  }
}

void FaultInjector::remove_rules(std::optional<std::uint64_t> id, bool discards_requests) {
  const std::lock_guard lock(mutex_);
  std::erase_if(rules_, [&](const auto& entry) {
    if (id && entry.first != *id) return false;
    entry.second.rule->release.set(discards_requests);
    return true;
  });
}

nlohmann::json FaultInjector::describe_rules() const {
  auto result = nlohmann::json::object();
  const std::lock_guard lock(mutex_);
  for (const auto& [id, installed] : rules_) {
    nlohmann::json& description = result[std::to_string(id)] = installed.specification;
    description["matched"] = installed.match_count;
    description["injected"] = installed.injection_count;
    description["held"] = installed.rule->held_count->load();
    description["last_request"] = installed.last_request;
  }
  return result;
}

InjectedFaults FaultInjector::select_faults(const S3Request& request, const std::string& access_key,
                                            std::string_view body) {
  InjectedFaults faults;
  const std::lock_guard lock(mutex_);
  for (auto& [id, installed] : rules_) {
    if (installed.rule->action != FaultAction::kFailDeleteKey &&
        installed.try_inject(request.method, request.subject_keys, access_key, body)) {
      faults.add_rule(installed.rule);
    }
  }
  return faults;
}

bool FaultInjector::should_fail_deletion(const std::string& key, const std::string& access_key) {
  const std::lock_guard lock(mutex_);
  return std::ranges::any_of(rules_, [&](auto& entry) {
    return entry.second.rule->action == FaultAction::kFailDeleteKey &&
           entry.second.try_inject(Method::kDelete, {&key, 1}, access_key, {});
  });
}

}  // namespace fenceline::emulator
