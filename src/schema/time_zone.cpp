#include "schema/time_zone.h"

#include <absl/container/flat_hash_map.h>
#include <absl/strings/ascii.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <array>
#include <cstdlib>
#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include "common/cryptography.h"
#include "schema/datetime_text.h"
#include "schema/time_zone_digest.h"

namespace fenceline {
namespace {

/// Maps the lower-case name of each file of the time zone database to its name.
absl::flat_hash_map<std::string, std::string> list_time_zone_names() {
  const char* configured_directory = std::getenv("TZDIR");
  const std::filesystem::path directory =
      configured_directory != nullptr ? configured_directory : "/usr/share/zoneinfo";
  absl::flat_hash_map<std::string, std::string> names = {{"utc", "UTC"}};
  std::error_code error;
  for (const auto& entry : std::filesystem::recursive_directory_iterator(directory, error)) {
    const std::string name = entry.path().lexically_relative(directory);
    if (name != "localtime") names.emplace(absl::AsciiStrToLower(name), name);
  }
  return names;
}

const absl::flat_hash_map<std::string, std::string>& get_time_zone_names() {
  static const auto kNames = list_time_zone_names();
  return kNames;
}

/// From `start_time` on, an abbreviation denotes `fixed_zone`.
struct Meaning {
  absl::Time start_time;
  absl::TimeZone fixed_zone;
  bool is_daylight_saving;
};

using MeaningsByAbbreviation = absl::flat_hash_map<std::string, std::vector<Meaning>>;

/// Calls `visit` with the start and the local time of each period between two transitions.
void visit_zone_periods(const absl::TimeZone& zone, auto visit) {
  absl::TimeZone::CivilTransition transition;
  for (absl::Time time = absl::FromUnixMicros(kMinimumTimestamp);;) {
    const absl::TimeZone::CivilInfo local = zone.At(time);
    visit(time, local);
    if (!zone.NextTransition(time, &transition)) return;
    time = absl::FromCivil(transition.from, absl::UTCTimeZone()) - absl::Seconds(local.offset);
  }
}

std::string compute_zone_digest(const absl::TimeZone& zone) {
  std::string rules;
  visit_zone_periods(zone, [&](absl::Time time, const absl::TimeZone::CivilInfo& local) {
    absl::StrAppend(&rules, absl::ToUnixSeconds(time), " ", local.offset,
                    local.is_dst ? " dst " : " ", local.zone_abbr, "\n");
  });
  return compute_sha256(rules);
}

/// Returns the zones by name, without the variants that two directories hold of every zone.
std::map<std::string, absl::TimeZone> load_main_zones() {
  std::map<std::string, absl::TimeZone> zones;
  for (const auto& [key, name] : get_time_zone_names()) {
    if (key.starts_with("posix/") || key.starts_with("right/")) continue;
    if (const auto zone = find_time_zone(name)) zones.emplace(name, *zone);
  }
  return zones;
}

MeaningsByAbbreviation list_abbreviations(const absl::TimeZone& zone) {
  MeaningsByAbbreviation abbreviations;
  visit_zone_periods(zone, [&](absl::Time time, const absl::TimeZone::CivilInfo& local) {
    std::vector<Meaning>& meanings = abbreviations[local.zone_abbr];
    const absl::TimeZone fixed_zone = absl::FixedTimeZone(local.offset);
    if (meanings.empty() || meanings.back().fixed_zone != fixed_zone ||
        meanings.back().is_daylight_saving != local.is_dst)
      meanings.push_back({time, fixed_zone, local.is_dst});
  });
  return abbreviations;
}

/// `name` is in upper case.
std::optional<absl::TimeZone> find_in_zone(const std::string& name, const absl::TimeZone& zone,
                                           std::optional<ZoneInstant> instant) {
  // A function can resolve a name for each row, on every thread of a scan.
  thread_local absl::flat_hash_map<absl::TimeZone, MeaningsByAbbreviation> cache;
  auto cached = cache.find(zone);
  if (cached == cache.end()) cached = cache.emplace(zone, list_abbreviations(zone)).first;
  const auto entry = cached->second.find(name);
  if (entry == cached->second.end()) return std::nullopt;
  const std::vector<Meaning>& meanings = entry->second;
  if (meanings.size() == 1) return meanings[0].fixed_zone;
  if (!instant || instant->microseconds < kMinimumTimestamp ||
      instant->microseconds >= kTimestampLimit)
    return zone;
  const absl::Time time =
      absl::FromUnixMicros(instant->is_local ? convert_local_to_utc(instant->microseconds, zone)
                                             : instant->microseconds);
  const auto next = std::ranges::upper_bound(meanings.begin() + 1, meanings.end(), time,
                                             std::less(), &Meaning::start_time);
  return std::prev(next)->fixed_zone;
}

/// PostgreSQL's default abbreviations with a fixed offset in Europe, North America and Japan.
absl::flat_hash_map<std::string_view, absl::TimeZone> list_default_abbreviations() {
  constexpr auto kOffsetMinutes = std::to_array<std::pair<int, std::string_view>>({
      {-600, "HST"},
      {-540, "AKST"},
      {-480, "AKDT PST"},
      {-420, "MST PDT"},
      {-360, "CST MDT"},
      {-300, "CDT EST"},
      {-240, "AST EDT"},
      {-210, "NFT NST"},
      {-180, "ADT PMST WGT"},
      {-150, "NDT"},
      {-120, "PMDT WGST"},
      {-60, "AZOT EGT"},
      {0, "AZOST EGST GMT UCT UT UTC WET Z ZULU"},
      {60, "BST CET MET MEZ WETDST"},
      {120, "BDST CEST CETDST EET MEST MESZ METDST"},
      {180, "EEST EETDST FET"},
      {240, "MSD"},
      {540, "JST"},
  });
  absl::flat_hash_map<std::string_view, absl::TimeZone> zones;
  for (const auto& [minutes, names] : kOffsetMinutes) {
    for (const std::string_view name : absl::StrSplit(names, ' '))
      zones[name] = absl::FixedTimeZone(minutes * 60);
  }
  return zones;
}

}  // namespace

void load_time_zones() { load_main_zones(); }

std::string get_time_zone_digest(const absl::TimeZone& zone) {
  // An owner needs it for each block of a report.
  thread_local absl::flat_hash_map<absl::TimeZone, std::string> cache;
  auto cached = cache.find(zone);
  if (cached == cache.end()) cached = cache.emplace(zone, compute_zone_digest(zone)).first;
  return cached->second;
}

const std::string& get_time_zone_database_digest() {
  // The library keeps each loaded zone, so an update of the files changes no rule and no digest.
  static const std::string kDigest = [] {
    std::string zones;
    for (const auto& [name, zone] : load_main_zones())
      absl::StrAppend(&zones, name, "\n", compute_zone_digest(zone));
    return compute_sha256(zones);
  }();
  return kDigest;
}

std::optional<absl::TimeZone> find_time_zone(std::string_view name) {
  const auto& names = get_time_zone_names();
  const auto entry = names.find(absl::AsciiStrToLower(name));
  absl::TimeZone time_zone;
  if (entry == names.end() || !absl::LoadTimeZone(entry->second, &time_zone)) return std::nullopt;
  return time_zone;
}

std::optional<absl::TimeZone> find_time_zone_abbreviation(std::string_view name,
                                                          const FormatOptions& options,
                                                          std::optional<ZoneInstant> instant) {
  if (name.empty() || name.contains('/')) return std::nullopt;
  const std::string key = absl::AsciiStrToUpper(name);
  if (key == options.posix_abbreviation) return options.time_zone;
  // The library makes up an abbreviation for the fixed zone of a POSIX setting.
  if (options.posix_abbreviation.empty()) {
    if (const auto zone = find_in_zone(key, options.time_zone, instant)) return zone;
  }
  static const auto kDefaults = list_default_abbreviations();
  if (const auto entry = kDefaults.find(key); entry != kDefaults.end()) return entry->second;
  if (key == "VOLT") return find_time_zone("Europe/Volgograd");
  if (key != "MSK") return std::nullopt;
  return find_time_zone("Europe/Moscow").and_then([&](const absl::TimeZone& zone) {
    return find_in_zone(key, zone, instant);
  });
}

}  // namespace fenceline
