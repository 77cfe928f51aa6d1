#include "server/unnamed_descriptions.h"

#include <absl/hash/hash.h>

#include <utility>

namespace fenceline {
namespace {

constexpr std::size_t kMaxDescriptionCount = 1024;

std::size_t hash_types(const std::vector<DataType>& types) {
  std::size_t hash = 0;
  for (const DataType& type : types) hash = absl::HashOf(hash, type.id);
  return hash;
}

std::size_t hash_description(const PreparedStatement& statement) {
  std::size_t hash = hash_types(statement.parameter_types);
  for (const ResultColumn& column : statement.result_columns)
    hash = absl::HashOf(hash, column.name, column.type.id);
  return hash;
}

}  // namespace

std::size_t UnnamedDescriptions::hash_request(const PreparedStatement& statement) const {
  return absl::HashOf(statement.sql, hash_types(*find_declaration(statement)),
                      session_.get_search_path());
}

void UnnamedDescriptions::record_description(const PreparedStatement& statement) {
  if (!find_declaration(statement)) return;
  const std::uint64_t sequence = session_.get_definition_sequence();
  if (std::exchange(definition_sequence_, sequence) != sequence ||
      hashes_.size() >= kMaxDescriptionCount)
    hashes_.clear();
  hashes_[hash_request(statement)] = hash_description(statement);
}

Status UnnamedDescriptions::check_description(const PreparedStatement& statement) const {
  if (hashes_.empty() || definition_sequence_ != session_.get_definition_sequence() ||
      !find_declaration(statement))
    return {};
  const auto entry = hashes_.find(hash_request(statement));
  if (entry == hashes_.end() || entry->second == hash_description(statement)) return {};
  return make_error(ErrorCode::kSerializationFailure,
                    "a concurrent change of a table has changed the described parameter types or "
                    "result columns; retry the transaction");
}

}  // namespace fenceline
