#include "transfer/object_input.h"

#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

#include <atomic>
#include <map>
#include <ranges>
#include <set>
#include <thread>

#include "common/concurrency.h"
#include "object_store/store_failure.h"
#include "transfer/commit_markers.h"
#include "transfer/table_formats.h"

namespace fenceline::transfer {
namespace {

constexpr std::uint64_t kPartSize = 8 << 20;
constexpr std::size_t kConcurrentPartCount = 4;
constexpr std::size_t kMaxConcurrentListings = 16;

RequestOptions make_options() {
  return {RequestClass::kCollection, make_deadline(std::chrono::minutes(1))};
}

std::string_view remove_quotes(std::string_view entity_tag) {
  return absl::StripSuffix(absl::StripPrefix(entity_tag, "\""), "\"");
}

Status download_object(const std::shared_ptr<ObjectStore>& bucket, const ListedObject& object,
                       const InputFile::ContentSink& append_bytes) {
  const auto make_change_error = [] {
    return make_error(ErrorCode::kIoError,
                      "the object changed during the import; retry when it is complete");
  };
  for (std::uint64_t offset = 0; offset < object.size;) {
    std::vector<Task<Result<ObjectContent>>> reads;
    for (; offset < object.size && reads.size() < kConcurrentPartCount; offset += kPartSize) {
      const ByteRange range{offset, std::min(kPartSize, object.size - offset)};
      reads.push_back(bucket->read_tagged_range(object.key, range, make_options()));
    }
    const auto parts = run_to_completion(await_all(std::move(reads), kConcurrentPartCount));
    if (!parts && parts.error().code == ErrorCode::kOutOfRange) return make_change_error();
    if (!parts) return std::unexpected(parts.error());
    for (const ObjectContent& part : *parts) {
      if (remove_quotes(part.entity_tag) != remove_quotes(object.entity_tag))
        return make_change_error();
      RETURN_IF_ERROR(append_bytes(part.bytes.get_view()));
    }
  }
  return {};
}

/// `relative_key` is below a directory that the user has named.
bool is_data_file(std::string_view relative_key, std::uint64_t size) {
  const std::vector<std::string_view> names = absl::StrSplit(relative_key, '/');
  for (const std::string_view& name : names) {
    if (is_auxiliary_name(name, /*is_directory=*/&name != &names.back())) return false;
  }
  return !is_empty_placeholder(names.back(), size);
}

class BucketLister {
 public:
  BucketLister(std::string url, std::shared_ptr<ObjectStore> bucket)
      : url_(std::move(url)), bucket_(std::move(bucket)) {}

  Result<std::vector<ObjectInput>> list_inputs(const std::string& key) {
    RETURN_IF_ERROR(check_parent_directories(key));
    const bool is_directory = key.empty() || key.ends_with('/');
    std::optional<ListedObject> named_object;
    if (!is_directory) {
      ASSIGN_OR_RETURN(const ListingPage page,
                       run_to_completion(bucket_->list_page(key, "", make_options())));
      if (!page.objects.empty() && page.objects.front().key == key) {
        RETURN_IF_ERROR(check_object_url(format_url(key)));
        named_object = page.objects.front();
      }
    }
    // An empty object can be the marker of the directory with its name.
    if (named_object && named_object->size > 0) {
      RETURN_IF_ERROR(read_sibling_markers(key));
      RETURN_IF_ERROR(markers_.check_file(format_url(key)));
      RETURN_IF_ERROR(markers_.add_input(format_url(key)));
      return std::vector{make_input(*named_object)};
    }
    const std::string prefix = is_directory ? key : key + '/';
    ASSIGN_OR_RETURN(const auto objects,
                     run_to_completion(bucket_->list_objects(prefix, "", make_options())));
    RETURN_IF_ERROR(read_markers(objects));
    std::vector<ObjectInput> inputs;
    for (const ListedObject& object : objects) {
      RETURN_IF_ERROR(check_object_url(format_url(object.key)));
      if (!is_data_file(std::string_view(object.key).substr(prefix.size()), object.size)) continue;
      RETURN_IF_ERROR(markers_.check_file(format_url(object.key)));
      RETURN_IF_ERROR(markers_.add_input(format_url(object.key)));
      inputs.push_back(make_input(object));
    }
    if (inputs.empty() && named_object) inputs.push_back(make_input(*named_object));
    if (inputs.empty())
      return make_error(ErrorCode::kIoError,
                        "no object has this key, and no data file is below it");
    return inputs;
  }

 private:
  std::string format_url(std::string_view key) const { return fmt::format("{}/{}", url_, key); }

  ObjectInput make_input(const ListedObject& object) const {
    return {InputFile::open_remote(format_url(object.key), object.size,
                                   std::bind_front(download_object, bucket_, object)),
            std::string(remove_quotes(object.entity_tag))};
  }

