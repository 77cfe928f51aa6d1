#include <algorithm>

#include "sql/dialect/binder/binder.h"
#include "sql/dialect/binder/binding.h"
#include "sql/dialect/binder/view_binding.h"

namespace fenceline::dialect {
namespace {

using enum TypeId;

/// Whether a text that is valid for both types denotes the same value in each.
bool have_same_input(const DataType& left, const DataType& right) {
  return left == right || (is_integer(left) && is_integer(right)) ||
         (left.is_array == right.is_array && is_text_type(left.id) && is_text_type(right.id));
}

/// Gives an untyped value the type `target`, or that type without its precision or length.
Bound assign_type(Binder& binder, Bound value, const DataType& target) {
  if (value->kind == BoundKind::kParameter) {
    DataType& type = binder.statement.parameter_types[value->index];
    if (is_unknown(type)) type = get_base_type(target);
    if (!have_same_input(type, get_base_type(target))) {
      throw_error_at(value->position, ErrorCode::kAmbiguousParameter,
                     "inconsistent types deduced for parameter ${}: {} versus {}", value->index + 1,
                     type, get_base_type(target));
    }
    return binder.copy_with(value, &BoundExpression::type, type);
  }
  if (is_null(*value->value)) return binder.copy_with(value, &BoundExpression::type, target);
  const auto& text = std::get<std::string>(*value->value);
  Result<Value> parsed = parse_text(target, text, binder.context.format_options);
  // The cast that follows truncates the value, or fails only if it is evaluated.
  if (!parsed && target != get_base_type(target))
    return assign_type(binder, value, get_base_type(target));
  if (!parsed) throw_error_at(value->position, parsed.error().code, "{}", parsed.error().message);
  const Bound constant = binder.create_constant(target, *std::move(parsed), value->position);
  if (target.id == kDate || target.id == kTimestamp || target.id == kTimestampTz)
    binder.statement.datetime_literals.push_back(constant);
  return constant;
}

/// Returns the converted value of a constant, where the input function of `target` computes it.
std::optional<Value> fold_cast(const BoundExpression& constant, const DataType& target) {
  const DataType& source = constant.type;
  const Value& value = *constant.value;
  if (is_null(value) || (is_integer(source) && target == kBigintType)) return value;
  if (!converts_through_text(source, target)) return std::nullopt;
  const auto* text = std::get_if<std::string>(&value);
  Result<Value> result = text != nullptr ? parse_text(target, *text, {})
                                         : parse_text(target, format_text(source, value, {}), {});
  return result ? std::optional(*std::move(result)) : std::nullopt;
}

/// Whether every value of `source` has one in `target`.
bool is_widening(const DataType& source, const DataType& target) {
  return target == kTextType || (source.id == target.id && target == get_base_type(target)) ||
         (is_integer(source) && is_number_type(target.id) && target.precision == 0 &&
          can_cast(source, target, CastContext::kImplicit));
}

}  // namespace

Bound coerce(Binder& binder, Bound value, const DataType& target, CastContext context) {
  if (binder.names != nullptr && context == CastContext::kImplicit)
    binder.names->record_conversion(value, target);
  if (is_unknown(value->type)) value = assign_type(binder, value, target);
  if (value->type == target) return value;
  if (!can_cast(value->type, target, context)) {
    throw_error_at(value->position, ErrorCode::kCannotCoerce, "cannot cast type {} to {}",
                   get_base_type(value->type), get_base_type(target));
  }
  if (has_id(value->type, kBpchar) && is_string(target) && target.id != kBpchar)
    return coerce(binder, remove_padding(binder, value), target, context);
  if (value->kind == BoundKind::kConstant) {
    if (std::optional<Value> folded = fold_cast(*value, target))
      return binder.create_constant(target, *std::move(folded), value->position);
  }
  return binder.create_node({.kind = BoundKind::kCast,
                             .cast_context = context,
                             .flags = {.can_fail = !is_widening(value->type, target)},
                             .type = target,
                             .position = value->position,
                             .arguments = {&value, 1}});
}

Bound coerce_argument(Binder& binder, Bound value, const DataType& target,
                      std::string_view construct) {
  if (!can_cast(value->type, target, CastContext::kAssignment)) {
    throw_error_at(value->position, ErrorCode::kDatatypeMismatch,
                   "argument of {} must be type {}, not type {}", construct, target,
                   get_base_type(value->type));
  }
  return coerce(binder, value, target, CastContext::kAssignment);
}

Bound cast_with_padding(Binder& binder, Bound value) {
  if (!has_id(value->type, kBpchar)) return value;
  return binder.create_node(BoundKind::kCast, kTextType, {&value, 1});
}

Bound remove_padding(Binder& binder, Bound value) {
  return call_function(binder, "rtrim", {cast_with_padding(binder, value)});
}

Bound apply_inferred_type(Binder& binder, Bound value) {
  if (value->kind != BoundKind::kParameter) return value;
  return binder.copy_with(value, &BoundExpression::type,
                          binder.statement.parameter_types[value->index]);
}

Bound resolve_unknown(Binder& binder, Bound value) {
  value = apply_inferred_type(binder, value);
  return is_unknown(value->type) ? assign_type(binder, value, kTextType) : value;
}

Bound resolve_key(Binder& binder, Bound value) {
  if (value->type.id != kJson) return resolve_unknown(binder, value);
  throw_error_at(value->position, ErrorCode::kUndefinedFunction,
                 "could not identify an equality or ordering operator for type {}", value->type);
}

ResultColumn choose_common_type(std::span<const Bound> values, std::string_view construct) {
  const BoundExpression& first = *values[0];
  if (!is_unknown(first.type) &&
      std::ranges::count(values, first.type, &BoundExpression::type) == std::ssize(values)) {
    const bool has_one_modifier =
        std::ranges::count(values, first.type_modifier, &BoundExpression::type_modifier) ==
        std::ssize(values);
    return {"", first.type, has_one_modifier ? first.type_modifier : -1};
  }
  TypeList types = get_types(values);
  if (const std::optional<DataType> common = find_common_type(types)) return {"", *common, -1};
  types.erase(std::ranges::remove_if(types, is_unknown).begin(), types.end());
  const auto* conflict = std::ranges::find_if(
      types, [&](const DataType& type) { return !find_common_type(std::array{types[0], type}); });
  throw_error(ErrorCode::kDatatypeMismatch, "{} types {} and {} cannot be matched", construct,
              get_base_type(types[0]),
              get_base_type(conflict != types.end() ? *conflict : types.back()));
}

ResultColumn unify_types(Binder& binder, std::span<Bound> values, std::string_view construct) {
  ResultColumn common = choose_common_type(values, construct);
  for (Bound& value : values) value = coerce(binder, value, common.type);
  return common;
}

}  // namespace fenceline::dialect
