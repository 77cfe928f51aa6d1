#include "server/statement_descriptions.h"

#include <absl/hash/hash.h>

#include <algorithm>
#include <utility>

namespace fenceline {
namespace {

constexpr std::size_t kGenerationSize = 90'000 * sizeof(DataType);

std::size_t hash_columns(std::span<const ResultColumn> columns) {
  std::size_t hash = 0;
  for (const ResultColumn& column : columns)
    hash = absl::HashOf(hash, column.name, get_type_oid(column.type));
  return hash;
}

/// Returns 0 for null.
std::size_t estimate_memory_size(const StatementDescription* description) {
  if (description == nullptr) return 0;
  const auto get_size = [](const TypeInference& inference) {
    return sizeof(inference) +
           (inference.declared_types.size() + inference.parameter_types.size()) * sizeof(DataType);
  };
  std::size_t size = sizeof(*description) + get_size(description->last_inference);
  for (const TypeInference& inference : description->inferences) size += get_size(inference);
  return size;
}

bool has_new_type(const TypeInference& inference, std::span<const TypeInference> known) {
  for (std::size_t index = 0; index < inference.parameter_types.size(); ++index) {
    const auto has_type = [&](const TypeInference& other) {
      return other.has_inferred(index, inference.parameter_types[index]);
    };
    if (has_type(inference) && std::ranges::none_of(known, has_type)) return true;
  }
  return false;
}

}  // namespace

bool StatementDescription::has_result_columns(std::span<const ResultColumn> columns) const {
  return last_result_hash == hash_columns(columns);
}

Status StatementDescriptions::record_description(const PreparedStatement& statement) {
  if (statement.parameter_types.empty() && statement.result_columns.empty()) return {};
  if (current_.memory_size >= kGenerationSize) previous_ = std::exchange(current_, {});
  const std::string_view sql = statement.sql;
  const StatementDescription* known = find_description(sql);
  StatementDescription description = known != nullptr ? *known : StatementDescription();
  description.last_inference = {statement.declared_types, statement.parameter_types};
  description.last_result_hash = hash_columns(statement.result_columns);
  if (has_new_type(description.last_inference, description.inferences))
    description.inferences.push_back(description.last_inference);
  const std::size_t memory_size =
      current_.memory_size - estimate_memory_size(known) + estimate_memory_size(&description);
  RETURN_IF_ERROR(memory_.resize(previous_.memory_size + memory_size));
  current_.descriptions.insert_or_assign(absl::HashOf(sql), std::move(description));
  current_.memory_size = memory_size;
  return {};
}

const StatementDescription* StatementDescriptions::find_description(std::string_view sql) {
  if (current_.descriptions.empty() && previous_.descriptions.empty()) return nullptr;
  const std::size_t hash = absl::HashOf(sql);
  if (auto node = previous_.descriptions.extract(hash)) {
    const std::size_t size = estimate_memory_size(&node.mapped());
    current_.descriptions.insert(std::move(node));
    previous_.memory_size -= size;
    current_.memory_size += size;
  }
  const auto entry = current_.descriptions.find(hash);
  return entry == current_.descriptions.end() ? nullptr : &entry->second;
}

}  // namespace fenceline
