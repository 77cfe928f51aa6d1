#pragma once

#include <string>
#include <string_view>

#include "schema/object_identifier.h"

/// The properties of types that only the system catalogs show.
namespace fenceline {

inline constexpr Oid kDefaultCollationOid = 100;
inline constexpr Oid kCCollationOid = 950;

/// Returns 0 for a type that has none.
Oid get_collation_oid(const DataType& type);
/// The default B-tree operator class.
Oid get_operator_class_oid(const DataType& type);
/// PostgreSQL's `typstorage`.
std::string get_storage_code(const DataType& type);
/// The only functions with an OID are the input functions of types. Returns 0 or an empty name if
/// there is no such function.
Oid find_function_oid(std::string_view name);
std::string_view find_function_name(Oid oid);

}  // namespace fenceline