  /// Adds the commit markers among `objects` to `markers_`.
  Status read_markers(std::span<const ListedObject> objects) {
    std::vector<std::string> urls;
    std::vector<Task<Result<ObjectContent>>> reads;
    for (const ListedObject& object : objects) {
      if (!CommitMarkers::is_marker(object.key)) continue;
      if (object.size == 0) {
        markers_.add_marker(format_url(object.key), "");
        continue;
      }
      urls.push_back(format_url(object.key));
      reads.push_back(read_marker(object.key));
    }
    ASSIGN_OR_RETURN(const auto contents,
                     run_to_completion(await_all(std::move(reads), kMaxConcurrentListings)));
    for (const auto& [url, content] : std::views::zip(urls, contents))
      markers_.add_marker(url, content.bytes.get_view());
    return {};
  }

  /// The deadline begins when the task starts.
  Task<Result<ObjectContent>> read_marker(std::string key) {
    co_return co_await bucket_->read_object(std::move(key), make_options());
  }

  Status read_sibling_markers(const std::string& key) {
    const std::string prefix = key.substr(0, key.rfind('/') + 1) + '_';
    if (!CommitMarkers::has_transaction_id(key) || !marker_prefixes_.insert(prefix).second)
      return {};
    const auto objects = run_to_completion(bucket_->list_objects(prefix, "", make_options()));
    // `check_parent_directories` has printed the warning.
    if (!objects && is_policy_denial(objects.error())) return {};
    if (!objects) return std::unexpected(objects.error());
    return read_markers(*objects);
  }

  /// Fails if a directory above `key` has the log of a table format.
  Status check_parent_directories(const std::string& key) {
    std::vector<std::string> prefixes;
    for (std::size_t size = 0; size < key.size(); ++size) {
      if ((size > 0 && key[size - 1] != '/') ||
          !checked_directories_.insert(key.substr(0, size)).second)
        continue;
      for (const std::string& prefix : list_log_key_prefixes())
        prefixes.push_back(key.substr(0, size) + prefix);
    }
    const auto start_check = [&](std::size_t index) { return check_keys(prefixes[index]); };
    const bool had_denial = has_denial_;
    RETURN_IF_ERROR(
        run_to_completion(run_concurrently(prefixes.size(), kMaxConcurrentListings, start_check)));
    if (has_denial_ && !had_denial) {
      fmt::print(stderr,
                 "fenceline: warning: the store denies a listing above {}, so import cannot detect "
                 "the log of a table format there\n",
                 format_url(key));
    }
    return {};
  }

  Task<Status> check_keys(std::string prefix) {
    const auto objects = co_await bucket_->list_objects(std::move(prefix), "", make_options());
    // A policy can restrict listings to the named directory.
    if (!objects && is_policy_denial(objects.error())) {
      has_denial_ = true;
      co_return Status();
    }
    if (!objects) co_return std::unexpected(objects.error());
    for (const ListedObject& object : *objects)
      CO_RETURN_IF_ERROR(check_object_url(format_url(object.key)));
    co_return Status();
  }

  std::string url_;
  std::shared_ptr<ObjectStore> bucket_;
  std::set<std::string> checked_directories_;
  std::set<std::string> marker_prefixes_;
  CommitMarkers markers_;
  std::atomic<bool> has_denial_ = false;
};

Result<std::vector<ObjectInput>> list_url(std::string_view url, const ObjectInputOptions& options,
                                          std::map<std::string, BucketLister>& listers) {
  const std::pair<std::string, std::string> parts =
      absl::StrSplit(absl::StripPrefix(url, "s3://"), absl::MaxSplits('/', 1));
  const std::string bucket_url = "s3://" + parts.first;
  if (!listers.contains(bucket_url)) {
    ASSIGN_OR_RETURN(auto bucket, options.open_bucket(bucket_url));
    // Otherwise the import could succeed without the newest files.
    if (listers.empty()) std::this_thread::sleep_for(options.listing_delay);
    listers.try_emplace(bucket_url, bucket_url, std::move(bucket));
  }
  return listers.at(bucket_url).list_inputs(parts.second);
}

}  // namespace

Result<std::vector<ObjectInput>> list_object_inputs(std::span<const std::filesystem::path> urls,
                                                    const ObjectInputOptions& options) {
  if (const auto path = std::ranges::find_if_not(urls, is_object_url); path != urls.end()) {
    return make_error(ErrorCode::kInvalidParameterValue,
                      "{}: import local files and s3:// URLs with separate commands",
                      path->string());
  }
  std::map<std::string, BucketLister> listers;
  std::set<std::string> names;
  std::vector<ObjectInput> inputs;
  for (const std::filesystem::path& url : urls) {
    auto listed = list_url(url.native(), options, listers);
    if (!listed)
      return make_error(listed.error().code, "{}: {}", url.string(), listed.error().message);
    for (ObjectInput& input : *listed) {
      if (!names.insert(input.file.get_name()).second) {
        return make_error(ErrorCode::kIoError,
                          "the arguments include {} twice; list each file once",
                          input.file.get_name().string());
      }
      inputs.push_back(std::move(input));
    }
  }
  return inputs;
}

std::vector<InputFile> list_object_files(std::span<const ObjectInput> objects) {
  return objects | std::views::transform(&ObjectInput::file) | std::ranges::to<std::vector>();
}

}  // namespace fenceline::transfer
