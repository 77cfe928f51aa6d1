#include "sql/query/system_definition.h"

#include <algorithm>

#include "support/property.h"

namespace fenceline {
namespace {

TEST(SystemDefinition, round_trips_users_and_schemas) {
  check_property([] {
    const auto draw_user_id = [] { return UserId{draw_integer<std::uint32_t>()}; };
    SystemDefinition definition{.next_user_id = draw_user_id()};
    if (draw_boolean()) definition.schemas.clear();
    for (const std::string& name : draw_list(0, 4, draw_name))
      definition.users[name] = {draw_user_id(), draw_name(), draw_boolean(), draw_boolean()};
    for (const std::string& name : draw_list(0, 4, draw_name)) {
      const std::vector<UserId> creators = draw_list(0, 3, draw_user_id);
      definition.schemas[name] = {{creators.begin(), creators.end()}};
    }

    const SystemDefinition decoded =
        decode_system_definition(encode_system_definition(definition)).value();
    const auto tie_user = [](const auto& entry) {
      const auto& [name, user] = entry;
      return std::tie(name, user.id, user.scram_verifier, user.is_superuser, user.can_login);
    };
    const auto tie_schema = [](const auto& entry) {
      return std::tie(entry.first, entry.second.creators);
    };
    RC_ASSERT(std::ranges::equal(decoded.users, definition.users, {}, tie_user, tie_user));
    RC_ASSERT(std::ranges::equal(decoded.schemas, definition.schemas, {}, tie_schema, tie_schema));
    RC_ASSERT(decoded.next_user_id == definition.next_user_id);
  });
}

}  // namespace
}  // namespace fenceline
