#include "transaction/version_memory.h"

#include <absl/container/flat_hash_map.h>

#include <mutex>

#include "common/inactive_memory_scope.h"
#include "common/memory_queue.h"
#include "schema/definition_size.h"

namespace fenceline {
namespace {

/// Calls `visit` with the address of each shareable part of `version`, and a function that measures
/// that part.
void visit_parts(const TableVersion& version, auto visit) {
  visit(version.definition.get(), [&] { return get_memory_size(*version.definition); });
  for (const auto& page : version.partitions.get_pages())
    visit(page.get(), [&] { return page->get_memory_size(); });
}

/// The definitions and pages that the transactions of this process keep. Thread-safe.
class KeptParts {
 public:
  static KeptParts& get_instance() {
    static auto& parts = *new KeptParts();
    return parts;
  }

  /// Charges `account` for the parts that are not kept yet. Errors: kOutOfMemory, which adds none.
  Status add_version(const TableVersion& version, const std::shared_ptr<MemoryAccount>& account) {
    const std::scoped_lock lock(mutex_);
    std::size_t added_size = 0;
    visit_parts(version, [&](const void* address, auto measure_part) {
      const auto [entry, is_new] = parts_.try_emplace(address);
      if (!is_new) return;
      entry->second = {account, measure_part()};
      added_size += entry->second.size;
    });
    Status status;
    if (added_size > 0)
      status = account->reserve(added_size, MemoryPriority::kNormal, "the open tables");
    visit_parts(version, [&](const void* address, auto) {
      Part& part = parts_.at(address);
      if (status) ++part.version_count;
      if (part.version_count == 0) parts_.erase(address);
    });
    return status;
  }

  void remove_version(const TableVersion& version) {
    const std::scoped_lock lock(mutex_);
    visit_parts(version, [&](const void* address, auto) {
      Part& part = parts_.at(address);
      if (--part.version_count > 0) return;
      part.account->release(part.size, MemoryPriority::kNormal);
      parts_.erase(address);
    });
  }

 private:
  struct Part {
    std::shared_ptr<MemoryAccount> account;
    std::size_t size = 0;
    std::size_t version_count = 0;
  };

  std::mutex mutex_;
  absl::flat_hash_map<const void*, Part> parts_;
};

}  // namespace

VersionMemory::VersionMemory(UserMemory* user, const Interruption& interruption)
    : interruption_(interruption) {
  // As for a statement, a small total has MemoryPriority::kSmall.
  if (user != nullptr)
    account_ = std::make_shared<MemoryAccount>(*user, MemoryAccount::Kind::kStatement);
}

Task<Result<std::shared_ptr<const TableVersion>>> VersionMemory::keep_version(
    std::shared_ptr<const TableVersion> version) {
  if (!account_) co_return version;
  Status status = KeptParts::get_instance().add_version(*version, account_);
  if (!status) {
    std::size_t size = account_->get_size();
    visit_parts(*version, [&](const void*, auto measure_part) { size += measure_part(); });
    const InactiveMemoryScope statement_scope(MemoryAccountScope::get_current_account());
    // A grant makes `account_` active, but the release of its memory depends on the client.
    const InactiveMemoryScope transaction_scope(account_);
    CO_RETURN_IF_ERROR(
        co_await MemoryQueue::get_instance().wait_for_grant(*account_, size, interruption_));
    status = KeptParts::get_instance().add_version(*version, account_);
    account_->set_grant(0);
  }
  CO_RETURN_IF_ERROR(status);
  const TableVersion* address = version.get();
  co_return std::shared_ptr<const TableVersion>(
      address, [version = std::move(version)](const TableVersion*) mutable {
        KeptParts::get_instance().remove_version(*std::exchange(version, nullptr));
      });
}

}  // namespace fenceline
