#include "schema/object_identifier.h"

#include <fmt/format.h>

#include <charconv>

namespace fenceline {

bool is_oid_alias(const DataType& type) {
  using enum TypeId;
  return !type.is_array && (type.id == kRegclass || type.id == kRegtype ||
                            type.id == kRegnamespace || type.id == kRegproc);
}

std::string make_oid_alias(Oid oid, std::string_view name) {
  if (name.empty() && oid != 0) return fmt::format("{0:08x}{0}", oid);
  return fmt::format("{:08x}{}", oid, name.empty() ? "-" : name);
}

Oid get_alias_oid(std::string_view alias) {
  Oid oid = 0;
  std::from_chars(alias.data(), alias.data() + kAliasOidSize, oid, 16);
  return oid;
}

}  // namespace fenceline
