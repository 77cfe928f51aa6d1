#include "simulator/change_builder.h"

#include "common/assertion.h"

namespace fenceline::simulator {
namespace {

using Partitions = std::vector<const ModelObject*>;

constexpr std::size_t kMaxPartitionCount = 3;

struct ChangeBuilder {
  const ModelObject* create_object(ObjectKind kind, std::vector<const ModelObject*> children) {
    const ObjectId id{transaction, static_cast<std::uint32_t>(change.new_objects.size()), kind};
    const ModelObject* object = environment.objects.create_object(id, std::move(children));
    FENCELINE_ASSERT(object != nullptr);
    return change.new_objects.emplace_back(object);
  }

  const ModelObject* create_partition() {
    return create_object(ObjectKind::kManifest, {create_object(ObjectKind::kBlock, {})});
  }

  Partitions get_partitions(const TableEntry& table) const {
    return environment.objects.get_object(table.version)->children;
  }

  void write_version(TableEntry table, std::optional<ObjectReference> base, Partitions partitions) {
    const ModelObject* version = create_object(ObjectKind::kTableVersion, std::move(partitions));
    table.version = version->stored.reference;
    table.definition_version = table.definition_version.get_next();
    change.proposal.changes.push_back({table.id, base, table});
    change.proposal.streamed_objects.push_back(version->stored);
    if (base) change.proposal.garbage.push_back({*base});
    change.results[table.name.name] = table;
  }

  void create_table(const std::string& name) {
    const TableId id{(std::uint64_t{transaction.epoch.value} << 40) | (transaction.sequence << 8) |
                     change.results.size()};
    write_version({id, {"public", name}}, std::nullopt, {create_partition()});
  }

  void drop_table(const TableEntry& table) {
    change.proposal.changes.push_back({table.id, table.version});
    change.proposal.garbage.push_back({table.version, true});
    change.results[table.name.name] = std::nullopt;
  }

  void change_partitions(const TableEntry& table) {
    Partitions partitions = get_partitions(table);
    if (partitions.size() == kMaxPartitionCount || environment.scheduler.draw_chance(0.5)) {
      change.proposal.garbage.push_back({partitions.back()->stored.reference, true});
      partitions.pop_back();
    }
    if (partitions.empty() || environment.scheduler.draw_chance(0.7)) {
      partitions.push_back(create_partition());
    }
    write_version(table, table.version, std::move(partitions));
  }

  void exchange_partitions(const TableEntry& first, const TableEntry& second) {
    Partitions first_partitions = get_partitions(first);
    Partitions second_partitions = get_partitions(second);
    std::swap(first_partitions.front(), second_partitions.back());
    write_version(first, first.version, std::move(first_partitions));
    write_version(second, second.version, std::move(second_partitions));
  }

  Environment& environment;
  TransactionId transaction;
  RandomChange change{{transaction.sequence}};
};

}  // namespace

RandomChange build_random_change(Environment& environment, TransactionId transaction,
                                 const std::map<std::string, std::optional<TableEntry>>& tables) {
  Scheduler& random = environment.scheduler;
  ChangeBuilder builder{environment, transaction};
  std::optional<TableEntry> exchange_source;
  for (const auto& [name, table] : tables) {
    if (!table) {
      builder.create_table(name);
    } else if (exchange_source) {
      builder.exchange_partitions(*std::exchange(exchange_source, std::nullopt), *table);
    } else if (random.draw_chance(0.15)) {
      builder.drop_table(*table);
    } else if (random.draw_chance(0.4)) {
      exchange_source = table;
    } else {
      builder.change_partitions(*table);
    }
  }
  if (exchange_source) builder.change_partitions(*exchange_source);
  return std::move(builder.change);
}

}  // namespace fenceline::simulator
