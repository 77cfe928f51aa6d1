#include "server/outdated_parameters.h"

#include <absl/hash/hash.h>

namespace fenceline {
namespace {

constexpr std::size_t kMaxEarlierHashCount = 4096;

bool is_declared(const std::vector<DataType>& declared_types, std::size_t index) {
  return index < declared_types.size() && declared_types[index].id != TypeId::kUnknown;
}

bool has_text_value(const pgwire::BindMessage& message, std::size_t index) {
  return message.parameters[index] && !message.parameter_formats.is_binary(index);
}

std::size_t hash_parameter(const PreparedStatement& statement, std::size_t sql_hash,
                           const pgwire::BindMessage& message, std::size_t index) {
  return absl::HashOf(sql_hash, index, statement.parameter_types[index].id,
                      message.parameters[index]);
}

}  // namespace

void OutdatedParameters::record_bind(const std::shared_ptr<const PreparedStatement>& statement,
                                     const pgwire::BindMessage& message) {
  const std::vector<DataType>* declared_types = find_declaration(*statement);
  if (!declared_types || message.parameters.size() != statement->parameter_types.size()) return;
  last_statement_ = statement;
  last_hashes_.clear();
  const std::size_t sql_hash = absl::HashOf(statement->sql);
  for (std::size_t index = 0; index < message.parameters.size(); ++index) {
    if (!is_declared(*declared_types, index) && has_text_value(message, index))
      last_hashes_.push_back(hash_parameter(*statement, sql_hash, message, index));
  }
  retain_outdated_values();
}

void OutdatedParameters::retain_outdated_values() {
  const auto statement = last_statement_.lock();
  if (!statement || !find_outdated_declaration(*statement)) return;
  if (outdated_hashes_.size() > kMaxEarlierHashCount) outdated_hashes_.clear();
  outdated_hashes_.insert(last_hashes_.begin(), last_hashes_.end());
  last_statement_.reset();
}

std::optional<std::vector<DataType>> OutdatedParameters::find_original_declaration(
    const PreparedStatement& statement, const pgwire::BindMessage& message) const {
  if (outdated_hashes_.empty()) return std::nullopt;
  const std::vector<DataType>* declared_types = find_declaration(statement);
  if (!declared_types || message.parameters.size() != statement.parameter_types.size())
    return std::nullopt;
  const std::size_t sql_hash = absl::HashOf(statement.sql);
  std::optional<std::vector<DataType>> types;
  for (std::size_t index = 0; index < message.parameters.size(); ++index) {
    // A new inference could change the type in which the client has encoded this value.
    if (!is_declared(*declared_types, index) && message.parameters[index] &&
        message.parameter_formats.is_binary(index))
      return std::nullopt;
    if (is_declared(*declared_types, index) && has_text_value(message, index) &&
        outdated_hashes_.contains(hash_parameter(statement, sql_hash, message, index))) {
      if (!types) types = *declared_types;
      (*types)[index] = DataType();
    }
  }
  return types;
}

}  // namespace fenceline
