#include <algorithm>

#include "common/concurrency.h"
#include "common/scram.h"
#include "sql/ddl/ddl_execution.h"
#include "sql/query/name_resolution.h"
#include "sql/query/privileges.h"
#include "sql/query/table_locking.h"

namespace fenceline::ddl {
namespace {

constexpr std::size_t kMaxUserCount = 10'000;
constexpr std::size_t kMaxSchemaCount = 10'000;
constexpr std::size_t kMaxPasswordLength = 1024;
constexpr std::size_t kMaxConcurrentLoads = 64;

std::unexpected<Error> make_undefined_user_error(std::string_view name) {
  return make_error(ErrorCode::kUndefinedObject, "role \"{}\" does not exist", name);
}

/// Returns the users and schemas for a change. Errors: kInvalidAuthorization if the session's
/// user was dropped during the wait for the lock.
Task<Result<SystemDefinition>> lock_as_session_user(Environment& environment) {
  CO_ASSIGN_OR_RETURN(SystemDefinition system,
                      co_await lock_system_definition(environment.get_transaction()));
  const SessionAuthorization& session_user = *environment.context.authorization;
  const UserDefinition* user = system.find_user(session_user.identity.user);
  if (user && user->id == session_user.user_id) co_return system;
  co_return make_error(ErrorCode::kInvalidAuthorization, "role \"{}\" does not exist",
                       session_user.identity.user);
}

/// Like `lock_as_session_user`, for a change that only a superuser may make.
Task<Result<SystemDefinition>> lock_as_superuser(Environment& environment,
                                                 std::string_view action) {
  const SessionAuthorization& session_user = *environment.context.authorization;
  if (session_user.is_superuser) {
    CO_ASSIGN_OR_RETURN(SystemDefinition system, co_await lock_as_session_user(environment));
    // The attribute may have been revoked during the wait.
    if (system.find_user(session_user.identity.user)->is_superuser) co_return system;
  }
  co_return make_error(ErrorCode::kInsufficientPrivilege, "must be superuser to {}", action);
}

/// Like `lock_as_superuser`, after every transaction that made a table depend on one of `names` has
/// ended. The statement then sees those tables.
Task<Result<SystemDefinition>> lock_for_drop(Environment& environment, std::string_view action,
                                             const std::vector<std::string>& names,
                                             decltype(&lock_schema) lock_name) {
  StatementContext& context = environment.context;
  if (context.authorization->is_superuser) {
    for (const std::string& name : names)
      CO_RETURN_IF_ERROR(co_await lock_name(context, name, LockMode::kExclusive));
  }
  CO_ASSIGN_OR_RETURN(SystemDefinition system, co_await lock_as_superuser(environment, action));
  context.snapshot = context.catalog->get_snapshot();
  co_return system;
}

std::vector<TableName> list_schema_tables(const StatementContext& context,
                                          std::string_view schema) {
  std::vector<TableName> names;
  for (const TableEntry* entry : list_tables(context)) {
    if (entry->name.schema == schema) names.push_back({entry->name.schema, entry->name.name});
  }
  return names;
}

Task<Status> drop_schema_tables(Environment& environment, const std::string& schema,
                                bool is_cascading) {
  // A table can be renamed while this waits for its lock.
  while (true) {
    const DropTable drop{list_schema_tables(environment.context, schema), true};
    if (drop.names.empty()) co_return Status();
    if (!is_cascading) {
      co_return make_error(ErrorCode::kDependentObjectsStillExist,
                           "cannot drop schema {} because table {} depends on it; use CASCADE",
                           schema, drop.names[0]);
    }
    CO_RETURN_IF_ERROR(co_await execute(environment, drop));
  }
}

Task<Status> check_table_independent(const StatementContext& context, const TableEntry& entry,
                                     UserId user, std::string_view user_name) {
  CO_ASSIGN_OR_RETURN(const auto table, co_await load_version(context, entry));
  const TableDefinition& definition = *table->definition;
  if (definition.owner != user && !std::ranges::contains(definition.grants, user, &Grant::grantee))
    co_return Status();
  co_return make_error(
      ErrorCode::kDependentObjectsStillExist,
      "role \"{}\" cannot be dropped because it owns or has privileges on table {}", user_name,
      entry.name.name);
}

Status apply_attributes(const DefineUser& statement, UserDefinition& user) {
  if (statement.password && statement.password->size() > kMaxPasswordLength) {
    return make_error(ErrorCode::kProgramLimitExceeded, "a password cannot exceed {} bytes",
                      kMaxPasswordLength);
  }
  if (statement.password)
    user.scram_verifier =
        statement.password->empty() ? "" : make_scram_verifier(*statement.password);
  user.is_superuser = statement.is_superuser.value_or(user.is_superuser);
  user.can_login = statement.can_login.value_or(user.can_login);
  return {};
}

Status add_user(SystemDefinition& system, const std::string& name) {
  if (name == "public" || name.starts_with("pg_"))
    return make_error(ErrorCode::kReservedName, "role name \"{}\" is reserved", name);
  if (system.users.contains(name))
    return make_error(ErrorCode::kDuplicateObject, "role \"{}\" already exists", name);
  if (system.users.size() >= kMaxUserCount) {
    return make_error(ErrorCode::kProgramLimitExceeded, "a database can have at most {} roles",
                      kMaxUserCount);
  }
  system.add_user(name);
  return {};
}

Task<Status> change_schema_privileges(Environment& environment, const ChangePrivileges& statement,
                                      const std::vector<UserId>& grantees) {
  if (!statement.is_grant && (statement.privileges & kUsagePrivilege) != 0) {
    co_return make_error(ErrorCode::kFeatureNotSupported,
                         "REVOKE USAGE is not supported: every user may use every schema");
  }
  CO_ASSIGN_OR_RETURN(SystemDefinition system,
                      co_await lock_as_superuser(environment, "change schema privileges"));
  for (const std::string& name : statement.schemas) {
    const auto schema = system.schemas.find(name);
    if (schema == system.schemas.end()) co_return make_undefined_schema_error(name);
    if (statement.privileges == kUsagePrivilege) continue;
    for (const UserId grantee : grantees) {
      schema->second.creators.erase(grantee);
      if (statement.is_grant) schema->second.creators.insert(grantee);
    }
  }
  co_return co_await store_system_definition(environment.get_transaction(), system);
}

Task<Status> change_table_privileges(Environment& environment, const ChangePrivileges& statement,
                                     const std::vector<UserId>& grantees) {
  std::vector<TableName> names = statement.tables;
  for (const std::string& schema : statement.schemas) {
    if (!environment.context.authorization->system->schemas.contains(schema))
      co_return make_undefined_schema_error(schema);
    std::ranges::move(list_schema_tables(environment.context, schema), std::back_inserter(names));
  }
  for (const TableName& name : names) {
    CO_ASSIGN_OR_RETURN(const auto table, co_await environment.lock_owned_table(name));
    TableEditor editor(environment.get_transaction(), *table);
    for (const UserId grantee : grantees) {
      editor.set_privileges(grantee,
                            statement.privileges == 0 ? kAllPrivileges : statement.privileges,
                            statement.is_grant);
    }
    editor.finish();
  }
  co_return Status();
}

}  // namespace

std::unexpected<Error> make_undefined_schema_error(std::string_view name) {
  return make_error(ErrorCode::kInvalidSchemaName, "schema \"{}\" does not exist", name);
}

Task<Result<UserId>> lock_referenced_user(Environment& environment, std::string name) {
  StatementContext& context = environment.context;
  if (name.empty()) name = context.authorization->identity.user;
  CO_RETURN_IF_ERROR(co_await lock_user(context, name, LockMode::kShared));
  const UserDefinition* user = context.authorization->system->find_user(name);
  if (user) co_return user->id;
  co_return make_undefined_user_error(name);
}

Task<Status> execute(Environment& environment, const CreateSchema& statement) {
  const std::string& name = statement.name;
  if (is_system_schema(name) || name.starts_with("pg_")) {
    co_return make_error(ErrorCode::kReservedName, "schema name \"{}\" is reserved", name);
  }
  CO_ASSIGN_OR_RETURN(SystemDefinition system,
                      co_await lock_as_superuser(environment, "create a schema"));
  if (!system.schemas.try_emplace(name).second) {
    co_return environment.skip_if(
        statement.if_not_exists,
        make_error(ErrorCode::kDuplicateSchema, "schema \"{}\" already exists", name));
  }
  if (system.schemas.size() > kMaxSchemaCount) {
    co_return make_error(ErrorCode::kProgramLimitExceeded, "a database can have at most {} schemas",
                         kMaxSchemaCount);
  }
  co_return co_await store_system_definition(environment.get_transaction(), system);
}

Task<Status> execute(Environment& environment, const DropSchema& statement) {
  CO_ASSIGN_OR_RETURN(
      SystemDefinition system,
      co_await lock_for_drop(environment, "drop a schema", statement.names, lock_schema));
  for (const std::string& name : statement.names) {
    if (system.schemas.erase(name) == 0) {
      CO_RETURN_IF_ERROR(
          environment.skip_if(statement.if_exists, make_undefined_schema_error(name)));
      continue;
    }
    CO_RETURN_IF_ERROR(co_await drop_schema_tables(environment, name, statement.is_cascading));
  }
  co_return co_await store_system_definition(environment.get_transaction(), system);
}

Task<Status> execute(Environment& environment, const DefineUser& statement) {
  const std::string& session_user = environment.context.authorization->identity.user;
  const std::string& name = statement.name.empty() ? session_user : statement.name;
  const bool is_own_role = !statement.is_new && name == session_user;
  const bool changes_only_own_password =
      is_own_role && !statement.is_superuser && !statement.can_login;
  Task<Result<SystemDefinition>> locking =
      changes_only_own_password ? lock_as_session_user(environment)
                                : lock_as_superuser(environment, "create or alter a role");
  CO_ASSIGN_OR_RETURN(SystemDefinition system, co_await std::move(locking));
  // This keeps at least one superuser who can log in.
  if (is_own_role && (statement.is_superuser == false || statement.can_login == false)) {
    co_return make_error(ErrorCode::kInsufficientPrivilege,
                         "cannot revoke SUPERUSER or LOGIN from the current user");
  }
  if (statement.is_new) CO_RETURN_IF_ERROR(add_user(system, name));
  const auto user = system.users.find(name);
  if (user == system.users.end()) co_return make_undefined_user_error(name);
  // Deriving the verifier of a password takes milliseconds.
  const Runtime& runtime = environment.get_transaction().get_writer_services().runtime;
  const auto apply = [&] { return apply_attributes(statement, user->second); };
  CO_RETURN_IF_ERROR(co_await run_on(runtime.get_compute_executor(), apply));
  co_return co_await store_system_definition(environment.get_transaction(), system);
}

Task<Status> execute(Environment& environment, const DropUser& statement) {
  const StatementContext& context = environment.context;
  CO_ASSIGN_OR_RETURN(SystemDefinition system, co_await lock_for_drop(environment, "drop a role",
                                                                      statement.names, lock_user));
  const std::vector<const TableEntry*> tables = list_tables(context);
  for (const std::string& name : statement.names) {
    if (name == context.authorization->identity.user)
      co_return make_error(ErrorCode::kObjectInUse, "current user cannot be dropped");
    const auto user = system.users.extract(name);
    if (!user) {
      CO_RETURN_IF_ERROR(environment.skip_if(statement.if_exists, make_undefined_user_error(name)));
      continue;
    }
    const UserId id = user.mapped().id;
    for (auto& [schema_name, schema] : system.schemas) schema.creators.erase(id);
    const auto start_check = [&](std::size_t index) {
      return check_table_independent(context, *tables[index], id, name);
    };
    CO_RETURN_IF_ERROR(co_await run_concurrently(tables.size(), kMaxConcurrentLoads, start_check));
  }
  co_return co_await store_system_definition(environment.get_transaction(), system);
}

Task<Status> execute(Environment& environment, const ChangePrivileges& statement) {
  const std::uint8_t valid_privileges =
      statement.is_on_schemas ? kCreatePrivilege | kUsagePrivilege : kAllPrivileges;
  if ((statement.privileges & ~valid_privileges) != 0) {
    co_return make_error(ErrorCode::kInvalidGrantOperation, "invalid privilege type for a {}",
                         statement.is_on_schemas ? "schema" : "table");
  }
  std::vector<UserId> grantees;
  for (const std::string& name : statement.users) {
    grantees.push_back(kPublicUserId);
    if (name == "public") continue;
    CO_ASSIGN_OR_RETURN(grantees.back(), co_await lock_referenced_user(environment, name));
  }
  const auto change_privileges =
      statement.is_on_schemas ? change_schema_privileges : change_table_privileges;
  co_return co_await change_privileges(environment, statement, grantees);
}

}  // namespace fenceline::ddl
