#include "sql/engine/catalog/catalog_relation.h"

#include <absl/crc/crc32c.h>

namespace fenceline {

Oid choose_oid(std::string_view identity, absl::FunctionRef<bool(Oid)> accept) {
  Oid offset = static_cast<Oid>(absl::ComputeCrc32c(identity)) % kAssignedOidCount;
  while (!accept(kFirstAssignedOid + offset)) offset = (offset + 1) % kAssignedOidCount;
  return kFirstAssignedOid + offset;
}

}  // namespace fenceline
