#include "sql/dialect/explicit_casts.h"

#include <absl/strings/ascii.h>

#include <map>

#include "sql/dialect/binder/view_binding.h"
#include "sql/dialect/stored_expression.h"
#include "sql/query/sequence_access.h"

namespace fenceline {
namespace {

using dialect::Expression;

/// Adds the type of each column reference, by its position.
void collect_column_types(dialect::Bound node, std::map<std::uint32_t, DataType>& types) {
  if (node->kind == dialect::BoundKind::kColumn)
    types[node->position] = dialect::get_base_type(node->type);
  dialect::visit_operands(*node,
                          [&](dialect::Bound operand) { collect_column_types(operand, types); });
}

/// Returns the conversions of `former` that `changed` lacks.
std::set<std::uint32_t> find_lost_conversions(const dialect::BoundStatement& former,
                                              const dialect::BoundStatement* changed) {
  std::map<std::uint32_t, DataType> column_types;
  if (changed != nullptr) collect_column_types(changed->query->where, column_types);
  std::set<std::uint32_t> positions;
  for (const auto& [position, conversion] : former.names->conversions) {
    std::vector<DataType> targets;
    if (changed != nullptr && changed->names->conversions.contains(position)) {
      targets = changed->names->conversions.at(position).targets;
    } else if (column_types.contains(position)) {
      targets = {column_types.at(position)};
    }
    if (targets != conversion.targets) positions.insert(position);
  }
  return positions;
}

class CastWriter {
 public:
  /// `casts` has the target for each position in `text`.
  CastWriter(std::string_view text, std::map<std::uint32_t, DataType> casts)
      : text_(text), casts_(std::move(casts)) {}

  std::string write_casts(const Expression& root) {
    visit_expression(root);
    std::string result;
    std::size_t copied_size = 0;
    for (const auto& [offset, insertion] : insertions_) {
      result.append(text_.substr(copied_size, offset - copied_size)).append(insertion);
      copied_size = offset;
    }
    return result.append(text_.substr(copied_size));
  }

 private:
  /// Of the nodes with one position, the outermost is the one that the binder has converted.
  void visit_expression(const Expression& node) {
    const auto cast = casts_.extract(node.end_position != 0 ? node.position : 0);
    const bool needs_parentheses = cast && node.kind != dialect::ExpressionKind::kString;
    if (needs_parentheses) insertions_[node.start_position - 1] += '(';
    for (const Expression& argument : node.arguments) visit_expression(argument);
    if (!cast) return;
    const std::size_t end =
        absl::StripTrailingAsciiWhitespace(text_.substr(0, node.end_position - 1)).size();
    std::string& insertion = insertions_[end];
    insertion += (needs_parentheses ? ")::" : "::") + format_stored_type(cast.mapped());
    // As in `'a'AND`.
    if (end < text_.size() && absl::ascii_isalpha(text_[end])) insertion += ' ';
  }

  std::string_view text_;
  std::map<std::uint32_t, DataType> casts_;
  std::map<std::size_t, std::string> insertions_;
};

}  // namespace

std::string format_stored_type(const DataType& type) {
  const std::string name = type.enum_type != nullptr
                               ? quote_qualified_name(type.enum_type->name)
                               : std::string(describe_type(type.id).internal_name);
  return (type.id == TypeId::kChar ? "\"char\"" : name) + (type.is_array ? "[]" : "");
}

Result<std::optional<std::string>> add_explicit_casts(const dialect::BoundStatement& former,
                                                      const dialect::BoundStatement* changed,
                                                      std::size_t offset) {
  const std::set<std::uint32_t> lost_positions = find_lost_conversions(former, changed);
  if (lost_positions.empty()) return std::nullopt;
  const std::string_view text = former.text.substr(offset);
  // One cast can change the types around it, so all are written.
  std::map<std::uint32_t, DataType> casts;
  for (const auto& [position, conversion] : former.names->conversions) {
    if (conversion.targets.size() == 1) {
      casts[position - offset] = conversion.targets[0];
    } else if (dialect::is_unknown(conversion.source) && lost_positions.contains(position)) {
      return make_error(
          ErrorCode::kFeatureNotSupported,
          "cannot change a type in the check constraint ({}), which reads one literal "
          "as two types; drop the constraint first",
          text);
    }
  }
  dialect::Arena arena;
  ASSIGN_OR_RETURN(const Expression syntax, parse_text_of_expression(text, arena));
  return CastWriter(text, std::move(casts)).write_casts(syntax);
}

}  // namespace fenceline
