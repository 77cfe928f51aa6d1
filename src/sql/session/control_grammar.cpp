#include "schema/interval_text.h"
#include "sql/query/grammar.h"
#include "sql/session/utility_grammar.h"

namespace fenceline::utility {
namespace {

using namespace grammar;

constexpr auto store_text(std::string_view text) {
  return [text](auto& context) { x3::_val(context) = text; };
}
constexpr auto append_value(std::string_view value) {
  return [value](auto& context) { x3::_val(context).values.emplace_back(value); };
}
constexpr auto append_name_part = [](auto& context) {
  x3::_val(context).append(".").append(x3::_attr(context));
};
constexpr auto append_default_mode = [](auto& context) {
  Assignment& mode = x3::_val(context).assignments.emplace_back(std::move(x3::_attr(context)));
  mode.name.insert(0, "default_");
};

constexpr auto setting_name =
    build<std::string>("time zone"_k[store_text("timezone")] |
                       "transaction isolation level"_k[store_text("transaction_isolation")] |
                       "session authorization"_k[store_text("session_authorization")] |
                       (identifier[store_node] >> *("."_k >> label[append_name_part])));

constexpr auto setting_value =
    "default"_k | comma_separated(choose<std::string>(number, string_literal,
                                                      label)[append(&Assignment::values)]);

/// Reads `INTERVAL '+02:00' [HOUR TO MINUTE]` as a number of hours east of UTC.
std::optional<std::string> consume_zone_interval(TokenCursor& cursor) {
  if (!cursor.accept("interval")) return std::nullopt;
  const Token& literal = cursor.peek();
  const std::optional<std::string> text = cursor.consume_string();
  if (!text) return std::nullopt;
  if (!cursor.accept("hour", "to", "minute") && cursor.has_interval_field())
    return cursor.fail_as_unsupported("a time zone interval with other fields than HOUR TO MINUTE");
  const Result<Interval> interval = parse_interval(*text);
  if (!interval) return cursor.fail(interval.error(), literal);
  if (interval->months != 0 || interval->days != 0) {
    return cursor.fail({ErrorCode::kInvalidParameterValue,
                        "cannot specify months or days in a time zone interval"},
                       literal);
  }
  constexpr std::int64_t kMinute = 60'000'000;
  if (interval->microseconds % kMinute != 0)
    return cursor.fail_as_unsupported("a time zone interval with seconds");
  return fmt::to_string(static_cast<double>(interval->microseconds) / (60 * kMinute));
}

constexpr auto assignment = build<Assignment>(
    (setting_name[store(&Assignment::name)] >> "=|to"_k >> setting_value) |
    ("time zone"_k[store(&Assignment::name, "timezone")] >>
     ("local"_k | make_terminal(consume_zone_interval)[append(&Assignment::values)] |
      setting_value)) |
    ("schema"_k[store(&Assignment::name, "search_path")] >> setting_value) |
    ("names"_k[store(&Assignment::name, "client_encoding")] >> setting_value) |
    ("role"_k[store(&Assignment::name, "role")] >>
     choose<std::string>(string_literal, label)[append(&Assignment::values)]) |
    unsupported("authorization|transaction snapshot", "SET {}"));

constexpr auto make_mode(const char* name, auto on_phrase, auto off_phrase) {
  return (on_phrase[append_value("on")] |
          off_phrase[append_value("off")])[store(&Assignment::name, name)];
}

constexpr auto transaction_mode = build<Assignment>(
    ("isolation level"_k[store(&Assignment::name, "transaction_isolation")] >>
     (one_of("read committed|read uncommitted|repeatable read")[append(&Assignment::values)] |
      unsupported("serializable", "isolation level SERIALIZABLE"))) |
    make_mode("transaction_read_only", "read only"_k, "read write"_k) |
    make_mode("transaction_deferrable", "deferrable"_k, "not deferrable"_k));

constexpr auto make_mode_list(auto action) { return transaction_mode[action] % -","_k; }

constexpr auto set = build<Set>(
    "set"_k >>
    (("session characteristics as transaction"_k >> make_mode_list(append_default_mode)) |
     (-("session"_k | "local"_k[store(&Set::is_local, true)]) >>
      (assignment[append(&Set::assignments)] | ("transaction"_k[store(&Set::is_local, true)] >>
                                                make_mode_list(append(&Set::assignments)))))));

constexpr auto set_constraints = build<SetConstraints>(
    "set constraints"_k >>
    ("all"_k | comma_separated(table_name[append(&SetConstraints::names)])) >>
    ("immediate"_k | "deferred"_k[store(&SetConstraints::is_deferred, true)]));

constexpr auto reset = build<Set>(
    "reset"_k[store(&Set::command_tag, "RESET")] >>
    build<Assignment>("session authorization"_k[store(&Assignment::name, "role")] |
                      setting_name[store(&Assignment::name)])[append(&Set::assignments)]);

constexpr auto show = build<Show>("show"_k >> ("all"_k | setting_name[store(&Show::name)]));

constexpr auto transaction_word = -"work|transaction"_k;

constexpr auto begin =
    build<Begin>((("begin"_k >> transaction_word) |
                  "start transaction"_k[store(&Begin::command_tag, "START TRANSACTION")]) >>
                 -make_mode_list(append(&Begin::modes)));

constexpr auto end_transaction = build<EndTransaction>(
    ("commit|end"_k[store(&EndTransaction::is_commit, true)] | "rollback|abort"_k) >>
    -unsupported("prepared", "two-phase commit") >> transaction_word >>
    -("and no chain"_k | "and chain"_k[store(&EndTransaction::is_chained, true)]));

constexpr auto define_savepoint =
    build<DefineSavepoint>("savepoint"_k >> identifier[store(&DefineSavepoint::name)]);

constexpr auto release_savepoint = build<ReleaseSavepoint>(
    "release"_k >> -"savepoint"_k >> identifier[store(&ReleaseSavepoint::name)]);

constexpr auto roll_back_to_savepoint =
    build<RollBackToSavepoint>("rollback"_k >> transaction_word >> "to"_k >> -"savepoint"_k >>
                               identifier[store(&RollBackToSavepoint::name)]);

constexpr auto control_statement =
    choose<Statement>(set_constraints, set, begin, roll_back_to_savepoint, end_transaction, show,
                      build<ResetAll>("reset all"_k), reset, define_savepoint, release_savepoint);

}  // namespace

std::optional<Statement> consume_control_statement(TokenCursor& cursor) {
  return control_statement.consume(cursor);
}

}  // namespace fenceline::utility
