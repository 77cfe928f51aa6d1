#pragma once

#include "sql/engine/catalog/catalog_objects.h"
#include "sql/engine/session_functions.h"
#include "sql/engine/system_views.h"

/// The catalogs and functions that show roles, schemas and privileges.
namespace fenceline {

/// Returns an array of PostgreSQL's aclitem. It omits the owner if `owner_privileges` is 0.
/// `all_privileges` is as in `list_privilege_names`.
Value format_access_list(const CatalogObjects& objects, Oid owner, std::uint8_t all_privileges,
                         std::uint8_t owner_privileges, std::span<const Grant> grants);

std::vector<SystemView> declare_access_catalogs();
std::vector<SessionFunction> declare_access_functions();

}  // namespace fenceline
