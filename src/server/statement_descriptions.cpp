#include "server/statement_descriptions.h"

#include <algorithm>
#include <utility>

#include "common/byte_order.h"
#include "common/checksum.h"
#include "sql/session/session_transfer.h"

namespace fenceline {
namespace {

constexpr std::size_t kGenerationSize = 90'000 * sizeof(DataType);

/// Bounds the removals that accumulate while a session cannot move.
constexpr std::size_t kMaxChangedCount = 50'000;

void encode_inference(const TypeInference& inference,
                      proto::MovedTextDescription::Inference& message) {
  encode_types(inference.declared_types, *message.mutable_declared_types());
  encode_types(inference.parameter_types, *message.mutable_parameter_types());
}

Result<TypeInference> decode_inference(const proto::MovedTextDescription::Inference& message) {
  TypeInference inference;
  ASSIGN_OR_RETURN(inference.declared_types, decode_types(message.declared_types()));
  ASSIGN_OR_RETURN(inference.parameter_types, decode_types(message.parameter_types()));
  return inference;
}

std::string encode_description(const StatementDescription& description) {
  proto::MovedTextDescription message;
  encode_inference(description.last_inference, *message.mutable_last_inference());
  message.set_last_result_hash(description.last_result_hash);
  for (const TypeInference& inference : description.inferences)
    encode_inference(inference, *message.add_inferences());
  return message.SerializeAsString();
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
  return last_result_hash == hash_result_columns(columns, false);
}

Status StatementDescriptions::record_description(const PreparedStatement& statement) {
  if (statement.parameter_types.empty() && statement.result_columns.empty()) return {};
  can_move_ &= can_encode_types(statement.parameter_types);
  const std::uint64_t hash = compute_checksum(statement.sql).value;
  const StatementDescription* known = find_by_hash(hash);
  StatementDescription description = known != nullptr ? *known : StatementDescription();
  description.last_inference = {statement.declared_types, statement.parameter_types};
  description.last_result_hash = hash_result_columns(statement.result_columns, false);
  if (has_new_type(description.last_inference, description.inferences))
    description.inferences.push_back(description.last_inference);
  return store_description(hash, std::move(description));
}

Status StatementDescriptions::store_description(std::uint64_t hash,
                                                StatementDescription description) {
  if (changed_hashes_ && can_move_) changed_hashes_->insert(hash);
  if (current_.memory_size >= kGenerationSize) {
    if (changed_hashes_ && can_move_) {
      for (const auto& entry : previous_.descriptions) changed_hashes_->insert(entry.first);
      can_move_ = changed_hashes_->size() <= kMaxChangedCount;
    }
    previous_ = std::exchange(current_, {});
  }
  const StatementDescription* known = find_by_hash(hash);
  const std::size_t memory_size =
      current_.memory_size - estimate_memory_size(known) + estimate_memory_size(&description);
  RETURN_IF_ERROR(memory_.resize(previous_.memory_size + memory_size));
  current_.descriptions.insert_or_assign(hash, std::move(description));
  current_.memory_size = memory_size;
  return {};
}

const StatementDescription* StatementDescriptions::find_description(std::string_view sql) {
  if (current_.descriptions.empty() && previous_.descriptions.empty()) return nullptr;
  return find_by_hash(compute_checksum(sql).value);
}

const StatementDescription* StatementDescriptions::find_by_hash(std::uint64_t hash) {
  if (auto node = previous_.descriptions.extract(hash)) {
    const std::size_t size = estimate_memory_size(&node.mapped());
    current_.descriptions.insert(std::move(node));
    previous_.memory_size -= size;
    current_.memory_size += size;
  }
  const auto entry = current_.descriptions.find(hash);
  return entry == current_.descriptions.end() ? nullptr : &entry->second;
}

void StatementDescriptions::export_changes(std::vector<StateChange>& changes) {
  if (!changed_hashes_) {
    changed_hashes_.emplace();
    for (const Generation* generation : {&previous_, &current_}) {
      for (const auto& entry : generation->descriptions) changed_hashes_->insert(entry.first);
    }
  }
  for (const std::uint64_t hash : std::exchange(*changed_hashes_, {})) {
    StateChange& change = changes.emplace_back(std::string(kKeyPrefix));
    append_big_endian(change.key, hash);
    if (const StatementDescription* description = find_by_hash(hash))
      change.value = encode_description(*description);
  }
}

Status StatementDescriptions::import_entry(std::string_view key, std::string_view value) {
  proto::MovedTextDescription message;
  if (key.size() != kKeyPrefix.size() + sizeof(std::uint64_t) || !message.ParseFromString(value)) {
    return make_error(ErrorCode::kProtocolViolation,
                      "invalid description in the state of a moved session");
  }
  StatementDescription description{.last_result_hash = message.last_result_hash()};
  ASSIGN_OR_RETURN(description.last_inference, decode_inference(message.last_inference()));
  for (const auto& inference : message.inferences()) {
    ASSIGN_OR_RETURN(description.inferences.emplace_back(), decode_inference(inference));
  }
  return store_description(load_big_endian<std::uint64_t>(key.data() + kKeyPrefix.size()),
                           std::move(description));
}

}  // namespace fenceline
