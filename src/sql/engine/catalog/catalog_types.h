#pragma once

#include <string>
#include <string_view>

#include "schema/object_identifier.h"
#include "schema/table_definition.h"

/// The properties of types that only the system catalogs show.
namespace fenceline {

inline constexpr Oid kTypeCatalogOid = 1247;
inline constexpr Oid kDefaultCollationOid = 100;
inline constexpr Oid kCCollationOid = 950;

/// That of its domain, if it has one.
Oid get_declared_type_oid(const ColumnDefinition& column);
std::int32_t get_declared_modifier(const ColumnDefinition& column);
/// Returns 0 for a type that has none.
Oid get_collation_oid(const DataType& type);
/// The default B-tree operator class.
Oid get_operator_class_oid(const DataType& type);
/// PostgreSQL's `typstorage`.
std::string get_storage_code(const DataType& type);
/// Returns a stored default as CREATE TABLE and CREATE DOMAIN accept it. Unlike SET DEFAULT, they
/// need parentheses around an operator that is a keyword.
std::string format_default(const std::string& expression);
/// The only functions with an OID are the input functions of types. Returns 0 or an empty name if
/// there is no such function.
Oid find_function_oid(std::string_view name);
std::string_view find_function_name(Oid oid);

}  // namespace fenceline
