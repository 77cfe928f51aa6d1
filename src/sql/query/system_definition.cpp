#include "sql/query/system_definition.h"

#include "sql/query/system_definition.pb.h"

namespace fenceline {

const UserDefinition* SystemDefinition::find_user(std::string_view name) const {
  const auto user = users.find(name);
  return user == users.end() ? nullptr : &user->second;
}

UserDefinition& SystemDefinition::add_user(std::string name) {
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
  }
  for (const auto& [name, schema] : definition.schemas) {
    proto::SystemDefinition::Schema& encoded = *message.add_schemas();
    encoded.set_name(name);
    for (const UserId creator : schema.creators) encoded.add_creators(creator.value);
    encoded.set_comment(schema.comment);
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
    definition.users.emplace_hint(definition.users.end(), user.name(),
                                  UserDefinition{{user.id()},
                                                 std::string(user.scram_verifier()),
                                                 user.is_superuser(),
                                                 user.can_login()});
  }
  auto& schemas = definition.schemas;
  for (const auto& schema : message.schemas()) {
    SchemaDefinition& decoded =
        schemas.try_emplace(schemas.end(), std::string(schema.name()))->second;
    decoded.comment = schema.comment();
    for (const std::uint32_t creator : schema.creators()) decoded.creators.insert({creator});
  }
  return definition;
}

}  // namespace fenceline
