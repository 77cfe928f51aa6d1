#include "sql/dialect/binder/type_rules.h"

#include <absl/strings/ascii.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <array>
#include <ranges>

#include "schema/object_identifier.h"
#include "sql/dialect/statement_error.h"

namespace fenceline::dialect {
namespace {

using enum TypeId;

enum class Category : std::uint8_t { kArray, kNumber, kString, kDatetime, kTimespan, kOther };

/// A cast to a later type is implicit, and one to an earlier type is an assignment cast.
constexpr std::array kNumberTypes = {kSmallint, kInteger, kBigint, kNumeric, kReal, kDouble};
constexpr std::array kDateTypes = {kDate, kTimestamp, kTimestampTz};

Category get_category(const DataType& type) {
  if (type.is_array) return Category::kArray;
  if (is_string(type)) return Category::kString;
  if (std::ranges::contains(kNumberTypes, type.id) || type.id == kOid) return Category::kNumber;
  if (std::ranges::contains(kDateTypes, type.id) || type.id == kTime) return Category::kDatetime;
  return type.id == kInterval ? Category::kTimespan : Category::kOther;
}

bool is_preferred(const DataType& type) {
  constexpr std::array kPreferredTypes = {kDouble, kOid, kText, kTimestampTz, kInterval, kBoolean};
  return !type.is_array && std::ranges::contains(kPreferredTypes, type.id);
}

std::optional<CastContext> find_scalar_cast(const DataType& source, const DataType& target) {
  using enum CastContext;
  const auto is_pair = [&](TypeId from, TypeId to) { return source.id == from && target.id == to; };
  if (source.enum_type != nullptr && target.enum_type != nullptr) {
    if (source.enum_type->oid != target.enum_type->oid) return std::nullopt;
    // A former version of a table can have an earlier version of the type.
    return source.enum_type->labels.size() <= target.enum_type->labels.size() ? kImplicit
                                                                              : kAssignment;
  }
  if (source.id == target.id) return kImplicit;
  if (is_pair(kJson, kJsonb) || is_pair(kJsonb, kJson)) return kAssignment;
  if (source.id == kJsonb && (is_number_type(target.id) || target.id == kBoolean)) return kExplicit;
  for (const auto types :
       {std::span<const TypeId>(kNumberTypes), std::span<const TypeId>(kDateTypes)}) {
    const auto from = std::ranges::find(types, source.id);
    const auto to = std::ranges::find(types, target.id);
    if (from != types.end() && to != types.end()) return from < to ? kImplicit : kAssignment;
  }
  if (is_string(source) && is_string(target)) {
    const bool is_system_type = source.id == kName || source.id == kChar;
    return target.id == kChar || (is_system_type && target.id != kText) ? kAssignment : kImplicit;
  }
  if ((is_integer(source) && target.id == kOid) || is_pair(kTime, kInterval)) return kImplicit;
  if (is_oid_alias(source) && target.id == kOid) return kImplicit;
  if (is_oid_alias(source) && is_integer(target)) return kAssignment;
  if (is_pair(kOid, kInteger) || is_pair(kOid, kBigint) || is_pair(kTimestamp, kTime) ||
      is_pair(kTimestampTz, kTime) || is_pair(kInterval, kTime)) {
    return kAssignment;
  }
  if (is_pair(kBoolean, kInteger) || is_pair(kInteger, kBoolean)) return kExplicit;
  return std::nullopt;
}

std::string describe_call(std::string_view name, std::span<const DataType> types) {
  return fmt::format("{}({})", name, fmt::join(types | std::views::transform(get_base_type), ", "));
}

bool is_operator(std::string_view name) { return absl::ascii_ispunct(name[0]) && name[0] != '_'; }

[[noreturn]] void throw_resolution_error(ErrorCode code, std::string_view problem,
                                         std::string_view name, std::span<const DataType> types) {
  if (!is_operator(name)) throw_error(code, "function {} {}", describe_call(name, types), problem);
  const std::string left = types.size() == 2 ? format_as(get_base_type(types[0])) + " " : "";
  throw_error(code, "operator {}: {}{} {}", problem, left, name, get_base_type(types.back()));
}

/// Returns nothing unless `signature` accepts `arguments`.
std::optional<Overload> instantiate(const FunctionSignature* signature,
                                    std::span<const DataType> arguments) {
  if (signature->argument_types.size() != arguments.size()) return std::nullopt;
  TypeList element_types;
  for (const auto& [parameter, argument] : std::views::zip(signature->argument_types, arguments)) {
    const bool is_polymorphic = parameter.id == kUnknown;
    if (is_polymorphic ? parameter.is_array != argument.is_array && !is_unknown(argument)
                       : !can_cast(argument, parameter, CastContext::kImplicit)) {
      return std::nullopt;
    }
    if (is_polymorphic) element_types.push_back(get_element_type(argument));
  }
  if (element_types.size() == 1 && !is_unknown(element_types[0]))
    return Overload{signature, element_types[0]};
  const std::optional<DataType> element_type = find_common_type(element_types);
  return element_type ? std::optional(Overload{signature, *element_type}) : std::nullopt;
}

void remove_candidates(Candidates& candidates, auto is_rejected) {
  candidates.erase(std::ranges::remove_if(candidates, is_rejected).begin(), candidates.end());
}

/// Keeps the candidates for which `matches(parameter, argument)` holds most often.
void keep_best(Candidates& candidates, std::span<const DataType> arguments, auto matches) {
  const auto get_score = [&](const FunctionSignature* candidate) {
    return std::ranges::count(
        std::views::zip_transform(matches, candidate->argument_types, arguments), true);
  };
  const auto best = std::ranges::max(candidates | std::views::transform(get_score));
  remove_candidates(candidates, [&](const auto* candidate) { return get_score(candidate) < best; });
}

/// Keeps the candidates for which `accept` holds, unless there is none.
void keep_if_any(Candidates& candidates, auto accept) {
  if (std::ranges::any_of(candidates, accept)) remove_candidates(candidates, std::not_fn(accept));
}

/// An unknown argument is a string if possible, and otherwise of the only possible category.
void choose_unknown_categories(Candidates& candidates, std::span<const DataType> arguments) {
  Candidates remaining = candidates;
  for (std::size_t index = 0; index < arguments.size(); ++index) {
    if (!is_unknown(arguments[index])) continue;
    const auto get_type = [&](const auto* candidate) { return candidate->argument_types[index]; };
    const auto types = candidates | std::views::transform(get_type);
    Category category = Category::kString;
    if (std::ranges::none_of(types, is_string)) {
      category = get_category(types[0]);
      if (std::ranges::count(types, category, get_category) != std::ssize(types)) return;
    }
    const bool has_preferred = std::ranges::any_of(types, [&](const DataType& type) {
      return get_category(type) == category && is_preferred(type);
    });
    remove_candidates(remaining, [&](const auto* candidate) {
      return get_category(get_type(candidate)) != category ||
             (has_preferred && !is_preferred(get_type(candidate)));
    });
  }
  if (!remaining.empty()) candidates = std::move(remaining);
}

void narrow_candidates(Candidates& candidates, std::span<const DataType> arguments,
                       bool is_binary_operator) {
  TypeList known_types;
  for (const DataType& type : arguments) {
    if (!is_unknown(type) && !std::ranges::contains(known_types, get_base_type(type))) {
      known_types.push_back(get_base_type(type));
    }
  }
  const auto is_exact = [](const DataType& parameter, const DataType& argument) {
    return !is_unknown(argument) && parameter == get_base_type(argument);
  };
  if (is_binary_operator && known_types.size() == 1) {
    // An unknown operand first takes the type of the other.
    keep_if_any(candidates, [&](const FunctionSignature* candidate) {
      const std::optional<Overload> overload = instantiate(candidate, arguments);
      return overload && overload->get_argument_type(0) == known_types[0] &&
             overload->get_argument_type(1) == known_types[0];
    });
  }
  keep_best(candidates, arguments, is_exact);
  keep_best(candidates, arguments, [&](const DataType& parameter, const DataType& argument) {
    return is_exact(parameter, argument) || (!is_unknown(argument) && is_preferred(parameter) &&
                                             get_category(parameter) == get_category(argument));
  });
  choose_unknown_categories(candidates, arguments);
  if (known_types.size() != 1) return;
  keep_if_any(candidates, [&](const FunctionSignature* candidate) {
    return instantiate(candidate, TypeList(arguments.size(), known_types[0])).has_value();
  });
}

}  // namespace

DataType get_array_type(DataType type) {
  if (std::exchange(type.is_array, true)) throw_unsupported("a multidimensional array");
  return type;
}

bool is_string(const DataType& type) {
  return !type.is_array &&
         (is_text_type(type.id) || type.id == kName || type.id == kBpchar || type.id == kChar);
}

bool can_cast(const DataType& source, const DataType& target, CastContext context) {
  if (is_unknown(source)) return true;
  if (source.is_array && target.is_array) {
    return can_cast(get_element_type(source), get_element_type(target), context);
  }
  if (!source.is_array && !target.is_array) {
    if (const auto required = find_scalar_cast(source, target)) return *required <= context;
  }
  if (is_string(target)) return context >= CastContext::kAssignment;
  return is_string(source) && context == CastContext::kExplicit;
}

bool converts_through_text(const DataType& source, const DataType& target) {
  return !source.is_array && !target.is_array &&
         ((is_text_type(source.id) && is_text_type(target.id)) ||
          ((is_text_type(source.id) || source.id == kBpchar) && target.id == kBpchar) ||
          (is_exact_number_type(source.id) && is_number_type(target.id)));
}

std::optional<DataType> find_common_type(std::span<const DataType> types) {
  DataType common;
  for (const DataType& type : types) {
    if (is_unknown(type)) continue;
    if (is_unknown(common) ||
        (!is_preferred(common) && !can_cast(type, common, CastContext::kImplicit))) {
      common = get_base_type(type);
    }
  }
  if (is_unknown(common)) return kTextType;
  const bool accepts_all = std::ranges::all_of(
      types, [&](const DataType& type) { return can_cast(type, common, CastContext::kImplicit); });
  return accepts_all ? std::optional(common) : std::nullopt;
}

Overload resolve_overload(std::string_view name, Candidates candidates,
                          std::span<const DataType> argument_types) {
  remove_candidates(candidates, [&](const FunctionSignature* candidate) {
    return !instantiate(candidate, argument_types);
  });
  if (candidates.empty()) throw_undefined_function(name, argument_types);
  if (candidates.size() > 1) {
    narrow_candidates(candidates, argument_types, is_operator(name) && argument_types.size() == 2);
  }
  if (candidates.size() > 1) {
    throw_resolution_error(ErrorCode::kAmbiguousFunction, "is not unique", name, argument_types);
  }
  return instantiate(candidates[0], argument_types).value_or(Overload());
}

void throw_undefined_function(std::string_view name, std::span<const DataType> argument_types) {
  throw_resolution_error(ErrorCode::kUndefinedFunction, "does not exist", name, argument_types);
}

}  // namespace fenceline::dialect
