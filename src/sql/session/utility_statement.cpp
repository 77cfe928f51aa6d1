#include "sql/session/utility_statement.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <array>

#include "sql/query/grammar.h"
#include "sql/session/utility_grammar.h"

namespace fenceline::utility {
namespace {

using namespace grammar;

constexpr auto declare_cursor = build<DeclareCursor>(
    "declare"_k >> identifier[store(&DeclareCursor::name)] >>
    *("asensitive|insensitive|no scroll"_k | unsupported("binary|scroll", "a {} cursor")) >>
    "cursor"_k >> -("without hold"_k | "with hold"_k[store(&DeclareCursor::is_holdable, true)]) >>
    "for"_k >> query[store(&DeclareCursor::query)]);

constexpr auto fetch_direction =
    "next"_k | unsupported("prior|first|last|absolute|relative|backward", "the direction {}") |
    (-"forward"_k >>
     -("all"_k[store(&Fetch::row_count, std::nullopt)] | integer[store(&Fetch::row_count)]));

constexpr auto fetch =
    build<Fetch>(("fetch"_k[store(&Fetch::returns_rows, true)] | "move"_k) >> fetch_direction >>
                 -"from|in"_k >> identifier[store(&Fetch::cursor)]);

constexpr auto close_cursor =
    build<CloseCursor>("close"_k >> ("all"_k | identifier[store(&CloseCursor::name)]));

constexpr auto prepare =
    build<Prepare>("prepare"_k >> -unsupported("transaction", "two-phase commit") >>
                   identifier[store(&Prepare::name)] >>
                   -parenthesized(comma_separated(data_type[append(&Prepare::parameter_types)])) >>
                   "as"_k >> query[store(&Prepare::query)]);

constexpr auto execute =
    build<Execute>("execute"_k >> identifier[store(&Execute::name)] >>
                   -parenthesized(comma_separated(expression[append(&Execute::arguments)])));

constexpr auto deallocate = build<Deallocate>("deallocate"_k >> -"prepare"_k >>
                                              ("all"_k | identifier[store(&Deallocate::name)]));

std::optional<LockMode> consume_lock_mode(TokenCursor& cursor) {
  const Token* const start = cursor.position;
  for (std::size_t mode = 0; mode < kLockModeNames.size(); ++mode) {
    if (cursor.consume_phrase(kLockModeNames[mode]) && cursor.accept("mode"))
      return static_cast<LockMode>(mode);
    cursor.position = start;
  }
  return std::nullopt;
}

constexpr auto lock_tables =
    build<LockTables>("lock"_k >> -"table"_k >>
                      comma_separated(-"only"_k >> table_name[append(&LockTables::tables)]) >>
                      -("in"_k >> make_terminal(consume_lock_mode)[store(&LockTables::mode)]) >>
                      -"nowait"_k[store(&LockTables::wait_policy, LockWaitPolicy::kFail)]);

/// Those of PostgreSQL. Only FULL has an effect.
constexpr auto kVacuumOptions = std::to_array<std::string_view>(
    {"analyse", "analyze", "buffer_usage_limit", "disable_page_skipping", "freeze", "full",
     "index_cleanup", "only_database_stats", "parallel", "process_main", "process_toast",
     "skip_database_stats", "skip_locked", "truncate", "verbose"});

constexpr auto option_value = choose<std::string>(label, number, string_literal);

/// Returns whether the options select FULL.
std::optional<bool> consume_vacuum_options(TokenCursor& cursor) {
  bool is_full = false;
  do {
    const Token& token = cursor.peek();
    const std::optional<std::string> name = cursor.consume_label();
    if (!name) return std::nullopt;
    if (!std::ranges::contains(kVacuumOptions, *name)) {
      return cursor.fail(
          make_error(ErrorCode::kSyntaxError, "unrecognized VACUUM option \"{}\"", *name).error(),
          token);
    }
    const std::string value = absl::AsciiStrToLower(option_value.consume(cursor).value_or("true"));
    if (*name != "full") continue;
    is_full = value == "true" || value == "on" || value == "1";
    if (!is_full && value != "false" && value != "off" && value != "0") {
      return cursor.fail(
          make_error(ErrorCode::kSyntaxError, "full requires a Boolean value").error(), token);
    }
  } while (cursor.accept(","));
  return is_full;
}

constexpr auto vacuum = build<Vacuum>(
    "vacuum"_k >>
    (parenthesized(make_terminal(consume_vacuum_options)[store(&Vacuum::is_full)]) |
     (flag("full"_k, &Vacuum::is_full) >> -"freeze"_k >> -"verbose"_k >> -"analyze|analyse"_k)) >>
    -comma_separated(table_name[append(&Vacuum::tables)] >>
                     -parenthesized(comma_separated(x3::omit[identifier]))));

constexpr auto no_operation = build<NoOperation>(
    one_of("discard plans|discard temp|checkpoint")[store(&NoOperation::command)] |
    (one_of("analyze|unlisten")[store(&NoOperation::command)] >> -query));

constexpr auto supported_statement = choose<Statement>(
    make_terminal(consume_control_statement), declare_cursor, fetch, close_cursor, prepare, execute,
    deallocate, build<DiscardAll>("discard all"_k), build<DiscardSequences>("discard sequences"_k),
    lock_tables, vacuum, no_operation);

constexpr auto statement = build<Statement>(
    supported_statement[store_node] |
    unsupported("call|cluster|do|import foreign schema|listen|load|notify|"
                "reassign owned|refresh materialized view|reindex|security label"));

struct SettingCall {
  std::string function;
  std::vector<std::string> arguments;
  std::optional<std::string> alias;
};

struct SettingCalls {
  std::vector<SettingCall> calls;
  /// The text after FROM.
  std::string source;
};

constexpr auto setting_call = build<SettingCall>(
    -"pg_catalog ."_k >> one_of("current_setting|set_config")[store(&SettingCall::function)] >>
    parenthesized(comma_separated(expression[append(&SettingCall::arguments)])) >>
    -("as"_k >> label[store(&SettingCall::alias)]));

constexpr auto setting_calls =
    build<SettingCalls>("select"_k >> comma_separated(setting_call[append(&SettingCalls::calls)]) >>
                        -("from"_k >> query[store(&SettingCalls::source)]));

}  // namespace

Result<Statement> parse_statement(std::string_view sql, std::span<const Token> tokens) {
  return parse_all(statement, sql, tokens);
}

std::optional<SetConfigRewrite> rewrite_set_config(std::string_view sql) {
  Lexer lexer(sql);
  lexer.read_token();
  const Token second = lexer.read_token();
  if (!second.is_keyword("set_config") && !second.is_keyword("current_setting") &&
      !second.is_keyword("pg_catalog"))
    return std::nullopt;
  const Result<std::vector<Token>> tokens = read_tokens(sql);
  if (!tokens) return std::nullopt;
  const Result<SettingCalls> query = parse_all(setting_calls, sql, *tokens);
  if (!query) return std::nullopt;
  SetConfigRewrite rewrite{"SELECT "};
  rewrite.has_subquery = std::ranges::count_if(*tokens, [](const Token& token) {
                           return token.is_keyword("select") || token.is_keyword("table");
                         }) > 1;
  rewrite.has_subquery |= !query->source.empty();
  for (const SettingCall& call : query->calls) {
    const std::vector<std::string>& arguments = call.arguments;
    rewrite.columns.push_back({call.alias.value_or(call.function), {TypeId::kText}});
    if (call.function == "current_setting") {
      rewrite.sql += fmt::format("current_setting({}), ", fmt::join(arguments, ", "));
    } else if (&call == &query->calls.back() && arguments.size() == 3) {
      rewrite.sql += fmt::format("CAST({} AS text), CAST({} AS text), CAST({} AS boolean)",
                                 arguments[0], arguments[1], arguments[2]);
      if (!query->source.empty()) rewrite.sql += " FROM " + query->source;
      return rewrite;
    } else {
      break;
    }
  }
  return std::nullopt;
}

}  // namespace fenceline::utility
