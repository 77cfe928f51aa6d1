#include "simulator/query_workload.h"

namespace fenceline::simulator {
namespace {

/// Each step passes a copy of itself to the next one.
struct Query {
  void pin_table() {
    snapshot = server->pin_snapshot();
    const TableVersions& versions = snapshot->versions;
    if (versions.empty()) return;
    const auto index = environment->scheduler.draw_index(versions.size());
    std::tie(path, object) = *std::next(versions.begin(), static_cast<std::ptrdiff_t>(index));
    expected = environment->checker.find_version(snapshot->lsn, path);
    read_object();
  }

  void read_object() {
    const auto cached = server->cache.find(behavior->make_cache_key(path, *object));
    if (cached != server->cache.end()) return handle_object(cached->second);
    server->send_request(ReadEffect{object->key}, [*this](const EffectResult& result) mutable {
      if (!result ||
          !verify_extent(object->stored.reference.get_extent(), result->bytes.get_view())) {
        return handle_failure();
      }
      server->cache[behavior->make_cache_key(path, *object)] = object;
      handle_object(object);
    });
  }

  void handle_failure() {
    const ModelObject* fallback =
        is_at_version() ? behavior->choose_fallback(server->cache[get_last_read_key()]) : nullptr;
    fallback != nullptr ? handle_object(fallback) : environment->count_event("refused_queries");
  }

  void handle_object(const ModelObject* actual) {
    environment->checker.expect(
        actual == expected, is_at_version() ? Promise::kFreshness : Promise::kSingleVersion,
        "{} reads {} as {} at lsn={}", server->get_name(), actual->key, path, snapshot->lsn);
    if (actual != expected) return;
    if (is_at_version()) server->cache[get_last_read_key()] = actual;
    if (actual->children.empty()) return environment->count_event("answered_queries");
    const std::size_t index = environment->scheduler.draw_index(actual->children.size());
    expected = object = actual->children[index];
    path += fmt::format("/{}", index);
    server->post_event(environment->scheduler.draw_duration(environment->scenario.max_query_delay),
                       [*this] mutable { read_object(); });
  }

  bool is_at_version() const { return !path.contains('/'); }
  std::string get_last_read_key() const { return "last-read/" + path; }

  Environment* environment;
  const ServerBehavior* behavior;
  Server* server;
  std::shared_ptr<const CatalogSnapshot> snapshot;
  std::string path;
  /// The next object according to the server, and according to the log.
  const ModelObject* object = nullptr;
  const ModelObject* expected = nullptr;
};

}  // namespace

void start_query(Environment& environment, const ServerBehavior& behavior, Server& server) {
  if (!server.get_node().is_caught_up()) return;
  if (server.is_stale()) return environment.count_event("stale_refusals");
  Query query{&environment, &behavior, &server};
  if (!environment.scheduler.draw_chance(0.1)) return query.pin_table();
  // As with read_consistency = 'latest'.
  server.get_node().get_log().read_to_end(
      [query, minimum = environment.checker.get_acknowledged_lsn()](const Status& status) mutable {
        if (!status) return query.environment->count_event("refused_latest_reads");
        const Lsn lsn = query.server->get_snapshot()->lsn;
        query.environment->checker.expect(
            lsn >= minimum, Promise::kFreshness,
            "{} takes lsn={} as the latest, but lsn={} is acknowledged", query.server->get_name(),
            lsn, minimum);
        query.pin_table();
      });
}

}  // namespace fenceline::simulator
