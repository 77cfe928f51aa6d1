#include <absl/strings/ascii.h>

#include "sql/dialect/binder/binding.h"

namespace fenceline::dialect {
namespace {

/// Returns the text of `'name'` or `'name'::regclass`, or an empty one.
std::string_view find_literal_name(const Expression& argument) {
  if (argument.kind == ExpressionKind::kCast && argument.type->name == "regclass" &&
      !argument.type->is_array)
    return find_literal_name(argument.arguments[0]);
  const bool is_name = argument.kind == ExpressionKind::kString &&
                       !std::ranges::all_of(argument.text, absl::ascii_isdigit);
  return is_name ? argument.text : "";
}

}  // namespace

Bound bind_sequence_call(const Expression& call, Scope& scope) {
  Binder& binder = scope.binder;
  const std::size_t count = call.arguments.size();
  if (call.text == "setval" ? count != 2 && count != 3 : count != 1)
    throw_undefined_function(call.text, get_types(bind_expressions(call.arguments, scope)));
  // A cast to regclass loads the definitions of all tables, which a literal avoids.
  const std::string name(find_literal_name(call.arguments[0]));
  Bound sequence = binder.create_constant(kTextType, name);
  if (name.empty()) {
    sequence = resolve_unknown(binder, bind_expression(call.arguments[0], scope));
    if (sequence->type != DataType{TypeId::kRegclass})
      sequence = call_function(binder, "regclass", {sequence});
    sequence = coerce(binder, sequence, kTextType, CastContext::kExplicit);
  }
  std::vector<SequenceReference>& references = binder.statement.sequences;
  BoundList arguments{sequence, binder.create_constant(kIntegerType, std::ssize(references))};
  references.push_back({name});
  for (const Expression& argument : call.arguments.subspan(1))
    arguments.push_back(bind_expression(argument, scope));
  return call_function(binder, call.text, std::move(arguments));
}

}  // namespace fenceline::dialect
