#include "sql/engine/write/values_list.h"

#include <absl/strings/numbers.h>

#include <algorithm>
#include <limits>
#include <numeric>
#include <ranges>

#include "sql/query/token_cursor.h"

namespace fenceline {
namespace {

using enum TypeId;

/// Defaults and repeated parameters can make the rows much larger than the statement.
constexpr std::size_t kMaxCellCount = std::size_t{1} << 20;
constexpr std::size_t kMaxDefaultSize = 64;
/// INSERT INTO schema . table
constexpr std::size_t kTargetTokenCount = 5;

bool is_same_kind(TypeId left, TypeId right) {
  return left == right || (is_text_type(left) && is_text_type(right));
}

/// Whether PostgreSQL's assignment equals the input of the value's text, if that succeeds.
bool converts_through_text(const DataType& source, TypeId target) {
  return !source.is_array && (is_same_kind(source.id, target) ||
                              (is_exact_number_type(source.id) && is_number_type(target)));
}

std::optional<TableName> parse_target(TokenCursor& cursor) {
  return cursor.accept("insert", "into") ? cursor.consume_table_name() : std::nullopt;
}

}  // namespace

std::optional<TableName> find_insert_target(std::string_view sql) {
  Lexer lexer(sql);
  std::vector<Token> tokens{lexer.read_token()};
  if (!tokens[0].is_keyword("insert")) return std::nullopt;
  while (tokens.size() < kTargetTokenCount) tokens.push_back(lexer.read_token());
  TokenCursor cursor(sql, tokens);
  return parse_target(cursor);
}

/// Each `parse_` function returns false if the statement needs the general path.
class ValuesList::Parser {
 public:
  Parser(const TableDefinition& table, const FormatOptions& options, ValuesList& list)
      : table_(table), options_(options), list_(list) {}

  bool parse_statement(TokenCursor& cursor) {
    std::vector<std::size_t> indexes;
    if (!parse_target(cursor) || !parse_columns(cursor, indexes) || !cursor.accept("values")) {
      return false;
    }
    do {
      for (const auto& [position, index] : std::views::enumerate(indexes)) {
        if (!cursor.accept(position == 0 ? "(" : ",") ||
            !parse_value(cursor, table_.columns[index], list_.columns_[index].emplace_back())) {
          return false;
        }
      }
      if (!cursor.accept(")")) return false;
      ++list_.row_count_;
    } while (cursor.accept(","));
    for (const auto& [column, cells] : std::views::zip(table_.columns, list_.columns_)) {
      if (cells.empty() && !parse_default(column, cells.emplace_back())) return false;
    }
    return cursor.peek().kind == TokenKind::kEnd && !cursor.has_failed() &&
           !std::ranges::contains(list_.parameter_types_, kUnknown, &DataType::id);
  }

 private:
  bool parse_columns(TokenCursor& cursor, std::vector<std::size_t>& indexes) const {
    if (!cursor.accept("(")) {
      indexes.resize(table_.columns.size());
      std::iota(indexes.begin(), indexes.end(), 0);
      return true;
    }
    do {
      const std::optional<std::string> name = cursor.consume_identifier();
      const auto index = name ? table_.find_column_index(*name) : std::nullopt;
      if (!index || std::ranges::contains(indexes, *index)) return false;
      indexes.push_back(*index);
    } while (cursor.accept(","));
    return cursor.accept(")");
  }

  bool parse_default(const ColumnDefinition& column, Cell& cell) {
    const std::string& expression = column.default_expression;
    if (expression.empty()) return true;
    const Result<std::vector<Token>> tokens = read_tokens(expression);
    if (!tokens || expression.size() > kMaxDefaultSize) return false;
    TokenCursor cursor(expression, *tokens);
    return parse_value(cursor, column, cell) && cursor.peek().kind == TokenKind::kEnd;
  }

