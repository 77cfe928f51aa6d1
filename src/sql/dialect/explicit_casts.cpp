#include "sql/dialect/explicit_casts.h"

#include <absl/strings/ascii.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <map>

#include "sql/dialect/binder/type_rules.h"
#include "sql/dialect/binder/view_binding.h"
#include "sql/dialect/stored_expression.h"
#include "sql/query/sequence_access.h"

namespace fenceline {
namespace {

using dialect::Expression;
using dialect::ExpressionKind;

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

bool reads_column(const Expression& node) {
  return node.kind == ExpressionKind::kColumn || std::ranges::any_of(node.arguments, reads_column);
}

class CastWriter {
 public:
  /// `casts` has the target for each position in `text`.
  CastWriter(std::string_view text, std::map<std::uint32_t, DataType> casts)
      : text_(text), casts_(std::move(casts)) {}

  /// Returns the text from `begin` to `end`, which contains `root`, with the casts.
  std::string write_casts(const Expression& root, std::size_t begin, std::size_t end) {
    Edits edits;
    visit_expression(root, edits);
    std::string result;
    for (const auto& [offset, edit] : edits) {
      result.append(text_.substr(begin, offset - begin)).append(edit.insertion);
      begin = offset + edit.deleted_size;
    }
    return result.append(text_.substr(begin, end - begin));
  }

 private:
  struct Edit {
    std::string insertion;
    std::size_t deleted_size = 0;
  };
  /// By offset in `text_`.
  using Edits = std::map<std::size_t, Edit>;

  std::size_t get_end_offset(const Expression& node) const {
    return absl::StripTrailingAsciiWhitespace(text_.substr(0, node.end_position - 1)).size();
  }

  std::string write_operand(const Expression& node) {
    return write_casts(node, node.start_position - 1, get_end_offset(node));
  }

  /// Whether `node` is an IN list whose meaning depends on the padding of strings.
  bool is_string_list(const Expression& node) const {
    return node.kind == ExpressionKind::kIn && node.arguments.size() > 2 &&
           node.arguments[0].kind != ExpressionKind::kRow &&
           std::ranges::any_of(node.arguments, [&](const Expression& argument) {
             const auto cast = casts_.find(argument.position);
             return cast != casts_.end() && dialect::is_string(cast->second);
           });
  }

  /// Writes the comparisons that PostgreSQL stores for the IN `list`. Unlike them, IN would convert
  /// its items to the new type of its operand.
  std::string write_comparisons(const Expression& list, bool is_negated) {
    const std::string_view name = is_negated ? "<>" : "=";
    const auto cast = casts_.extract(list.arguments[0].position);
    const std::string operand = write_operand(list.arguments[0]);
    const std::string converted_operand =
        cast ? fmt::format("({})::{}", operand, format_stored_type(cast.mapped())) : operand;
    std::vector<std::string> terms;
    std::vector<std::string> constants;
    bool ignores_padding = false;
    for (const Expression& item : list.arguments.subspan(1)) {
      if (reads_column(item)) {
        terms.push_back(fmt::format("{} {} {}", converted_operand, name, write_operand(item)));
        continue;
      }
      const auto item_cast = casts_.find(item.position);
      ignores_padding |= item_cast != casts_.end() && item_cast->second.id == TypeId::kBpchar;
      constants.push_back(write_operand(item));
    }
    if (!constants.empty()) {
      terms.insert(
          terms.begin(),
          fmt::format("{} {} {} (ARRAY[{}])", ignores_padding ? operand : converted_operand, name,
                      is_negated ? "ALL" : "ANY", fmt::join(constants, ", ")));
    }
    return fmt::format("({})", fmt::join(terms, is_negated ? " AND " : " OR "));
  }

  /// Of the nodes with one position, the outermost is the one that the binder has converted.
  void visit_expression(const Expression& node, Edits& edits) {
    const bool has_text = node.end_position != 0;
    const auto cast = casts_.extract(has_text ? node.position : 0);
    const bool needs_parentheses = cast && node.kind != ExpressionKind::kString;
    if (needs_parentheses) edits[node.start_position - 1].insertion += '(';
    const bool is_negated = node.kind == ExpressionKind::kNot && node.text == "infix";
    if (const Expression& list = is_negated ? node.arguments[0] : node;
        has_text && is_string_list(list)) {
      Edit& edit = edits[node.start_position - 1];
      edit.insertion += write_comparisons(list, is_negated);
      edit.deleted_size = get_end_offset(node) - (node.start_position - 1);
    } else {
      for (const Expression& argument : node.arguments) visit_expression(argument, edits);
    }
    if (!cast) return;
    const std::size_t end = get_end_offset(node);
    std::string& insertion = edits[end].insertion;
    insertion += (needs_parentheses ? ")::" : "::") + format_stored_type(cast.mapped());
    // As in `'a'AND`.
    if (end < text_.size() && absl::ascii_isalpha(text_[end])) insertion += ' ';
  }

  std::string_view text_;
  std::map<std::uint32_t, DataType> casts_;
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
  return CastWriter(text, std::move(casts)).write_casts(syntax, 0, text.size());
}

}  // namespace fenceline
