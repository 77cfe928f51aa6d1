#include "sql/session/login.h"

#include "common/scram.h"
#include "transaction/transaction.h"

namespace fenceline {

Task<Result<std::optional<UserDefinition>>> find_login(const SessionServices& services,
                                                       std::string user_name) {
  const std::shared_ptr<const CatalogSnapshot> snapshot = services.catalog.get_snapshot();
  CO_ASSIGN_OR_RETURN(const auto system, co_await services.system_cache->load_definition(
                                             services.catalog, *snapshot, nullptr, nullptr));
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