  bool parse_value(TokenCursor& cursor, const ColumnDefinition& column, Cell& cell) {
    const Token& token = cursor.peek();
    const DataType& type = column.type;
    if (token.kind == TokenKind::kNumber || token.kind == TokenKind::kSymbol) {
      const std::optional<std::string> text = cursor.consume_number();
      // A numeric has no negative zero, but a float has.
      return text && converts_through_text({kNumeric}, type.id) &&
             text->find_first_not_of("-.0123456789") == std::string::npos &&
             (text->front() != '-' || text->find_first_not_of("-.0") != std::string::npos) &&
             parse_literal(type, *text, cell);
    }
    if (token.kind == TokenKind::kEnd) return false;
    cursor.accept_kind(token.kind);
    if (token.is_keyword("default")) return parse_default(column, cell);
    if (token.is_keyword("true") || token.is_keyword("false"))
      return type.id == kBoolean && parse_literal(type, token.text, cell);
    DataType value_type{type.id};
    if (cursor.accept("::")) {
      const std::optional<DataType> cast = cursor.consume_data_type();
      if (!cast || *cast != DataType{cast->id} || !is_same_kind(cast->id, type.id)) return false;
      value_type = *cast;
    }
    if (token.kind == TokenKind::kParameter) return parse_parameter(token, value_type, cell);
    if (token.kind != TokenKind::kString) return token.is_keyword("null");
    const Result<std::string> text = decode_string(token);
    return text && parse_literal(type, *text, cell);
  }

  bool parse_literal(const DataType& type, std::string_view text, Cell& cell) const {
    Result<Value> value = parse_text(type, text, options_);
    if (!value) return false;
    cell.literal = *std::move(value);
    return true;
  }

  bool parse_parameter(const Token& token, const DataType& value_type, Cell& cell) {
    std::size_t number = 0;
    if (!absl::SimpleAtoi(token.text.substr(1), &number) || number == 0 ||
        number > std::numeric_limits<std::uint16_t>::max()) {
      return false;
    }
    std::vector<DataType>& types = list_.parameter_types_;
    types.resize(std::max(types.size(), number));
    cell.parameter_index = number - 1;
    DataType& type = types[number - 1];
    if (type.id == kUnknown) type = value_type;
    return converts_through_text(type, value_type.id);
  }

  const TableDefinition& table_;
  const FormatOptions& options_;
  ValuesList& list_;
};

std::optional<ValuesList> ValuesList::parse(std::string_view sql, const TableDefinition& table,
                                            std::span<const DataType> declared_types,
                                            const FormatOptions& options) {
  const Result<std::vector<Token>> tokens = read_tokens(sql);
  if (!tokens) return std::nullopt;
  ValuesList list;
  list.parameter_types_.assign(declared_types.begin(), declared_types.end());
  list.columns_.resize(table.columns.size());
  TokenCursor cursor(sql, *tokens);
  if (!Parser(table, options, list).parse_statement(cursor)) return std::nullopt;
  return list;
}

std::optional<RowBatch> ValuesList::make_rows(const TableDefinition& table,
                                              std::span<const Value> parameters,
                                              const FormatOptions& options) const {
  if (row_count_ * columns_.size() > kMaxCellCount) return std::nullopt;
  std::vector<ColumnVector> columns;
  std::size_t text_size = 0;
  for (const auto& [definition, cells] : std::views::zip(table.columns, columns_)) {
    const DataType& type = definition.type;
    ColumnVector& column = columns.emplace_back(type.get_physical_type());
    for (std::size_t row = 0; row < row_count_; ++row) {
      const Cell& cell = cells[cells.size() == 1 ? 0 : row];
      const Value& value = cell.parameter_index ? parameters[*cell.parameter_index] : cell.literal;
      const DataType& source =
          cell.parameter_index ? parameter_types_[*cell.parameter_index] : type;
      if (source == type || is_null(value)) {
        column.append_value(value);
      } else if (!append_parsed_text(column, type, format_text(source, value, options), options)) {
        return std::nullopt;
      }
      if (text_size + column.bytes.size() > kMaxStatementLength) return std::nullopt;
    }
    text_size += column.bytes.size();
  }
  return make_row_batch(std::move(columns));
}

std::size_t ValuesList::get_memory_size() const {
  std::size_t size = 0;
  for (const std::vector<Cell>& cells : columns_) size += cells.capacity() * sizeof(Cell);
  return size;
}

}  // namespace fenceline
