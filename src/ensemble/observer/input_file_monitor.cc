#include "ensemble/observer/input_file_monitor.h"

#include <algorithm>
#include <filesystem>
#include <utility>

namespace metacomm {
namespace {

using Kind = ObservedFile::Kind;
using PathChange = InputFileMonitor::PathChange;

// Each costs an execution, and another program may create the units' own files while the job runs. After
// this many, a new file causes a check only once a second batch has it.
constexpr uint32_t kMaxPathChangeCount = 3;
// A listing whose changes had no effect this often is that of a log, a lock or a cache.
constexpr uint8_t kMaxListingCheckCount = 3;

// Returns those of `keys` that the kCommonInputs `list` lacks.
std::vector<uint64_t> ListMissingKeys(const std::set<uint64_t>& keys, const ObservedFile& list) {
  std::vector<uint64_t> missing_keys;
  std::ranges::set_difference(keys, Deserialize<std::set<uint64_t>>(SharedBytes(nullptr, AsBytes(list.path))),
                              std::back_inserter(missing_keys));
  return missing_keys;
}

// Identifies the last component of a staged file's target, which follows a slash or its kind.
uint32_t ComputeNameKey(const ObservedFile& file) {
  return file.kind == Kind::kStaged
             ? static_cast<uint32_t>(ComputePathKey(file.path.substr(file.path.find_last_of("/ ") + 1)))
             : 0;
}

uint64_t ComputeDirectoryKey(const std::string& site, const std::string& other_site,
                             const std::string& path) {
  return ComputeChecksum(AsBytes(std::filesystem::path(path).parent_path().native()),
                         ComputePathKey(site) + ComputePathKey(other_site));
}

}  // namespace

void InputFileMonitor::SetRevision(uint32_t revision) {
  if (std::exchange(revision_, revision) == revision) return;
  previous_sites_ = std::exchange(sites_, {});
  entry_count_ = 0;
  output_keys_.clear();
  has_side_effects_ = has_changed_input_ = false;
  unobserved_sites_.clear();
}

InputFileMonitor::Site& InputFileMonitor::UpdateSite(const LoggedObservation& record) {
  Site& site = sites_
                   .try_emplace(record.site, Site{.start_time = std::min(record.time, options_.start_time),
                                                  .initial_unit_count = record.unit_count})
                   .first->second;
  if (options_.allows_changes_between_rounds && record.first_unit >= site.unit_count) {
    site.start_time = record.time;
    site.unit_count = record.unit_count;
  }
  return site;
}

void InputFileMonitor::ApplyRecord(const LoggedObservation& record) {
  SetRevision(record.revision);
  if (record.forgets_site) {
    if (const auto site = sites_.extract(record.site)) entry_count_ -= site.mapped().entries.size();
    return;
  }
  Site& site = UpdateSite(record);
  if (record.time < options_.start_time) site.report_time = record.time;
  site.hosts.insert(record.host);
  for (const ObservedFile& file : record.files) {
    const uint64_t key = ComputePathKey(file.path);
    if (file.kind == Kind::kSideEffect) {
      has_side_effects_ = true;
    } else if (file.kind == Kind::kUnobserved) {
      unobserved_sites_[record.site] = file.path;
    } else if (file.kind == Kind::kOutput) {
      if (output_keys_.size() < kMaxComparedPathCount) output_keys_.insert(key);
    } else if (file.kind == Kind::kCommonInputs) {
      const auto [entry, is_new] = site.common_inputs.try_emplace(file.stamp);
      CommonInputs& common = entry->second;
      if (is_new)
        common = {Deserialize<std::set<uint64_t>>(SharedBytes(nullptr, AsBytes(file.path))),
                  record.first_unit};
      for (const uint64_t missing_key : ListMissingKeys(common.keys, file)) common.keys.erase(missing_key);
      common.has_several_units |= file.digest != 0 || record.first_unit != common.first_unit;
    } else {
      for (const auto& [name, other_site] : sites_) {
        const Entry* other = name != record.site ? FindEntry(sites_, name, file) : nullptr;
        if (other != nullptr && file.stamp != 0 && other->stamp == file.stamp)
          shared_directory_keys_.insert(ComputeDirectoryKey(name, record.site, file.path));
      }
      has_changed_input_ |= options_.allows_changes_between_rounds && IsOtherVersion(record.site, file);
      Entry entry{file.digest,
                  file.stamp,
                  file.change_time,
                  record.unit_count,
                  file.is_input(),
                  file.kind == Kind::kTestedPath,
                  record.acceptance_id == options_.acceptance_id};
      entry.name_key = ComputeNameKey(file);
      if (const Entry* previous = FindEntry(sites_, record.site, file))
        entry.check_count = previous->check_count;
      if (site.entries.insert_or_assign(key, entry).second) CountEntry(site, key);
    }
  }
}

// Files that all units share come first, and stay. Of the later ones, the oldest are left to a resume.
void InputFileMonitor::CountEntry(Site& site, uint64_t key) {
  if (++entry_count_ <= kMaxComparedPathCount / 2) return;
  site.later_keys.push_back(key);
  if (site.later_keys.size() <= kMaxComparedPathCount / 2 / sites_.size()) return;
  entry_count_ -= site.entries.erase(site.later_keys.front());
  site.later_keys.pop_front();
}

void InputFileMonitor::RecordRemoval(const std::string& site_name, const std::string& path) {
  Site& site = sites_[site_name];
  for (const auto& [stamp, common] : site.common_inputs) {
    if (common.keys.contains(ComputePathKey(path))) site.removed_common_paths[ComputePathKey(path)] = path;
  }
}

const InputFileMonitor::Entry* InputFileMonitor::FindEntry(const Sites& sites, const std::string& site_name,
                                                           const ObservedFile& file) {
  const auto site = sites.find(site_name);
  if (site == sites.end()) return nullptr;
  const auto entry = site->second.entries.find(ComputePathKey(file.path));
  return entry != site->second.entries.end() ? &entry->second : nullptr;
}

std::optional<uint64_t> InputFileMonitor::FindRequiredDigest(const std::string& site, const std::string& path,
                                                             uint32_t revision) const {
  const Entry* entry = revision == revision_ ? FindEntry(sites_, site, {.path = path}) : nullptr;
  if (entry == nullptr || (options_.acceptance_id != 0 && !entry->is_of_this_start)) return std::nullopt;
  return entry->digest;
}

// Each site may have its own file at a path. They share it if they have a host in common, or have reported
// equal stamps for a file in its directory.
const InputFileMonitor::Entry* InputFileMonitor::FindSharedEntry(const LoggedObservation& record,
                                                                 const ObservedFile& file,
                                                                 const BatchContext& context) const {
  if (record.site.empty() || file.kind == Kind::kStaged) return nullptr;
  for (const auto& [name, site] : sites_) {
    const Entry* entry = name.empty() ? nullptr : FindEntry(sites_, name, file);
    // Versions that are both older than the job show no edit.
    if (entry == nullptr || entry->digest == file.digest ||
        std::max(entry->change_time, file.change_time) <= site.start_time)
      continue;
    const bool has_same_path =
        file.path.starts_with('/') ||
        (!site.working_directory.empty() && site.working_directory == context.working_directory);
    // Two clusters may have equal host names, and usually have their own builds.
    if ((has_same_path && file.kind == Kind::kData && site.hosts.contains(record.host)) ||
        shared_directory_keys_.contains(ComputeDirectoryKey(name, record.site, file.path)))
      return entry;
  }
  return nullptr;
}

bool InputFileMonitor::IsBeforeAcceptance(const ObservedFile& file) const {
  return options_.acceptance_id != 0 && file.change_time <= std::chrono::microseconds(options_.acceptance_id);
}

bool InputFileMonitor::MayChange(const LoggedObservation& record, const ObservedFile& file,
                                 const Entry& entry) const {
  return options_.allows_changes_between_rounds &&
         (file.kind == Kind::kData || file.kind == Kind::kProgram) && record.first_unit >= entry.unit_count;
}

bool InputFileMonitor::IsLogged(const LoggedObservation& record, const ObservedFile& file) const {
  if (file.kind == Kind::kSideEffect) return has_side_effects_;
  if (file.kind == Kind::kUnobserved) return unobserved_sites_.contains(record.site);
  if (file.kind == Kind::kCommonInputs) {
    const Site& site = sites_.at(record.site);
    const auto common = site.common_inputs.find(file.stamp);
    return common != site.common_inputs.end() && common->second.has_several_units &&
           ListMissingKeys(common->second.keys, file).empty();
  }
  if (file.kind == Kind::kRemoved || output_keys_.contains(ComputePathKey(file.path))) return true;
  const Entry* entry = file.kind != Kind::kOutput ? FindEntry(sites_, record.site, file) : nullptr;
  if (entry != nullptr && file.kind == Kind::kTestedPath) {
    if (!entry->is_tested_path) return false;
    if (entry->digest == kOwnPathDigest) return true;
  }
  return entry != nullptr && entry->digest == file.digest &&
         (entry->is_of_this_start || options_.acceptance_id == 0) && !MayChange(record, file, *entry);
}

PathChange InputFileMonitor::DescribeNewFile(const ObservedFile& file, bool is_replacement) const {
  return {"the new file " + file.path, IsBeforeAcceptance(file), is_replacement};
}

void InputFileMonitor::EraseSubstitutedKeys(const Site& site, const LoggedObservation& record,
                                            const BatchContext& context, std::vector<uint64_t>& keys) {
  // Otherwise a saved unit shows whether the new file matters.
  if (context.can_repeat_unit) return;
  for (const ObservedFile& file : record.files) {
    if (keys.empty() || !file.is_input() || site.entries.contains(ComputePathKey(file.path))) continue;
    // The name of a staged script depends on whether it was sent to the site.
    if (file.kind == Kind::kStaged) {
      std::erase_if(keys, [&](uint64_t key) {
        const auto entry = site.entries.find(key);
        return entry != site.entries.end() && entry->second.digest == file.digest &&
               entry->second.name_key == ComputeNameKey(file);
      });
    }
    // An appended row selects the file by a cell, as the first row has selected the other one.
    if (record.first_unit < site.initial_unit_count || !context.list_first_unit_paths) continue;
    for (const std::string& path : context.list_first_unit_paths(file.path))
      std::erase(keys, ComputePathKey(path));
  }
}

std::optional<PathChange> InputFileMonitor::FindReplacement(Site& site, const LoggedObservation& record,
                                                            const ObservedFile& list,
                                                            const BatchContext& context,
                                                            bool has_other_staged_files) {
  // A spool may repeat the reports of an earlier launch's workers.
  const bool is_first_report =
      list.change_time > site.report_time && site.new_reports.insert(list.stamp).second;
  const auto common = site.common_inputs.find(list.stamp);
  if (common == site.common_inputs.end() || !common->second.has_several_units) return std::nullopt;
  std::vector<uint64_t> unused_keys = ListMissingKeys(common->second.keys, list);
  std::erase_if(unused_keys, [&](uint64_t key) { return output_keys_.contains(key); });
  EraseSubstitutedKeys(site, record, context, unused_keys);
  if (unused_keys.empty()) return std::nullopt;
  for (const ObservedFile& file : record.files) {
    const uint64_t key = ComputePathKey(file.path);
    const auto entry = site.entries.find(key);
    if (entry == site.entries.end()) {
      // Another PATH also selects a program that was always there.
      const bool is_selected_code = is_first_report && context.is_new && file.kind != Kind::kData;
      // A staged file that was only edited has been in every member's directory.
      if (file.is_input() && (file.kind != Kind::kStaged || has_other_staged_files || is_selected_code) &&
          (file.change_time > std::max(site.start_time, site.replacement_time) || is_selected_code))
        return DescribeNewFile(file, true);
    } else if (file.kind == Kind::kRemoved && !entry->second.is_removed &&
               std::ranges::binary_search(unused_keys, key) &&
               !MayChange(record, {Kind::kData}, entry->second)) {
      return PathChange{"the removed file " + file.path, false, true};
    }
  }
  if (options_.allows_changes_between_rounds) return std::nullopt;
  for (const uint64_t key : unused_keys) {
    if (const auto path = site.removed_common_paths.find(key); path != site.removed_common_paths.end())
      return PathChange{"the removed file " + path->second, options_.acceptance_id != 0, true};
  }
  if (!is_first_report) return std::nullopt;
  // The master does not see the files of another site, nor those for which a unit only tests.
  return PathChange{"the files that units find", options_.acceptance_id != 0};
}

// A search with stat(2) is not observed, so the file's age tells whether it may have replaced another one.
std::optional<PathChange> InputFileMonitor::FindChangedPath(Site& site,
                                                            const LoggedObservation& record) const {
  for (const ObservedFile& file : record.files) {
    const auto entry = site.entries.find(ComputePathKey(file.path));
    if (site.change_count >= kMaxPathChangeCount) {
      if (file.is_input() && entry != site.entries.end() &&
          entry->second.change_time > std::max(site.start_time, site.change_time) &&
          file.change_time >= entry->second.change_time)
        return DescribeNewFile(file, false);
    } else if (entry == site.entries.end()) {
      // LD_LIBRARY_PATH is no part of a context, so a resume may also select an old library.
      const bool is_library = file.kind == Kind::kModule && !file.path.ends_with(".py");
      const Duration time = std::max(file.change_time, is_library ? options_.start_time : 0s);
      if (file.is_input() && time > std::max(site.start_time, site.change_time))
        return DescribeNewFile(file, false);
    } else if (file.kind == Kind::kRemoved && !options_.allows_changes_between_rounds &&
               !std::exchange(entry->second.is_removed, true)) {
      return PathChange{"the removed file " + file.path};
    }
  }
  return std::nullopt;
}

// Something outside the job has changed it since this master started.
std::optional<PathChange> InputFileMonitor::FindChangedListing(Site& site,
                                                               const LoggedObservation& record) const {
  const Duration checked_time = std::max(options_.start_time, site.listing_time);
  std::optional<PathChange> change;
  for (const ObservedFile& file : record.files) {
    if (!file.is_listing() || file.change_time <= checked_time) continue;
    const auto entry = site.entries.find(ComputePathKey(file.path));
    if (entry == site.entries.end() || entry->second.digest == file.digest ||
        entry->second.check_count == kMaxListingCheckCount || MayChange(record, {Kind::kData}, entry->second))
      continue;
    // A tested file may have been emptied or filled. One that has contents in both versions is a growing log.
    if (file.kind == Kind::kTestedPath &&
        (std::min(file.digest, entry->second.digest) > 1 || entry->second.digest == kOwnPathDigest))
      continue;
    ++entry->second.check_count;
    site.listing_time = std::max(site.listing_time, file.change_time);
    change = {.description = "the changed file " + file.path, .is_listing = true};
  }
  return change;
}

// A unit that the job had before lists a directory with other entries, and reads a new file in it.
std::optional<PathChange> InputFileMonitor::FindAddedInput(const Site& site,
                                                           const LoggedObservation& record) const {
  std::set<std::filesystem::path> directories;
  for (const ObservedFile& file : record.files) {
    const Entry* entry = file.kind == Kind::kListing ? FindEntry(sites_, record.site, file) : nullptr;
    if (entry != nullptr && entry->digest != file.digest && record.first_unit < entry->unit_count)
      directories.insert(file.path == "." ? "" : file.path);
  }
  if (directories.empty()) return std::nullopt;
  for (const ObservedFile& file : record.files) {
    const uint64_t key = ComputePathKey(file.path);
    if (file.is_input() && file.change_time > site.start_time && !site.entries.contains(key) &&
        directories.contains(std::filesystem::path(file.path).parent_path()))
      return DescribeNewFile(file, true);
  }
  return std::nullopt;
}

bool InputFileMonitor::HasNewFiles(const Site& site, const LoggedObservation& record) const {
  // Appended units bring their own files.
  const Duration start_time =
      std::max(site.start_time, record.first_unit >= site.initial_unit_count ? options_.start_time : 0s);
  return std::ranges::any_of(record.files, [&](const ObservedFile& file) {
    return site.entries.contains(ComputePathKey(file.path))
               ? file.kind == Kind::kRemoved
               : file.is_input() && file.change_time > start_time;
  });
}

// One check covers all changes of the record.
void InputFileMonitor::RecordChange(Site& site, const LoggedObservation& record, const PathChange& change) {
  ++site.change_count;
  site.change_time = record.time;
  for (const ObservedFile& file : record.files) {
    // The clock of a file server may be ahead.
    if (file.is_input()) site.change_time = std::max(site.change_time, file.change_time);
    const auto entry = site.entries.find(ComputePathKey(file.path));
    if (file.kind == Kind::kRemoved && entry != site.entries.end()) entry->second.is_removed = true;
  }
  if (!change.is_replacement) return;
  site.replacement_time = site.change_time;
  site.removed_common_paths.clear();
}

const InputFileMonitor::Entry* InputFileMonitor::FindOtherExistence(const LoggedObservation& record,
                                                                    const ObservedFile& file) const {
  const std::string path = file.GetFilePath();
  if (output_keys_.contains(ComputePathKey(path))) return nullptr;
  const bool exists = file.kind != Kind::kTestedPath || file.digest != 0;
  const Entry* entry = FindEntry(sites_, record.site, {.path = GetStatusPath(path)});
  if (entry != nullptr && entry->is_tested_path) {
    if (entry->digest == kOwnPathDigest || (entry->digest != 0) == exists) return nullptr;
  } else {
    entry = exists ? nullptr : FindEntry(sites_, record.site, {.path = path});
  }
  return entry != nullptr && !MayChange(record, {Kind::kData}, *entry) ? entry : nullptr;
}

bool InputFileMonitor::IsOtherVersion(const std::string& site, const ObservedFile& file) const {
  if (site.empty() || file.IsOwnPath() || (!file.is_input() && file.kind != Kind::kTestedPath)) return false;
  const Entry* entry = file.is_input() ? FindEntry(sites_, site, file) : nullptr;
  return (entry != nullptr && entry->digest != file.digest) ||
         FindOtherExistence({.site = site}, file) != nullptr;
}

bool InputFileMonitor::HasSeveralVersions(const std::string& site,
                                          std::span<const ObservedFile> files) const {
  return has_changed_input_ ||
         std::ranges::any_of(files, [&](const ObservedFile& file) { return IsOtherVersion(site, file); });
}

// The master's own tests show in the inputs that it makes.
void InputFileMonitor::CompareExistence(const LoggedObservation& record, const BatchContext& context,
                                        Comparison& comparison) const {
  if (record.site.empty()) return;
  std::set<std::string> skipped_paths;
  for (const ObservedFile& file : record.files) {
    if (file.IsOwnPath() || file.kind == Kind::kOutput) skipped_paths.insert(file.GetFilePath());
  }
  std::unordered_map<uint64_t, bool> existences;  // One batch may have both states.
  for (const ObservedFile& file : record.files) {
    if (file.kind != Kind::kTestedPath && file.kind != Kind::kData) continue;
    const std::string path = file.GetFilePath();
    const bool exists = file.kind == Kind::kData || file.digest != 0;
    const Entry* entry = FindOtherExistence(record, file);
    if ((entry == nullptr && existences.try_emplace(ComputePathKey(path), exists).first->second == exists) ||
        !skipped_paths.insert(path).second)
      continue;
    comparison.differences.push_back(DescribeChangedFile(
        {Kind::kTestedPath, GetStatusPath(path), exists ? 1U : 0U}, record.host, context.working_directory));
    comparison.tested_paths.push_back(path);
    // The time of a removal is unknown.
    if (entry == nullptr || entry->is_of_this_start || !IsBeforeAcceptance(exists ? file : ObservedFile()))
      comparison.is_accepted = false;
  }
}

InputFileMonitor::Comparison InputFileMonitor::CompareRecord(LoggedObservation& record,
                                                             const BatchContext& context) {
  SetRevision(record.revision);
  std::erase_if(record.files, [&](const ObservedFile& file) {
    if (!file.is_input() || output_keys_.empty()) return false;
    const std::string absolute_path = std::filesystem::path(context.working_directory) / file.path;
    return output_keys_.contains(ComputePathKey(file.path)) ||
           output_keys_.contains(ComputePathKey(absolute_path));
  });
  std::map<uint64_t, uint64_t> digests;  // One batch may have two versions.
  std::set<uint64_t> new_output_keys;
  for (const ObservedFile& file : record.files) {
    if (file.kind == Kind::kOutput) new_output_keys.insert(ComputePathKey(file.path));
  }
  Comparison comparison;
  for (const ObservedFile& file : record.files) {
    const uint64_t key = ComputePathKey(file.path);
    const Entry* entry = FindEntry(sites_, record.site, file);
    if (file.is_listing() && entry != nullptr && entry->digest != file.digest &&
        std::max(entry->digest, file.digest) != kOwnPathDigest)
      comparison.has_changed_listing = true;
    if (!file.is_input() || new_output_keys.contains(key)) continue;
    if (entry == nullptr) entry = FindSharedEntry(record, file, context);
    // A revision that another change has begun accepts no edit after the command either.
    if (entry == nullptr && options_.acceptance_id != 0 && !IsBeforeAcceptance(file))
      entry = FindEntry(previous_sites_, record.site, file);
    if (entry != nullptr && (!entry->is_input || MayChange(record, file, *entry))) entry = nullptr;
    const uint64_t expected_digest =
        entry != nullptr ? entry->digest : digests.emplace(key, file.digest).first->second;
    if (file.digest == expected_digest) continue;
    comparison.differences.push_back(DescribeChangedFile(file, record.host, context.working_directory));
    if (!IsBeforeAcceptance(file) || entry == nullptr || entry->is_of_this_start)
      comparison.is_accepted = false;
  }
  CompareExistence(record, context, comparison);
  return comparison;
}

InputFileMonitor::Comparison InputFileMonitor::AddRecord(LoggedObservation& record,
                                                         const BatchContext& context) {
  Comparison comparison = CompareRecord(record, context);
  if (!comparison.differences.empty()) return comparison;
  const auto staged_listing = std::ranges::find(record.files, kStagedListingPath, &ObservedFile::path);
  const Entry* staged_entry =
      staged_listing != record.files.end() ? FindEntry(sites_, record.site, *staged_listing) : nullptr;
  const bool has_other_staged_files =
      staged_entry != nullptr && staged_entry->digest != staged_listing->digest;
  const bool has_earlier_units = sites_.contains(record.site);
  Site& site = UpdateSite(record);
  site.working_directory = context.working_directory;
  // If the list of staged files has changed, those that no unit has read may be new.
  for (ObservedFile& file : record.files) {
    if (file.kind == Kind::kStaged && has_other_staged_files) file.change_time = site.start_time + 1ns;
  }
  std::optional<PathChange>& change = comparison.path_change;
  for (const ObservedFile& file : record.files) {
    if (file.kind != Kind::kCommonInputs) continue;
    auto stage_change = FindReplacement(site, record, file, context, has_other_staged_files);
    if (stage_change && (!change || !change->is_replacement)) change = std::move(stage_change);
  }
  if (!change && !context.can_repeat_unit && has_side_effects_) change = FindAddedInput(site, record);
  if (change && change->is_replacement && !context.can_repeat_unit)
    return {.differences = {change->description}, .is_accepted = change->is_acceptable};
  if (!change && has_earlier_units) change = FindChangedPath(site, record);
  if (change) RecordChange(site, record, *change);
  if (!change && context.can_repeat_unit) change = FindChangedListing(site, record);
  if (comparison.has_changed_listing)
    comparison.has_changed_listing = !std::exchange(site.has_changed_listing, true);
  if ((context.defers_changes && (change || comparison.has_changed_listing)) ||
      (context.precedes_check && HasNewFiles(site, record)))
    return comparison;
  comparison.is_applied = true;
  std::erase_if(record.files, [&](const ObservedFile& file) { return IsLogged(record, file); });
  ApplyRecord(record);
  return comparison;
}

std::string InputFileMonitor::GetUnrepeatableReason() const {
  return has_side_effects_ ? "units write files outside their private directories" : "";
}

bool InputFileMonitor::HaveDifferentFiles(const std::string& trusted_site, const std::string& site_name,
                                          bool shares_files) const {
  const auto trusted = sites_.find(trusted_site), site = sites_.find(site_name);
  return site != sites_.end() && std::ranges::any_of(site->second.entries, [&](const auto& entry) {
           const auto& [key, file] = entry;
           const bool is_common = trusted != sites_.end() && trusted->second.entries.contains(key);
           return file.is_input &&
                  (is_common ? trusted->second.entries.at(key).digest != file.digest : !shares_files);
         });
}

}  // namespace metacomm
