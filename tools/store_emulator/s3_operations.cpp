#include "store_emulator/s3_operations.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <absl/time/time.h>

namespace fenceline::emulator {
namespace {

constexpr std::size_t kMaximumPageSize = 1000;
/// The time between the check and the write of a non-atomic precondition.
constexpr Duration kDefaultRaceWindow = std::chrono::milliseconds(50);

std::string format_element(std::string_view name, std::string_view text) {
  return fmt::format(
      "<{0}>{1}</{0}>", name,
      absl::StrReplaceAll(text, {{"&", "&amp;"}, {"<", "&lt;"}, {">", "&gt;"}, {"\"", "&quot;"}}));
}

HttpResponse make_xml_response(http::status status, std::string_view root,
                               std::string_view content) {
  return make_response(
      status,
      fmt::format("<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n<{0}>{1}</{0}>", root, content),
      "application/xml");
}

HttpResponse make_missing_key_response(const S3Request& request) {
  return make_error_response({http::status::not_found, "NoSuchKey",
                              fmt::format("key \"{}\" does not exist", request.key)});
}

std::string format_modified_time(const ObjectMetadata& metadata, std::string_view format) {
  return absl::FormatTime(format, absl::FromUnixSeconds(metadata.modified_unix_seconds),
                          absl::UTCTimeZone());
}

std::string make_store_key(const S3Request& request, std::string_view key) {
  return absl::StrCat(request.bucket, "/", key);
}

/// An absent PARENT/DIRECTORY/NAME is an alias of PARENT/_alias/SUFFIX, for the longest SUFFIX of
/// NAME that exists.
std::optional<ObjectHandle> find_object_or_alias(const SegmentStore& store, std::string_view key) {
  std::optional<ObjectHandle> object = store.find_object(key);
  const std::size_t name_start = key.rfind('/') + 1;
  const std::string_view parent = key.substr(0, key.rfind('/', name_start - 2) + 1);
  for (std::size_t start = name_start; !object && start < key.size(); ++start)
    object = store.find_object(absl::StrCat(parent, "_alias/", key.substr(start)));
  return object;
}

/// Returns [begin, end), which is empty if unsatisfiable. S3 ignores a malformed header.
std::optional<std::pair<std::uint64_t, std::uint64_t>> parse_range(std::string_view header,
                                                                   std::uint64_t size) {
  if (!absl::ConsumePrefix(&header, "bytes=")) return std::nullopt;
  const std::pair<std::string_view, std::string_view> bounds =
      absl::StrSplit(header, absl::MaxSplits('-', 1));
  std::uint64_t first = 0;
  std::uint64_t last = std::numeric_limits<std::uint64_t>::max();
  if (!bounds.second.empty() && !absl::SimpleAtoi(bounds.second, &last)) return std::nullopt;
  if (bounds.first.empty()) return std::pair(size - std::min(last, size), size);
  if (!absl::SimpleAtoi(bounds.first, &first) || last < first) return std::nullopt;
  return std::pair(std::min(first, size), last < size ? last + 1 : size);
}

Precondition parse_precondition(const HttpRequest& message) {
  Precondition precondition{.requires_absence = message[http::field::if_none_match] == "*"};
  if (const std::string_view etag = message[http::field::if_match]; !etag.empty()) {
    precondition.required_etag =
        etag.starts_with('"') ? std::string(etag) : fmt::format("\"{}\"", etag);
  }
  return precondition;
}

Task<WriteOutcome> apply_mutation(SegmentStore& store, Mutation mutation) {
  std::vector<Mutation> mutations;
  mutations.push_back(std::move(mutation));
  return store.apply_mutations(std::move(mutations));
}

}  // namespace

HttpResponse make_error_response(const S3Error& error) {
  return make_xml_response(
      error.status, "Error",
      format_element("Code", error.code) + format_element("Message", error.message));
}

bool has_bucket(const SegmentStore& store, std::string_view bucket) {
  return bucket == kDefaultBucket || store.find_object(bucket);
}

Task<HttpResponse> create_bucket(SegmentStore& store, const S3Request& request) {
  Mutation marker{request.bucket, "", make_metadata("")};
  co_await apply_mutation(store, std::move(marker));
  co_return make_response(http::status::ok);
}

HttpResponse get_object(const SegmentStore& store, const S3Request& request,
                        const HttpRequest& message) {
  const auto object = find_object_or_alias(store, make_store_key(request, request.key));
  if (!object) return make_missing_key_response(request);
  const ObjectMetadata& metadata = object->record.metadata;
  const auto range = parse_range(message[http::field::range], metadata.size);
  const auto [begin, end] = range.value_or(std::pair(0, metadata.size));
  if (range && begin == end) {
    return make_error_response({http::status::range_not_satisfiable, "InvalidRange",
                                fmt::format("the range is outside object_size={}", metadata.size)});
  }
  HttpResponse response = make_response(
      range ? http::status::partial_content : http::status::ok,
      request.method == Method::kGet ? object->read_range(begin, end - begin) : std::string());
  response.content_length(end - begin);
  response.set(http::field::etag, format_etag(metadata));
  response.set(http::field::last_modified,
               format_modified_time(metadata, "%a, %d %b %Y %H:%M:%S GMT"));
  if (range) {
    response.set(http::field::content_range,
                 fmt::format("bytes {}-{}/{}", begin, end - 1, metadata.size));
  }
  return response;
}

HttpResponse list_objects(const SegmentStore& store, const S3Request& request,
                          const RequestTarget& target, Duration listing_delay) {
  const std::string_view prefix = target.get_parameter("prefix");
  const std::string_view delimiter = target.get_parameter("delimiter");
  const std::string_view token = target.get_parameter("continuation-token");
  const std::string_view max_keys = target.get_parameter("max-keys");
  std::size_t page_size = kMaximumPageSize;
  // The token is the encoded first key of the page.
  std::string first_key = absl::StrCat(target.get_parameter("start-after"), std::string(1, '\0'));
  if ((!max_keys.empty() && !absl::SimpleAtoi(max_keys, &page_size)) ||
      (!token.empty() && !absl::Base64Unescape(token, &first_key))) {
    return make_error_response({http::status::bad_request, "InvalidArgument",
                                "max-keys or continuation-token is malformed"});
  }
  page_size = std::min(page_size, kMaximumPageSize);

  const std::string store_prefix = make_store_key(request, prefix);
  std::string content;
  std::string common_prefix;
  std::size_t key_count = 0;
  bool is_truncated = false;
  const auto append_entry = [&](std::string_view key, const ObjectMetadata& metadata) {
    if (!key.starts_with(store_prefix)) return false;
    key.remove_prefix(request.bucket.size() + 1);
    if (!common_prefix.empty() && key.starts_with(common_prefix)) return true;
    if (key_count == page_size) {
      is_truncated = true;
      content += format_element("NextContinuationToken", absl::Base64Escape(key));
      return false;
    }
    ++key_count;
    const std::size_t position = delimiter.empty() ? key.npos : key.find(delimiter, prefix.size());
    if (position != key.npos) {
      common_prefix = key.substr(0, position + delimiter.size());
      absl::StrAppend(&content, "<CommonPrefixes>", format_element("Prefix", common_prefix),
                      "</CommonPrefixes>");
    } else {
      absl::StrAppend(
          &content, "<Contents>", format_element("Key", key),
          format_element("LastModified", format_modified_time(metadata, "%Y-%m-%dT%H:%M:%S.000Z")),
          format_element("ETag", format_etag(metadata)),
          format_element("Size", absl::StrCat(metadata.size)), "</Contents>");
    }
    return true;
  };
  store.visit_objects(std::max(store_prefix, make_store_key(request, first_key)), listing_delay,
                      append_entry);
  return make_xml_response(
      http::status::ok, "ListBucketResult",
      absl::StrCat(format_element("Name", request.bucket), format_element("Prefix", prefix),
                   format_element("KeyCount", absl::StrCat(key_count)),
                   format_element("MaxKeys", absl::StrCat(page_size)),
                   format_element("IsTruncated", is_truncated ? "true" : "false"), content));
}

Task<HttpResponse> put_object(SegmentStore& store, const S3Request& request, HttpRequest& message,
                              const InjectedFaults& faults) {
  const ObjectMetadata metadata = make_metadata(message.body());
  Mutation mutation{make_store_key(request, request.key), std::move(message.body()), metadata};
  if (!faults.find_rule(FaultAction::kIgnorePreconditions)) {
    mutation.precondition = parse_precondition(message);
  }
  WriteOutcome outcome = WriteOutcome::kApplied;
  if (const FaultRule* rule = faults.find_rule(FaultAction::kNonAtomicPreconditions)) {
    outcome = check_precondition(std::exchange(mutation.precondition, {}),
                                 store.find_object(mutation.key));
    co_await sleep_for(rule->delay.value_or(kDefaultRaceWindow));
  }
  if (outcome == WriteOutcome::kApplied)
    outcome = co_await apply_mutation(store, std::move(mutation));
  if (outcome == WriteOutcome::kNotFound) co_return make_missing_key_response(request);
  if (outcome == WriteOutcome::kPreconditionFailed) {
    co_return make_error_response({http::status::precondition_failed, "PreconditionFailed",
                                   "If-Match or If-None-Match does not hold"});
  }
  HttpResponse response = make_response(http::status::ok);
  response.set(http::field::etag, format_etag(metadata));
  co_return response;
}

Task<HttpResponse> delete_objects(SegmentStore& store, const S3Request& request,
                                  std::function<bool(const std::string&)> should_fail) {
  const bool is_batch = request.key.empty();
  std::vector<Mutation> mutations;
  std::string content;
  for (const std::string& key : request.subject_keys) {
    if (is_batch && should_fail(key)) {
      absl::StrAppend(&content, "<Error>", format_element("Key", key),
                      format_element("Code", "InternalError"),
                      format_element("Message", "injected fault"), "</Error>");
      continue;
    }
    mutations.push_back({.key = make_store_key(request, key)});
    if (!request.is_quiet)
      absl::StrAppend(&content, "<Deleted>", format_element("Key", key), "</Deleted>");
  }
  co_await store.apply_mutations(std::move(mutations));
  if (!is_batch) co_return make_response(http::status::no_content);
  co_return make_xml_response(http::status::ok, "DeleteResult", content);
}

}  // namespace fenceline::emulator
