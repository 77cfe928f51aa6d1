#include "sql/ddl/role_execution.h"

#include "sql/query/privileges.h"
#include "sql/query/setting_values.h"
#include "sql/query/table_locking.h"

namespace fenceline::ddl {
namespace {

/// Each server holds the users and schemas in memory, and each change rewrites them.
constexpr std::size_t kMaxRuleCount = 100'000;
constexpr std::size_t kMaxRoleSettingsSize = 2048;

Status check_rule_count(std::size_t count) {
  if (count <= kMaxRuleCount) return {};
  return make_error(ErrorCode::kProgramLimitExceeded,
                    "a database can have at most {} memberships and default privileges",
                    kMaxRuleCount);
}

Task<Status> store_rules(Environment& environment, const SystemDefinition& system) {
  std::size_t count = 0;
  for (const auto& [name, user] : system.users) {
    count += user.memberships.size();
    for (const auto& [scope, grants] : user.default_grants) count += grants.size();
  }
  CO_RETURN_IF_ERROR(check_rule_count(count));
  co_return co_await store_system_definition(environment.get_transaction(), system);
}

Result<UserDefinition*> find_role(const Environment& environment, SystemDefinition& system,
                                  const std::string& name) {
  const auto user = system.users.find(resolve_user_name(*environment.context.authorization, name));
  if (user == system.users.end()) return make_undefined_user_error(name);
  return &user->second;
}

Status change_membership(Environment& environment, SystemDefinition& system,
                         const ChangeMembership& statement, const std::string& role_name) {
  ASSIGN_OR_RETURN(const UserDefinition* const role, find_role(environment, system, role_name));
  const std::set<UserId> ancestors = system.list_roles(role->id);
  for (const std::string& name : statement.members) {
    ASSIGN_OR_RETURN(UserDefinition* const member, find_role(environment, system, name));
    if (statement.is_grant) {
      if (member == role || ancestors.contains(member->id)) {
        return make_error(ErrorCode::kInvalidGrantOperation,
                          "role \"{}\" is a member of role \"{}\"", role_name, name);
      }
      member->memberships.try_emplace(role->id, Membership{.inherits = member->inherits});
    }
    const auto entry = member->memberships.find(role->id);
    if (entry == member->memberships.end()) {
      environment.notices.push_back(
          {.severity = NoticeSeverity::kWarning,
           .message = fmt::format("role \"{}\" is not a member of role \"{}\"", name, role_name)});
    } else if (!statement.is_grant && !statement.inherits && !statement.can_set) {
      member->memberships.erase(entry);
    } else {
      entry->second = {statement.inherits.value_or(entry->second.inherits),
                       statement.can_set.value_or(entry->second.can_set)};
    }
  }
  return {};
}

/// Only a superuser can change the parameters that only a superuser can set.
Status change_settings(UserDefinition& role, const SetRoleSetting& statement,
                       const StatementContext& context) {
  // A value must be valid at a login, whatever this session has set.
  SessionSettings trial;
  trial.is_superuser = context.authorization->is_superuser;
  if (statement.name.empty()) {
    std::erase_if(role.settings, [&](const auto& entry) {
      return trial.is_superuser || apply_setting(trial, entry.first, entry.second).has_value();
    });
    return {};
  }
  if (is_transaction_mode(statement.name))
    return make_error(ErrorCode::kFeatureNotSupported, "a role cannot set {0}; set default_{0}",
                      statement.name);
  const Result<SettingValue> current = get_setting(*context.settings, statement.name);
  std::string value = current ? current->value : "";
  if (!statement.values.empty()) value = join_setting_values(statement.name, statement.values);
  RETURN_IF_ERROR(apply_setting(trial, statement.name, value));
  ASSIGN_OR_RETURN(const SettingValue setting, get_setting(trial, statement.name));
  role.settings.erase(setting.name);
  if (statement.is_from_current || !statement.values.empty()) role.settings[setting.name] = value;
  std::size_t size = 0;
  for (const auto& [name, text] : role.settings) size += name.size() + text.size();
  if (size <= kMaxRoleSettingsSize) return {};
  return make_error(ErrorCode::kProgramLimitExceeded,
                    "the parameters of a role cannot exceed {} bytes", kMaxRoleSettingsSize);
}

}  // namespace

std::unexpected<Error> make_undefined_user_error(std::string_view name) {
  return make_error(ErrorCode::kUndefinedObject, "role \"{}\" does not exist", name);
}

std::string resolve_user_name(const SessionAuthorization& session, const std::string& name) {
  if (name == kSessionUserName) return session.identity.user;
  return name.empty() ? session.role_name : name;
}

Task<Result<SystemDefinition>> lock_for_change(
    Environment& environment, std::string_view action,
    std::function<bool(const SessionAuthorization&)> is_permitted) {
  const auto check_role = [&]() -> Status {
    const SessionAuthorization& role = *environment.context.authorization;
    if (role.is_superuser) return {};
    if (!is_permitted)
      return make_error(ErrorCode::kInsufficientPrivilege, "must be superuser to {}", action);
    if (!is_permitted(role))
      return make_error(ErrorCode::kInsufficientPrivilege, "permission denied to {}", action);
    environment.must_commit = true;
    if (!environment.is_in_block) return {};
    return make_error(ErrorCode::kActiveTransaction,
                      "only a superuser can {} inside a transaction block", action);
  };
  CO_RETURN_IF_ERROR(check_role());
  CO_ASSIGN_OR_RETURN(SystemDefinition system,
                      co_await lock_system_definition(environment.get_transaction()));
  CO_RETURN_IF_ERROR(co_await wait_before_read(environment.context, reply::kRowsOfAnyTable));
  // The permission may have been revoked during the wait.
  CO_RETURN_IF_ERROR(check_role());
  co_return system;
}

Task<Result<std::vector<UserId>>> lock_grantees(Environment& environment,
                                                const std::vector<std::string>& names) {
  std::vector<UserId> grantees;
  for (const std::string& name : names) {
    grantees.push_back(kPublicUserId);
    if (name == "public") continue;
    CO_ASSIGN_OR_RETURN(grantees.back(), co_await lock_referenced_user(environment, name));
  }
  co_return grantees;
}

void add_default_grants(const SystemDefinition& system, const std::string& schema,
                        TableDefinition& relation) {
  const auto* owner = system.find_user(relation.owner);
  if (owner == nullptr || relation.user_type != nullptr) return;
  const auto& defaults = owner->second.default_grants;
  for (const std::string& scope : {std::string(), schema}) {
    const auto entry = defaults.find({scope, relation.sequence.has_value()});
    if (entry == defaults.end()) continue;
    for (const Grant& grant : entry->second)
      update_grants(relation.grants, grant.grantee, grant.privileges, true);
  }
}

Status remove_role_references(SystemDefinition& system, const UserDefinition& role,
                              std::string_view name) {
  const auto refuse = [&](std::string_view object) {
    return make_error(ErrorCode::kDependentObjectsStillExist,
                      "role \"{}\" cannot be dropped because it has {}", name, object);
  };
  if (!role.default_grants.empty()) return refuse("default privileges");
  for (auto& [user_name, user] : system.users) {
    user.memberships.erase(role.id);
    for (const auto& [scope, grants] : user.default_grants) {
      if (std::ranges::contains(grants, role.id, &Grant::grantee))
        return refuse("default privileges");
    }
  }
  for (auto& [schema_name, schema] : system.schemas) {
    schema.creators.erase(role.id);
    // The first superuser owns the schemas that nobody has created or been given.
    if (schema.owner == role.id && role.id != SchemaDefinition().owner)
      return refuse("the schema " + schema_name);
  }
  return {};
}

Task<Status> execute(Environment& environment, const ChangeMembership& statement) {
  CO_RETURN_IF_ERROR(check_rule_count(statement.roles.size() * statement.members.size()));
  CO_ASSIGN_OR_RETURN(SystemDefinition system,
                      co_await lock_for_change(environment, "grant or revoke a role"));
  if (statement.grantor) {
    CO_ASSIGN_OR_RETURN(const UserDefinition* const grantor,
                        find_role(environment, system, *statement.grantor));
    if (!grantor->is_superuser)
      co_return make_error(ErrorCode::kFeatureNotSupported,
                           "GRANTED BY is supported only for a superuser");
  }
  for (const std::string& role : statement.roles)
    CO_RETURN_IF_ERROR(change_membership(environment, system, statement, role));
  co_return co_await store_rules(environment, system);
}

Task<Status> execute(Environment& environment, const SetRoleSetting& statement) {
  const std::function<bool(const SessionAuthorization&)> is_own_role =
      [&](const SessionAuthorization& session) {
        return resolve_user_name(session, statement.role) == session.role_name;
      };
  CO_ASSIGN_OR_RETURN(SystemDefinition system,
                      co_await lock_for_change(environment, "alter a role", is_own_role));
  CO_ASSIGN_OR_RETURN(UserDefinition* const role, find_role(environment, system, statement.role));
  CO_RETURN_IF_ERROR(change_settings(*role, statement, environment.context));
  co_return co_await store_system_definition(environment.get_transaction(), system);
}

Task<Status> execute(Environment& environment, const ChangeDefaultPrivileges& statement) {
  const ChangePrivileges& change = statement.change;
  CO_ASSIGN_OR_RETURN(
      const std::uint8_t privileges,
      resolve_privileges(change.privileges,
                         change.is_on_sequences ? kSequencePrivileges : kAllPrivileges));
  const std::vector<std::string> empty_name{""};
  const std::vector<std::string>& roles = statement.roles.empty() ? empty_name : statement.roles;
  const std::vector<std::string>& schemas =
      statement.schemas.empty() ? empty_name : statement.schemas;
  CO_RETURN_IF_ERROR(check_rule_count(roles.size() * schemas.size() * change.users.size()));
  const std::function<bool(const SessionAuthorization&)> has_each_role =
      [&](const SessionAuthorization& session) {
        return std::ranges::all_of(roles, [&](const std::string& name) {
          const UserDefinition* role = session.system->find_user(resolve_user_name(session, name));
          return role == nullptr || session.has_privileges_of(role->id);
        });
      };
  CO_ASSIGN_OR_RETURN(const std::vector<UserId> grantees,
                      co_await lock_grantees(environment, change.users));
  CO_ASSIGN_OR_RETURN(
      SystemDefinition system,
      co_await lock_for_change(environment, "change default privileges", has_each_role));
  for (const std::string& name : roles) {
    CO_ASSIGN_OR_RETURN(UserDefinition* const role, find_role(environment, system, name));
    for (const std::string& schema : schemas) {
      if (!schema.empty() && !system.schemas.contains(schema))
        co_return make_undefined_schema_error(schema);
      for (const UserId grantee : grantees) {
        if (grantee == role->id && !change.is_grant && schema.empty())
          co_return make_error(ErrorCode::kFeatureNotSupported,
                               "revoking the privileges of an owner is not supported");
        if (grantee == role->id) continue;
        update_grants(role->default_grants[{schema, change.is_on_sequences}], grantee, privileges,
                      change.is_grant);
      }
    }
    std::erase_if(role->default_grants, [](const auto& entry) { return entry.second.empty(); });
  }
  co_return co_await store_rules(environment, system);
}

}  // namespace fenceline::ddl
