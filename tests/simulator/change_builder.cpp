#include "simulator/change_builder.h"

#include "common/assertion.h"

namespace fenceline::simulator {
namespace {

constexpr std::size_t kMaxPartitionCount = 3;

}  // namespace

const ModelObject* ChangeBuilder::create_object(ObjectKind kind,
                                                std::vector<const ModelObject*> children) {
  const ObjectId id{transaction_, static_cast<std::uint32_t>(change_.new_objects.size()), kind};
  const ModelObject* object = environment_.objects.create_object(id, std::move(children));
  FENCELINE_ASSERT(object != nullptr);
  return change_.new_objects.emplace_back(object);
}

const ModelObject* ChangeBuilder::create_partition() {
  return create_object(ObjectKind::kManifest, {create_object(ObjectKind::kBlock, {})});
}

ChangeBuilder::Partitions ChangeBuilder::get_partitions(const TableEntry& table) const {
  return environment_.objects.get_object(table.version)->children;
}

void ChangeBuilder::write_version(TableEntry table, std::optional<ObjectReference> base,
                                  Partitions partitions) {
  const ModelObject* version = create_object(ObjectKind::kTableVersion, std::move(partitions));
  table.version = version->stored.reference;
  table.definition_version = table.definition_version.get_next();
  change_.proposal.changes.push_back({table.id, base, table});
  change_.proposal.streamed_objects.push_back(version->stored);
  if (base) change_.proposal.garbage.push_back({*base});
  change_.results[table.name.name] = table;
}

void ChangeBuilder::create_table(const std::string& name) {
  const TableId id{(std::uint64_t{transaction_.epoch.value} << 40) | (transaction_.sequence << 8) |
                   change_.results.size()};
  write_version({id, {"public", name}}, std::nullopt, {create_partition()});
}

void ChangeBuilder::drop_table(const TableEntry& table) {
  change_.proposal.changes.push_back({table.id, table.version});
  change_.proposal.garbage.push_back({table.version, true});
  change_.results[table.name.name] = std::nullopt;
}

void ChangeBuilder::release_last_partition(Partitions& partitions) {
  change_.proposal.garbage.push_back({partitions.back()->stored.reference, true});
  partitions.pop_back();
}

void ChangeBuilder::add_partition(const TableEntry& table) {
  Partitions partitions = get_partitions(table);
  partitions.push_back(create_partition());
  write_version(table, table.version, std::move(partitions));
}

void ChangeBuilder::drop_partition(const TableEntry& table) {
  Partitions partitions = get_partitions(table);
  release_last_partition(partitions);
  write_version(table, table.version, std::move(partitions));
}

void ChangeBuilder::change_partitions(const TableEntry& table) {
  Partitions partitions = get_partitions(table);
  if (partitions.size() == kMaxPartitionCount || environment_.scheduler.draw_chance(0.5)) {
    release_last_partition(partitions);
  }
  if (partitions.empty() || environment_.scheduler.draw_chance(0.7)) {
    partitions.push_back(create_partition());
  }
  write_version(table, table.version, std::move(partitions));
}

void ChangeBuilder::exchange_partitions(const TableEntry& first, const TableEntry& second) {
  Partitions first_partitions = get_partitions(first);
  Partitions second_partitions = get_partitions(second);
  std::swap(first_partitions.front(), second_partitions.back());
  write_version(first, first.version, std::move(first_partitions));
  write_version(second, second.version, std::move(second_partitions));
}

void ChangeBuilder::change_randomly(const TableStates& tables) {
  Scheduler& random = environment_.scheduler;
  std::optional<TableEntry> exchange_source;
  for (const auto& [name, table] : tables) {
    if (!table) {
      create_table(name);
    } else if (exchange_source) {
      exchange_partitions(*std::exchange(exchange_source, std::nullopt), *table);
    } else if (random.draw_chance(0.15)) {
      drop_table(*table);
    } else if (random.draw_chance(0.4)) {
      exchange_source = table;
    } else {
      change_partitions(*table);
    }
  }
  if (exchange_source) change_partitions(*exchange_source);
}

}  // namespace fenceline::simulator
