#include "sql/session/login.h"

#include "common/scram.h"
#include "transaction/transaction.h"

namespace fenceline {

Task<Result<std::shared_ptr<const SystemDefinition>>> load_users(const SessionServices& services) {
  const std::shared_ptr<const CatalogSnapshot> snapshot = services.catalog.get_snapshot();
  co_return co_await services.system_cache->load_definition(services.catalog, *snapshot, nullptr,
                                                            nullptr);
}

Task<> follow_user_changes(const SessionServices& services) {
  constexpr Duration kRetryDelay = std::chrono::seconds(1);
  while (true) {
    const Lsn lsn = services.catalog.get_snapshot()->get_lsn();
    const auto users = co_await load_users(services);
    if (users) {
      co_await services.catalog.wait_for_lsn(lsn.get_next(), kNoDeadline);
    } else {
      co_await sleep_for(kRetryDelay);
    }
  }
}

Task<Result<std::optional<UserDefinition>>> find_login(const SessionServices& services,
                                                       std::string user_name) {
  CO_ASSIGN_OR_RETURN(const auto system, co_await load_users(services));
  const UserDefinition* user = system->find_user(user_name);
  if (!user || !user->can_login || user->scram_verifier.empty()) co_return std::nullopt;
  co_return *user;
}

Task<Result<bool>> bootstrap_superuser(const SessionServices& services, std::string user_name,
                                       std::string password) {
  const Interruption interruption;
  CO_ASSIGN_OR_RETURN(const auto transaction,
                      Transaction::begin(*services.transactions, nullptr, interruption));
  CO_ASSIGN_OR_RETURN(SystemDefinition system, co_await lock_system_definition(*transaction));
  if (!system.users.empty()) co_return false;
  UserDefinition& user = system.add_user(std::move(user_name));
  user.scram_verifier = make_scram_verifier(password);
  user.is_superuser = user.can_login = true;
  CO_RETURN_IF_ERROR(co_await store_system_definition(*transaction, system));
  CO_RETURN_IF_ERROR(co_await transaction->commit());
  co_return true;
}

}  // namespace fenceline
