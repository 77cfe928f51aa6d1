#include "sql/dialect/foreign_keys/reference_event.h"

namespace fenceline {
namespace {

constexpr std::size_t kMaxChunkSize = 2 << 20;

}  // namespace

void KeySet::add_key(const EncodedKey& key) {
  const std::size_t key_count = keys_.size();
  keys_.insert(keys_.end(), key);
  if (keys_.size() > key_count) memory_size_ += sizeof(EncodedKey) + key.size();
}

Status KeySet::spill_keys(const std::filesystem::path& directory) {
  if (!file_) {
    ASSIGN_OR_RETURN(file_, SpillFile::create(directory));
  }
  ColumnVector column(PhysicalType::kBytes);
  for (const EncodedKey& key : keys_) column.append_bytes(key);
  ASSIGN_OR_RETURN(const SpilledChunk chunk, file_->write_chunk({&column, 1}));
  spilled_chunks_.push_back(chunk);
  keys_.clear();
  memory_size_ = 0;
  return {};
}

Task<Status> KeySet::spill_if_full(Transaction& transaction) {
  if (memory_size_ < kMaxChunkSize) co_return Status();
  const WriterServices services = transaction.get_writer_services();
  const auto spill = [&] { return spill_keys(transaction.get_spill_directory()); };
  co_return co_await services.compute(memory_size_, spill);
}

Task<Result<std::vector<EncodedKey>>> KeySet::read_chunk(Transaction& transaction,
                                                         std::size_t index) const {
  CO_RETURN_IF_ERROR(transaction.check_interrupts());
  if (index == spilled_chunks_.size()) co_return std::vector(keys_.begin(), keys_.end());
  const WriterServices services = transaction.get_writer_services();
  const auto read = [&] { return file_->read_chunk(spilled_chunks_[index]); };
  CO_ASSIGN_OR_RETURN(const auto columns, co_await services.compute(kMaxChunkSize, read));
  std::vector<EncodedKey> keys(columns[0].size());
  for (std::size_t row = 0; row < keys.size(); ++row) keys[row] = columns[0].get_bytes(row);
  co_return keys;
}

ReferentialAction ReferenceEvent::get_action() const {
  if (kind == Kind::kNewReference) return ReferentialAction::kNoAction;
  return kind == Kind::kDeletedKey ? foreign_key.delete_action : foreign_key.update_action;
}

bool ReferenceEvent::is_enforced_by(const TableDefinition& definition) const {
  return std::ranges::any_of(definition.foreign_keys, [&](const ForeignKeyDefinition& key) {
    return key.is_enforced && key.name == foreign_key.name && key.has_same_condition(foreign_key);
  });
}

std::size_t ReferenceEvent::get_memory_size() const {
  std::size_t size = 2 * sizeof(*this) + keys.get_memory_size() + foreign_key.comment.size();
  for (const ColumnVector& column : key_changes) size += column.get_memory_size();
  return size;
}

}  // namespace fenceline
