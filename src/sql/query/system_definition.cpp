#include "sql/query/system_definition.h"

#include "sql/query/system_definition.pb.h"

namespace fenceline {
namespace {

void encode_role_rules(const UserDefinition& user, proto::SystemDefinition::User& message) {
  message.set_has_no_inherit(!user.inherits);
  for (const auto& [role, membership] : user.memberships) {
    auto& encoded = *message.add_memberships();
    encoded.set_role_id(role.value);
    encoded.set_inherits(membership.inherits);
    encoded.set_can_set(membership.can_set);
  }
  for (const auto& [name, value] : user.settings) {
    auto& encoded = *message.add_settings();
    encoded.set_name(name);
    encoded.set_value(value);
  }
  for (const auto& [scope, grants] : user.default_grants) {
    for (const Grant& grant : grants) {
      auto& encoded = *message.add_default_grants();
      encoded.set_schema(scope.schema);
      encoded.set_is_for_sequences(scope.is_for_sequences);
      encoded.set_grantee(grant.grantee.value);
      encoded.set_privileges(grant.privileges);
    }
  }
}

UserDefinition decode_user(const proto::SystemDefinition::User& message) {
  UserDefinition user{{message.id()},
                      std::string(message.scram_verifier()),
                      message.is_superuser(),
                      message.can_login(),
                      !message.has_no_inherit()};
  for (const auto& membership : message.memberships()) {
    user.memberships[{membership.role_id()}] = {membership.inherits(), membership.can_set()};
  }
  for (const auto& setting : message.settings())
    user.settings.emplace(setting.name(), setting.value());
  for (const auto& grant : message.default_grants()) {
    user.default_grants[{std::string(grant.schema()), grant.is_for_sequences()}].push_back(
        {UserId{grant.grantee()}, static_cast<std::uint8_t>(grant.privileges())});
  }
  return user;
}

}  // namespace

const UserDefinition* SystemDefinition::find_user(std::string_view name) const {
  const auto user = users.find(name);
  return user == users.end() ? nullptr : &user->second;
}

const std::pair<const std::string, UserDefinition>* SystemDefinition::find_user(UserId id) const {
  const auto name = user_names.find(id);
  const auto user = name == user_names.end() ? users.end() : users.find(name->second);
  return user != users.end() && user->second.id == id ? &*user : nullptr;
}

std::set<UserId> SystemDefinition::list_roles(UserId member, bool Membership::* option) const {
  std::set<UserId> roles;
  for (std::vector pending{member}; !pending.empty();) {
    const auto* user = find_user(pending.back());
    pending.pop_back();
    if (user == nullptr) continue;
    for (const auto& [role, membership] : user->second.memberships) {
      if ((option == nullptr || membership.*option) && roles.insert(role).second)
        pending.push_back(role);
    }
  }
  return roles;
}

UserDefinition& SystemDefinition::add_user(std::string name) {
  user_names[next_user_id] = name;
  return users[std::move(name)] = {std::exchange(next_user_id, next_user_id.get_next())};
}

std::string encode_system_definition(const SystemDefinition& definition) {
  proto::SystemDefinition message;
  for (const auto& [name, user] : definition.users) {
    proto::SystemDefinition::User& encoded = *message.add_users();
    encoded.set_id(user.id.value);
    encoded.set_name(name);
    encoded.set_scram_verifier(user.scram_verifier);
    encoded.set_is_superuser(user.is_superuser);
    encoded.set_can_login(user.can_login);
    encode_role_rules(user, encoded);
  }
  for (const auto& [name, schema] : definition.schemas) {
    proto::SystemDefinition::Schema& encoded = *message.add_schemas();
    encoded.set_name(name);
    for (const UserId creator : schema.creators) encoded.add_creators(creator.value);
    encoded.set_comment(schema.comment);
    encoded.set_owner(schema.owner.value);
    encoded.set_owner_cannot_create(!schema.owner_can_create);
  }
  message.set_next_user_id(definition.next_user_id.value);
  return message.SerializeAsString();
}

Result<SystemDefinition> decode_system_definition(std::string_view bytes) {
  proto::SystemDefinition message;
  if (!message.ParseFromString(bytes)) {
    return make_error(ErrorCode::kCorruptData, "cannot decode the users and schemas");
  }
  SystemDefinition definition{.schemas = {}, .next_user_id = {message.next_user_id()}};
  // The names are sorted, so the hints avoid a search for each.
  for (const auto& user : message.users()) {
    definition.users.emplace_hint(definition.users.end(), user.name(), decode_user(user));
    definition.user_names.emplace(UserId{user.id()}, user.name());
  }
  auto& schemas = definition.schemas;
  for (const auto& schema : message.schemas()) {
    SchemaDefinition& decoded =
        schemas.try_emplace(schemas.end(), std::string(schema.name()))->second;
    decoded.comment = schema.comment();
    decoded.owner_can_create = !schema.owner_cannot_create();
    if (schema.owner() != 0) decoded.owner = {schema.owner()};
    for (const std::uint32_t creator : schema.creators()) decoded.creators.insert({creator});
  }
  return definition;
}

}  // namespace fenceline
