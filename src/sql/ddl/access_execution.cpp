#include <algorithm>
#include <map>
#include <ranges>

#include "common/concurrency.h"
#include "common/scram.h"
#include "sql/ddl/ddl_execution.h"
#include "sql/ddl/role_execution.h"
#include "sql/ddl/sequence_ownership.h"
#include "sql/query/name_resolution.h"
#include "sql/query/privileges.h"
#include "sql/query/table_locking.h"

namespace fenceline::ddl {
namespace {

constexpr std::size_t kMaxUserCount = 10'000;
constexpr std::size_t kMaxSchemaCount = 10'000;
constexpr std::size_t kMaxPasswordLength = 1024;
constexpr std::size_t kMaxConcurrentLoads = 64;

bool owns_schemas(const std::vector<std::string>& names, const SessionAuthorization& role) {
  return role.is_superuser || std::ranges::all_of(names, [&](const std::string& name) {
           const auto schema = role.system->schemas.find(name);
           return schema != role.system->schemas.end() &&
                  role.has_privileges_of(schema->second.owner);
         });
}

/// SET ROLE lets a session change the last such user without being it.
Status check_login_superuser(const SystemDefinition& system) {
  for (const auto& [name, user] : system.users) {
    if (user.is_superuser && user.can_login) return {};
  }
  return make_error(ErrorCode::kInsufficientPrivilege, "one superuser must be able to log in");
}

/// Like `lock_for_change`, after every transaction that made a table depend on one of `names` has
/// ended. The statement then sees those tables.
Task<Result<SystemDefinition>> lock_for_drop(Environment& environment, std::string_view action,
                                             const std::vector<std::string>& names,
                                             decltype(&lock_schema) lock_name) {
  StatementContext& context = environment.context;
  if (context.authorization->is_superuser) {
    for (const std::string& name : names)
      CO_RETURN_IF_ERROR(co_await lock_name(context, name, LockMode::kExclusive));
  }
  co_return co_await lock_for_change(environment, action);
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
    const std::vector<TableName> names = list_schema_tables(environment.context, schema);
    if (names.empty()) co_return Status();
    if (!is_cascading) {
      co_return make_error(ErrorCode::kDependentObjectsStillExist,
                           "cannot drop schema {} because table {} depends on it; use CASCADE",
                           schema, names[0]);
    }
    std::set<TableId> relations;
    for (const TableName& name : names) {
      CO_ASSIGN_OR_RETURN(const auto relation,
                          co_await lock_relation(environment.context, name, kOwnership));
      if (relation) relations.insert(relation->entry.id);
    }
    CO_RETURN_IF_ERROR(co_await drop_relations(environment, relations, true));
  }
}

/// Adds every table that `schema` has after the last wait to `tables`.
Task<Status> lock_schema_tables(StatementContext& context, const std::string& schema,
                                std::map<TableId, TableState>& tables) {
  // Tables can be created, dropped and renamed during each wait.
  while (true) {
    if (!context.authorization->system->schemas.contains(schema))
      co_return make_undefined_schema_error(schema);
    std::vector<TableName> names = list_schema_tables(context, schema);
    std::erase_if(names, [&](const TableName& name) {
      return tables.contains(find_table(context, name)->id);
    });
    if (names.empty()) co_return Status();
    for (const TableName& name : names) {
      CO_ASSIGN_OR_RETURN(const auto table, co_await lock_relation(context, name, kOwnership));
      if (table) tables.emplace(table->entry.id, *table);
    }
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

bool is_md5_verifier(std::string_view password) {
  constexpr std::string_view kPrefix = "md5";
  constexpr std::size_t kDigitCount = 32;
  return password.size() == kPrefix.size() + kDigitCount && password.starts_with(kPrefix) &&
         password.find_first_not_of("0123456789abcdef", kPrefix.size()) == std::string_view::npos;
}

Status apply_attributes(const DefineUser& statement, UserDefinition& user) {
  if (statement.password && statement.password->size() > kMaxPasswordLength) {
    return make_error(ErrorCode::kProgramLimitExceeded, "a password cannot exceed {} bytes",
                      kMaxPasswordLength);
  }
  if (statement.password && is_md5_verifier(*statement.password)) {
    return make_error(ErrorCode::kFeatureNotSupported,
                      "an MD5 verifier is not supported; set the password itself, or its "
                      "SCRAM-SHA-256 verifier");
  }
  if (statement.password)
    user.scram_verifier =
        statement.password->empty() ? "" : make_scram_verifier(*statement.password);
  user.is_superuser = statement.is_superuser.value_or(user.is_superuser);
  user.can_login = statement.can_login.value_or(user.can_login);
  user.inherits = statement.inherits.value_or(user.inherits);
  return {};
}

/// Leaves the I/O thread, because deriving the verifier of a password takes milliseconds.
Task<Status> compute_attributes(Environment& environment, const DefineUser& statement,
                                UserDefinition& user) {
  const Runtime& runtime = environment.get_transaction().get_writer_services().runtime;
  const auto apply = [&] { return apply_attributes(statement, user); };
  co_return co_await run_on(runtime.get_compute_executor(), apply);
}

/// Gives the user `name` with the ID of `changed` the verifier of `changed`.
Task<Status> store_password(std::string name, UserDefinition changed, Transaction& transaction) {
  CO_ASSIGN_OR_RETURN(SystemDefinition system, co_await lock_system_definition(transaction));
  CO_RETURN_IF_ERROR(
      co_await transaction.get_dependencies().wait_before_reply(reply::kRowsOfAnyTable));
  const auto user = system.users.find(name);
  if (user == system.users.end() || user->second.id != changed.id)
    co_return make_error(ErrorCode::kInvalidAuthorization, "role \"{}\" does not exist", name);
  user->second.scram_verifier = std::move(changed.scram_verifier);
  co_return co_await store_system_definition(transaction, system);
}

/// One lock covers all users and schemas. An ordinary user takes it only in its commit, and so
/// cannot block their administration with an open transaction.
Task<Status> defer_password_change(Environment& environment, const DefineUser& statement) {
  const SessionAuthorization& session_user = *environment.context.authorization;
  UserDefinition user{session_user.user_id};
  CO_RETURN_IF_ERROR(co_await compute_attributes(environment, statement, user));
  if (statement.password) {
    environment.get_transaction().defer_change(
        session_user.user_id,
        std::bind_front(store_password, session_user.role_name, std::move(user)));
  }
  co_return Status();
}

Status add_user(SystemDefinition& system, const std::string& name) {
  if (name == "public" || name == "none" || name.starts_with("pg_"))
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
  CO_ASSIGN_OR_RETURN(const std::uint8_t privileges,
                      resolve_privileges(statement.privileges, kSchemaPrivileges));
  if (!statement.is_grant && (privileges & kUsagePrivilege) != 0) {
    co_return make_error(
        ErrorCode::kFeatureNotSupported,
        "REVOKE USAGE or ALL on a schema is not supported: every user may use every schema; "
        "revoke CREATE, or the privileges on its tables");
  }
  const std::function<bool(const SessionAuthorization&)> is_owner =
      std::bind_front(owns_schemas, statement.schemas);
  const SessionAuthorization& role = *environment.context.authorization;
  if (privileges == kUsagePrivilege && !role.is_superuser && is_owner(role)) co_return Status();
  CO_ASSIGN_OR_RETURN(SystemDefinition system,
                      co_await lock_for_change(environment, "change schema privileges", is_owner));
  for (const std::string& name : statement.schemas) {
    const auto schema = system.schemas.find(name);
    if (schema == system.schemas.end()) co_return make_undefined_schema_error(name);
    if (privileges == kUsagePrivilege) continue;
    for (const UserId grantee : grantees) {
      schema->second.creators.erase(grantee);
      if (grantee == schema->second.owner) {
        schema->second.owner_can_create = statement.is_grant;
      } else if (statement.is_grant) {
        schema->second.creators.insert(grantee);
      }
    }
  }
  co_return co_await store_system_definition(environment.get_transaction(), system);
}

/// A dump repeats the grants of a table for each of its partitions.
bool repeats_grants(const ChangePrivileges& statement, const std::vector<UserId>& grantees,
                    const TableDefinition& table) {
  const Result<std::uint8_t> privileges = resolve_privileges(statement.privileges, kAllPrivileges);
  if (!privileges) return false;
  TableDefinition changed = table;
  for (const UserId grantee : grantees)
    update_grants(changed, grantee, *privileges, statement.is_grant);
  return changed.grants == table.grants;
}

Task<Status> change_table_privileges(Environment& environment, const ChangePrivileges& statement,
                                     const std::vector<UserId>& grantees) {
  std::map<TableId, TableState> tables;
  for (const std::string& schema : statement.schemas)
    CO_RETURN_IF_ERROR(co_await lock_schema_tables(environment.context, schema, tables));
  std::erase_if(tables, [&](const auto& table) {
    const TableDefinition& relation = *table.second.version->definition;
    return relation.user_type != nullptr ||
           relation.sequence.has_value() != statement.is_on_sequences;
  });
  const RelationKinds kinds =
      statement.is_on_sequences ? RelationKinds::kSequence : RelationKinds::kTableViewOrSequence;
  for (const TableName& name : statement.tables) {
    CO_ASSIGN_OR_RETURN(const auto parent,
                        co_await lock_parent_table(environment.context, name, kOwnership));
    if (parent && repeats_grants(statement, grantees, *parent->version->definition)) continue;
    CO_ASSIGN_OR_RETURN(const auto table, co_await environment.lock_owned_relation(name, kinds));
    tables.emplace(table->entry.id, *table);
  }
  for (const TableState& table : tables | std::views::values) {
    TableEditor editor(environment.get_transaction(), table);
    CO_ASSIGN_OR_RETURN(
        const std::uint8_t privileges,
        resolve_privileges(statement.privileges, get_all_privileges(editor.get_definition())));
    for (const UserId grantee : grantees)
      update_grants(editor.edit_definition(), grantee, privileges, statement.is_grant);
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
  name = resolve_user_name(*context.authorization, name);
  CO_RETURN_IF_ERROR(co_await lock_user(context, name, LockMode::kShared));
  const UserDefinition* user = context.authorization->system->find_user(name);
  if (user) co_return user->id;
  co_return make_undefined_user_error(name);
}

Task<Status> execute(Environment& environment, const CreateSchema& statement) {
  const std::string name =
      statement.name.empty()
          ? resolve_user_name(*environment.context.authorization, statement.owner)
          : statement.name;
  if (is_system_schema(name) || name.starts_with("pg_")) {
    co_return make_error(ErrorCode::kReservedName, "schema name \"{}\" is reserved", name);
  }
  CO_ASSIGN_OR_RETURN(const UserId owner,
                      co_await lock_referenced_user(environment, statement.owner));
  CO_ASSIGN_OR_RETURN(SystemDefinition system,
                      co_await lock_for_change(environment, "create a schema"));
  if (!system.schemas.try_emplace(name, SchemaDefinition{.owner = owner}).second) {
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

Task<Status> execute(Environment& environment, const SetSchemaOwner& statement) {
  CO_ASSIGN_OR_RETURN(const UserId owner,
                      co_await lock_referenced_user(environment, statement.owner));
  CO_ASSIGN_OR_RETURN(SystemDefinition system,
                      co_await lock_for_change(environment, "change the owner of a schema"));
  const auto schema = system.schemas.find(statement.name);
  if (schema == system.schemas.end()) co_return make_undefined_schema_error(statement.name);
  SchemaDefinition& definition = schema->second;
  definition.owner_can_create |= definition.creators.erase(owner) > 0;
  definition.creators.erase(std::exchange(definition.owner, owner));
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
    for (auto& [user_name, user] : system.users)
      std::erase_if(user.default_grants,
                    [&](const auto& entry) { return entry.first.schema == name; });
    CO_RETURN_IF_ERROR(co_await drop_schema_tables(environment, name, statement.is_cascading));
  }
  co_return co_await store_system_definition(environment.get_transaction(), system);
}

Task<Status> set_schema_comment(Environment& environment, const std::string& name,
                                const std::string& comment) {
  const std::function<bool(const SessionAuthorization&)> is_owner =
      std::bind_front(owns_schemas, std::vector{name});
  CO_ASSIGN_OR_RETURN(SystemDefinition system,
                      co_await lock_for_change(environment, "comment on a schema", is_owner));
  const auto schema = system.schemas.find(name);
  if (schema == system.schemas.end()) co_return make_undefined_schema_error(name);
  schema->second.comment = comment;
  co_return co_await store_system_definition(environment.get_transaction(), system);
}

Task<Status> execute(Environment& environment, const DefineUser& statement) {
  const std::string name = resolve_user_name(*environment.context.authorization, statement.name);
  const bool is_own_role =
      !statement.is_new && name == environment.context.authorization->role_name;
  const bool has_memberships = !statement.roles.empty() || !statement.members.empty();
  if (has_memberships && !statement.is_new)
    co_return make_error(ErrorCode::kSyntaxError,
                         "ALTER ROLE cannot change memberships; use GRANT");
  if (statement.has_superuser_option && statement.is_superuser != true) {
    co_return make_error(ErrorCode::kFeatureNotSupported,
                         "the role options CREATEDB, CREATEROLE, REPLICATION and BYPASSRLS are "
                         "supported only together with SUPERUSER");
  }
  const bool changes_only_own_password =
      is_own_role && !statement.is_superuser && !statement.can_login && !statement.inherits;
  if (changes_only_own_password && !environment.context.authorization->is_superuser)
    co_return co_await defer_password_change(environment, statement);
  CO_ASSIGN_OR_RETURN(SystemDefinition system,
                      co_await lock_for_change(environment, "create or alter a role"));
  // This keeps at least one superuser who can log in.
  if (is_own_role && (statement.is_superuser == false || statement.can_login == false)) {
    co_return make_error(ErrorCode::kInsufficientPrivilege,
                         "cannot revoke SUPERUSER or LOGIN from the current user");
  }
  if (statement.is_new) CO_RETURN_IF_ERROR(add_user(system, name));
  const auto user = system.users.find(name);
  if (user == system.users.end()) co_return make_undefined_user_error(name);
  CO_RETURN_IF_ERROR(co_await compute_attributes(environment, statement, user->second));
  CO_RETURN_IF_ERROR(check_login_superuser(system));
  CO_RETURN_IF_ERROR(co_await store_system_definition(environment.get_transaction(), system));
  if (!has_memberships) co_return Status();
  const ChangeMembership as_member{true, statement.roles, {name}};
  const ChangeMembership as_role{true, {name}, statement.members};
  CO_RETURN_IF_ERROR(co_await execute(environment, as_member));
  co_return co_await execute(environment, as_role);
}

Task<Status> execute(Environment& environment, const DropUser& statement) {
  const StatementContext& context = environment.context;
  CO_ASSIGN_OR_RETURN(SystemDefinition system, co_await lock_for_drop(environment, "drop a role",
                                                                      statement.names, lock_user));
  const std::vector<const TableEntry*> tables = list_tables(context);
  for (const std::string& name : statement.names) {
    if (name == context.authorization->identity.user || name == context.authorization->role_name)
      co_return make_error(ErrorCode::kObjectInUse, "current user cannot be dropped");
    const auto user = system.users.extract(name);
    if (!user) {
      CO_RETURN_IF_ERROR(environment.skip_if(statement.if_exists, make_undefined_user_error(name)));
      continue;
    }
    const UserId id = user.mapped().id;
    CO_RETURN_IF_ERROR(remove_role_references(system, user.mapped(), name));
    CO_RETURN_IF_ERROR(check_login_superuser(system));
    const auto start_check = [&](std::size_t index) {
      return check_table_independent(context, *tables[index], id, name);
    };
    CO_RETURN_IF_ERROR(co_await run_concurrently(tables.size(), kMaxConcurrentLoads, start_check));
  }
  co_return co_await store_system_definition(environment.get_transaction(), system);
}

Task<Status> execute(Environment& environment, const ChangePrivileges& statement) {
  // A schema may have no relation, and a named relation may be of either kind.
  if (statement.tables.empty() && !statement.is_on_schemas)
    CO_RETURN_IF_ERROR(resolve_privileges(
        statement.privileges, statement.is_on_sequences ? kSequencePrivileges : kAllPrivileges));
  CO_ASSIGN_OR_RETURN(const std::vector<UserId> grantees,
                      co_await lock_grantees(environment, statement.users));
  const auto change_privileges =
      statement.is_on_schemas ? change_schema_privileges : change_table_privileges;
  co_return co_await change_privileges(environment, statement, grantees);
}

}  // namespace fenceline::ddl
