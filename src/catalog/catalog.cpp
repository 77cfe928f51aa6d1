#include "catalog/catalog.h"

#include "common/assertion.h"

namespace fenceline {

std::shared_ptr<const CatalogSnapshot> Catalog::get_snapshot() const {
  const std::scoped_lock lock(mutex_);
  return snapshot_;
}

void Catalog::apply_commit(Lsn lsn, std::span<const TableChange> changes) {
  install_snapshot(get_snapshot()->apply_changes(lsn, changes));
  const std::scoped_lock lock(mutex_);
  for (const TableChange& change : changes) {
    if (change.base_version)
      replaced_versions_.emplace_back(lsn, change.base_version->get_extent());
  }
}

void Catalog::reset_tables(Lsn lsn, std::span<const TableChange> tables) {
  install_snapshot(CatalogSnapshot().apply_changes(lsn, tables));
}

std::shared_ptr<const HistoryState> Catalog::get_history() const {
  const std::scoped_lock lock(mutex_);
  return history_;
}

void Catalog::set_history(HistoryState history) {
  std::shared_ptr<const HistoryState> other = std::make_shared<HistoryState>(std::move(history));
  const std::scoped_lock lock(mutex_);
  history_.swap(other);
}

void Catalog::install_snapshot(CatalogSnapshot snapshot) {
  // Not make_shared: a weak pointer would keep its memory allocated.
  std::shared_ptr<const CatalogSnapshot> other(new CatalogSnapshot(std::move(snapshot)));
  const std::scoped_lock lock(mutex_);
  FENCELINE_ASSERT(other->get_lsn() >= snapshot_->get_lsn());
  snapshot_.swap(other);
  earlier_snapshots_.emplace_back(other->get_lsn(), other);
  std::exchange(replaced_, std::make_shared<Event>())->set();
}

Task<bool> Catalog::wait_for_lsn(Lsn lsn, Deadline deadline) {
  while (true) {
    std::unique_lock lock(mutex_);
    if (snapshot_->get_lsn() >= lsn) co_return true;
    const std::shared_ptr<Event> replaced = replaced_;
    lock.unlock();
    const bool has_advanced = co_await replaced->wait(deadline);
    if (!has_advanced) co_return false;
  }
}

std::shared_ptr<const Lsn> Catalog::pin_history() {
  const std::scoped_lock lock(mutex_);
  const Lsn lsn{std::max<std::uint64_t>(snapshot_->get_lsn().value, 1) - 1};
  std::shared_ptr<const Lsn> pin = history_pins_.empty() ? nullptr : history_pins_.back().lock();
  if (pin && *pin == lsn) return pin;
  pin = std::make_shared<const Lsn>(lsn);
  history_pins_.push_back(pin);
  return pin;
}

Lsn Catalog::get_oldest_pinned_lsn() {
  const std::scoped_lock lock(mutex_);
  std::erase_if(earlier_snapshots_, [](const auto& entry) { return entry.second.expired(); });
  std::erase_if(history_pins_, [](const auto& pin) { return pin.expired(); });
  Lsn lsn = earlier_snapshots_.empty() ? snapshot_->get_lsn() : earlier_snapshots_.front().first;
  for (const std::weak_ptr<const Lsn>& weak_pin : history_pins_) {
    if (const std::shared_ptr<const Lsn> pin = weak_pin.lock()) lsn = std::min(lsn, *pin);
  }
  return lsn;
}

void Catalog::release_replaced_versions() {
  const Lsn pinned_lsn = get_oldest_pinned_lsn();
  std::unique_lock lock(mutex_);
  std::vector<Extent> versions;
  for (; !replaced_versions_.empty() && replaced_versions_.front().first <= pinned_lsn;
       replaced_versions_.pop_front()) {
    versions.push_back(replaced_versions_.front().second);
  }
  lock.unlock();
  for (const Extent& version : versions) cache_.get_memory().erase_extent(version);
}

Task<Result<std::shared_ptr<const TableVersion>>> Catalog::load_table(
    const TableEntry& entry, const Interruption* interruption) const {
  auto version = co_await load_table_version(make_reader(interruption), entry.version);
  if (version || version.error().code == ErrorCode::kQueryCanceled) co_return version;
  co_return make_error(version.error().code,
                       "cannot read table \"{}\" at definition_version={}: {}", entry.name.name,
                       entry.definition_version, version.error().message);
}

}  // namespace fenceline
