// Input: the fields of stored objects. The objects get valid checksums, because a mutation would
// otherwise never pass the envelope.

#include "block_storage/index_shard.h"
#include "block_storage/manifest.pb.h"
#include "catalog/merged_segment.h"
#include "catalog/merged_segment.pb.h"
#include "catalog/table_version.h"
#include "catalog/table_version.pb.h"
#include "common/checksum.h"
#include "common/compression.h"
#include "fuzzer.h"
#include "history/history_segment.h"
#include "log/log_state.h"
#include "sql/query/system_definition.h"
#include "sql/query/system_definition.pb.h"

namespace fenceline {
namespace {

template <typename Message>
std::string make_object(FuzzedDataProvider& provider, std::string_view magic) {
  return encode_envelope({magic, "object"}, make_message<Message>(provider));
}

/// What `decode` accepts must be accepted again after `encode`.
void check_round_trip(std::string_view bytes, auto decode, auto encode) {
  if (const auto decoded = decode(bytes)) FENCELINE_ASSERT(decode(encode(*decoded)));
}

Result<std::vector<ManifestBlock>> decode_blocks(std::string_view bytes) {
  ASSIGN_OR_RETURN(const Manifest manifest, decode_manifest({}, bytes));
  std::vector<ManifestBlock> blocks;
  for (const ManifestBlock& stored : manifest.blocks) {
    ASSIGN_OR_RETURN(blocks.emplace_back(), decompress_block(stored).transform(compress_block));
  }
  return blocks;
}

std::string encode_page_records(const PartitionPage& page) {
  std::string records;
  for (const PartitionView& partition : page.list_views()) {
    std::ignore = list_content_objects(partition.content);
    partition.content.visit_manifests({{KeyRange{std::string(partition.name)}}},
                                      [](const ManifestEntry&, std::string_view) {});
    records += encode_partition(partition.copy_partition());
  }
  return encode_partition_page(PartitionPage(std::move(records)));
}

void check_log(FuzzedDataProvider& provider) {
  auto snapshot = make_message<proto::LogSnapshot>(provider);
  snapshot.add_garbage(make_message<proto::GarbageBatch>(provider).SerializeAsString());
  if (provider.ConsumeBool())
    snapshot.set_history(make_message<proto::HistoryState>(provider).SerializeAsString());
  Checkpoint checkpoint{.snapshot = encode_log_object(snapshot)};
  checkpoint.pointer.set_snapshot_checksum(compute_checksum(checkpoint.snapshot.get_view()).value);
  Result<LogState> state = decode_checkpoint(checkpoint);
  while (state && provider.remaining_bytes() > 0) {
    auto slot = make_message<proto::LogSlot>(provider);
    for (proto::LogRecord& record : *slot.mutable_records()) {
      if (record.type() == proto::LogRecord::HISTORY)
        record.set_history_update(make_message<proto::HistoryUpdate>(provider).SerializeAsString());
    }
    if (!state->apply_slot(slot, encode_log_object(slot))) return;
    const Result<LogState> restored = decode_checkpoint(encode_checkpoint(*state));
    FENCELINE_ASSERT(restored && restored->tables == state->tables);
  }
}

void check_index_shard(FuzzedDataProvider& provider) {
  const auto hash = provider.ConsumeIntegral<std::uint64_t>();
  const char* magic = provider.ConsumeBool() ? "FLIX" : "FLPI";
  const std::string directory_bytes = magic + provider.ConsumeRandomLengthString();
  const std::string shard = provider.ConsumeRemainingBytesAsString();
  const auto directory = ShardDirectory::parse_directory({}, directory_bytes);
  if (!directory) return;
  const auto ignore_entry = [](const IndexEntry&) {};
  directory->locate_filter(hash);
  std::ignore = directory->find_entries(shard, hash, ignore_entry);
  std::ignore = directory->scan_entries(shard, hash, hash, ignore_entry);
}

/// The entries of an accepted page must be encodable again.
void check_index_page(FuzzedDataProvider& provider) {
  const PageLayout layout{provider.ConsumeIntegralInRange(0, 32),
                          provider.ConsumeIntegralInRange(kMinHashBitCount, kMaxHashBitCount)};
  const PageQuery query{provider.ConsumeIntegral<std::uint64_t>(), provider.ConsumeBool()};
  const auto check_entry = [&](const IndexEntry& entry) {
    int match_count = 0;
    const auto count_match = [&](const IndexEntry& copy) { match_count += copy == entry ? 1 : 0; };
    FENCELINE_ASSERT(visit_page_entries(encode_index_page({&entry, 1}, layout), layout,
                                        {entry.hash}, count_match));
    FENCELINE_ASSERT(match_count == 1);
  };
  std::ignore =
      visit_page_entries(provider.ConsumeRemainingBytesAsString(), layout, query, check_entry);
}

void check_hash_filter(FuzzedDataProvider& provider) {
  const auto hash = provider.ConsumeIntegral<std::uint64_t>();
  may_contain_hash(provider.ConsumeRemainingBytesAsString(), hash);
}

void check_unstructured_bytes(const std::string& bytes) {
  std::ignore = decode_log_object<proto::Lease>(SharedBytes(bytes));
  proto::HistoryObject object;
  object.set_size(bytes.size());
  object.set_compressed_message(compress_bytes(bytes));
  std::ignore = decode_history_segment(encode_envelope({"FLHS", ""}, object));
  std::ignore = decode_history_catalog(encode_envelope({"FLHC", ""}, object));
  parse_slot_index(bytes);
  parse_object_key(bytes);
}

}  // namespace

void check_input(std::string_view input) {
  FuzzedDataProvider provider = make_provider(input);
  switch (provider.ConsumeIntegralInRange(0, 9)) {
    case 0:
      return check_log(provider);
    case 1:
      return check_round_trip(make_object<proto::Manifest>(provider, "FLMA"), decode_blocks,
                              [](const auto& blocks) { return encode_manifest(blocks, {}); });
    case 2:
      return check_round_trip(
          make_object<proto::TableVersion>(provider, "FLTV"), decode_table_version,
          [](const auto& stored) { return encode_table_version(stored.version); });
    case 3:
      return check_round_trip(make_object<proto::PartitionPage>(provider, "FLPM"),
                              decode_partition_page, encode_page_records);
    case 4:
      return check_round_trip(make_message<proto::SystemDefinition>(provider).SerializeAsString(),
                              decode_system_definition, encode_system_definition);
    case 5:
      return check_index_shard(provider);
    case 6:
      return check_hash_filter(provider);
    case 7:
      return check_index_page(provider);
    case 8:
      return check_round_trip(make_object<proto::MergedSegment>(provider, "FLMS"),
                              decode_merged_segment, encode_merged_segment);
    default:
      return check_unstructured_bytes(provider.ConsumeRemainingBytesAsString());
  }
}

}  // namespace fenceline
