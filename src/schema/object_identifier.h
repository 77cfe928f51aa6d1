#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "schema/data_type.h"

/// Values of regclass and the other OID alias types. Each is held as its OID in hexadecimal digits,
/// followed by its output text. It thus sorts by OID, and its output needs no catalog.
namespace fenceline {

using Oid = std::uint32_t;

/// PostgreSQL's FirstNormalObjectId.
inline constexpr Oid kFirstAssignedOid = 16384;
/// Some clients read an OID as a signed integer.
inline constexpr Oid kAssignedOidCount = (Oid{1} << 31) - kFirstAssignedOid;

inline constexpr std::size_t kAliasOidSize = 8;

bool is_oid_alias(const DataType& type);

/// Without a `name`, the output text is the number, or "-" for 0.
std::string make_oid_alias(Oid oid, std::string_view name);
Oid get_alias_oid(std::string_view alias);
inline std::string_view get_alias_text(std::string_view alias) {
  return alias.substr(kAliasOidSize);
}

}  // namespace fenceline
