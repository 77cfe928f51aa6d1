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

void mark_row_calls(const BoundQuery& query, BoundStatement& statement) {
  if (query.form != QueryForm::kSelect || query.is_distinct || query.offset != nullptr) return;
  const auto mark_calls = [&](this const auto& self, Bound node) -> void {
    if (node->kind == BoundKind::kCall && (node->name == "nextval" || node->name == "setval"))
      statement.sequences.at(std::get<std::int64_t>(*node->arguments[1]->value)).runs_for_each_row =
          true;
    // Other kinds can skip or repeat an argument.
    if (node->kind == BoundKind::kCall || node->kind == BoundKind::kGenericCall ||
        node->kind == BoundKind::kCast || node->kind == BoundKind::kLet)
      std::ranges::for_each(node->arguments, self);
  };
  for (std::size_t index = 0; index < query.column_count; ++index) {
    if (!std::ranges::contains(query.order_by, index, &OutputOrder::index))
      mark_calls(query.outputs[index].expression);
  }
  const bool keeps_rows =
      query.from.size() == 1 && query.where == nullptr && !query.is_grouped &&
      query.order_by.empty() && std::ranges::none_of(query.outputs, [](const BoundOutput& output) {
        return output.expression->flags.has_window_call || output.expression->flags.has_unnest;
      });
  if (!keeps_rows) return;
  const BoundFrom& item = *query.from[0];
  const BoundQuery* input = item.common_table != nullptr ? item.common_table->query : item.subquery;
  if (input != nullptr) mark_row_calls(*input, statement);
}

}  // namespace fenceline::dialect
