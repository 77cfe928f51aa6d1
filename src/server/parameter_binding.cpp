#include "server/parameter_binding.h"

#include <algorithm>
#include <ranges>

#include "common/allocation_guard.h"
#include "schema/binary_format.h"
#include "server/redescribed_types.h"

namespace fenceline {
namespace {

/// The indexes of the parameters for which `statement` declares the type that `inference` inferred.
auto list_repeated_parameters(const PreparedStatement& statement, const TypeInference& inference) {
  return std::views::iota(0UZ, statement.declared_types.size()) |
         std::views::filter([&](std::size_t index) {
           return is_declared(statement.declared_types, index) &&
                  inference.has_inferred(index, statement.declared_types[index]);
         });
}

}  // namespace

bool repeats_inferred_type(const PreparedStatement& statement,
                           const StatementDescription& description) {
  return std::ranges::any_of(description.inferences, [&](const TypeInference& inference) {
    return !list_repeated_parameters(statement, inference).empty();
  });
}

Task<Result<std::shared_ptr<const PreparedStatement>>> prepare_with_current_types(
    Session& session, const PreparedStatement& statement, const StatementDescription* description) {
  std::vector<DataType> chosen_types = statement.declared_types;
  std::vector<const TypeInference*> sources;
  if (description != nullptr) {
    for (const TypeInference& inference : description->inferences) {
      auto indexes = list_repeated_parameters(statement, inference);
      for (const std::size_t index : indexes) chosen_types[index] = DataType();
      if (!indexes.empty()) sources.push_back(&inference);
    }
  }
  auto current = co_await session.prepare(statement.sql, std::move(chosen_types));
  if (sources.empty() || (current && (*current)->parameter_types == statement.parameter_types))
    co_return current;
  // Inference also depends on the types of the other parameters, as in `$1 + $2`. Only a migration
  // gives another result for the same declaration.
  for (const TypeInference* source : sources) {
    CO_ASSIGN_OR_RETURN(const auto repeated,
                        co_await session.prepare(statement.sql, source->declared_types));
    if (repeated->parameter_types != source->parameter_types) co_return current;
  }
  co_return co_await session.prepare(statement.sql, statement.declared_types);
}

Status check_binary_parameters(const pgwire::BindMessage& message,
                               const PreparedStatement& statement,
                               std::span<const DataType> client_types,
                               std::span<const DataType> current_types) {
  for (std::size_t index = 0; index < message.parameters.size(); ++index) {
    if (!message.parameters[index] || !message.parameter_formats.is_binary(index)) continue;
    const bool has_other_type =
        message.statement_name.empty() || is_declared(statement.declared_types, index)
            ? get_type_oid(client_types[index]) != get_type_oid(current_types[index])
            : can_have_other_type(statement, index, current_types[index],
                                  message.parameters[index]->size());
    const auto& moved = statement.moved_description;
    const bool had_other_type =
        moved && (index >= moved->parameter_oids.size() ||
                  moved->parameter_oids[index] != get_type_oid(current_types[index]));
    if (!has_other_type && !had_other_type) continue;
    const std::string cause =
        fmt::format("a change of a table has changed the type of binary parameter ${} to {}",
                    index + 1, current_types[index]);
    if (is_declared(statement.declared_types, index))
      return make_error(ErrorCode::kAdminShutdown, "{}; reconnect and retry", cause);
    if (message.statement_name.empty())
      return make_error(ErrorCode::kSerializationFailure, "{}; retry the transaction", cause);
    return std::unexpected(Error{ErrorCode::kFeatureNotSupported,
                                 std::string(kChangedResultTypeMessage),
                                 cause + "; prepare the statement again"});
  }
  return {};
}

Result<std::vector<Value>> parse_parameters(const pgwire::BindMessage& message,
                                            std::span<const DataType> types,
                                            const FormatOptions& options) {
  FENCELINE_ASSERT(message.parameters.size() == types.size());
  std::vector<Value> values(types.size());
  for (std::size_t index = 0; index < values.size(); ++index) {
    const std::optional<std::string_view>& bytes = message.parameters[index];
    if (!bytes) continue;
    ASSIGN_OR_RETURN(values[index], message.parameter_formats.is_binary(index)
                                        ? parse_binary(types[index], *bytes)
                                        : parse_text(types[index], *bytes, options));
    RETURN_IF_ERROR(check_allocation());
  }
  return values;
}

}  // namespace fenceline
