#include "ensemble/observer/input_file_monitor.h"

#include <algorithm>
#include <utility>

#include "base/checksum.h"

namespace metacomm {
namespace {

using Kind = ObservedFile::Kind;

// Each costs an execution, and another program may create the units' own files while the job runs.
constexpr uint32_t kMaxPathChangeCount = 3;

uint64_t ComputeKey(const ObservedFile& file) { return ComputeChecksum(AsBytes(file.path)); }

}  // namespace

void InputFileMonitor::SetRevision(uint32_t revision) {
  if (std::exchange(revision_, revision) == revision) return;
  previous_sites_ = std::exchange(sites_, {});
  baselines_.clear();
  entry_count_ = 0;
  has_side_effects_ = false;
  unobserved_sites_.clear();
}

void InputFileMonitor::ApplyRecord(const LoggedObservation& record) {
  SetRevision(record.revision);
  UpdateBaseline(record);
  Entries& entries = sites_[record.site];
  if (record.forgets_site) entry_count_ -= std::exchange(entries, {}).size();
  for (const ObservedFile& file : record.files) {
    if (file.kind == Kind::kSideEffect) {
      has_side_effects_ = true;
    } else if (file.kind == Kind::kUnobserved) {
      unobserved_sites_[record.site] = file.path;
    } else if (file.kind == Kind::kOutput) {
      if (output_keys_.size() < kMaxComparedPathCount) output_keys_.insert(ComputeKey(file));
    } else if (entry_count_ < kMaxComparedPathCount || entries.contains(ComputeKey(file))) {
      // Files that many units share come first. Those beyond the limit are compared only by a resume.
      const Entry entry{file.digest, record.unit_count, file.is_input(),
                        record.acceptance_id == options_.acceptance_id};
      entry_count_ += entries.insert_or_assign(ComputeKey(file), entry).second ? 1 : 0;
    }
  }
}

const InputFileMonitor::Entry* InputFileMonitor::FindEntry(const Sites& sites, const std::string& site,
                                                           const ObservedFile& file) {
  const auto entries = sites.find(site);
  if (entries == sites.end()) return nullptr;
  const auto entry = entries->second.find(ComputeKey(file));
  return entry != entries->second.end() ? &entry->second : nullptr;
}

bool InputFileMonitor::MayChange(const ObservedFile& file) const {
  return options_.allows_changes_between_rounds && (file.kind == Kind::kData || file.kind == Kind::kProgram);
}

bool InputFileMonitor::IsLogged(const LoggedObservation& record, const ObservedFile& file) const {
  if (file.kind == Kind::kSideEffect) return has_side_effects_;
  if (file.kind == Kind::kUnobserved) return unobserved_sites_.contains(record.site);
  if (output_keys_.contains(ComputeKey(file))) return true;
  const Entry* entry = file.kind != Kind::kOutput ? FindEntry(sites_, record.site, file) : nullptr;
  return entry != nullptr && entry->digest == file.digest &&
         (entry->is_of_this_start || options_.acceptance_id == 0) &&
         !(MayChange(file) && record.first_unit >= entry->unit_count);
}

void InputFileMonitor::UpdateBaseline(const LoggedObservation& record) {
  Baseline& baseline =
      baselines_.try_emplace(record.site, Baseline{std::min(record.time, options_.start_time)}).first->second;
  if (options_.allows_changes_between_rounds && record.first_unit >= baseline.unit_count)
    baseline = {record.time, record.unit_count, baseline.change_count};
}

// A search with stat(2) is not observed, so the file's age tells whether it may have replaced another one.
std::optional<ObservedFile> InputFileMonitor::FindChangedPath(const LoggedObservation& record) {
  if (!baselines_.contains(record.site)) return std::nullopt;
  UpdateBaseline(record);
  Baseline& baseline = baselines_.at(record.site);
  if (baseline.change_count == kMaxPathChangeCount) return std::nullopt;
  Entries& entries = sites_.at(record.site);
  for (const ObservedFile& file : record.files) {
    const auto entry = entries.find(ComputeKey(file));
    // Modules are reported without a time. Python lists the directories of its own.
    const bool is_library = file.kind == Kind::kModule && !file.path.ends_with(".py");
    const bool is_changed =
        entry == entries.end()
            ? file.is_input() && (is_library ? options_.start_time : file.change_time) > baseline.time
            : file.kind == Kind::kRemoved && !options_.allows_changes_between_rounds &&
                  !std::exchange(entry->second.is_removed, true);
    if (!is_changed) continue;
    baseline.time = record.time;
    ++baseline.change_count;
    return file;
  }
  return std::nullopt;
}

InputFileMonitor::Comparison InputFileMonitor::AddRecord(LoggedObservation& record) {
  SetRevision(record.revision);
  std::map<uint64_t, uint64_t> digests;  // One batch may have two versions.
  std::set<uint64_t> new_output_keys;
  for (const ObservedFile& file : record.files) {
    if (file.kind == Kind::kOutput) new_output_keys.insert(ComputeKey(file));
  }
  Comparison comparison;
  for (const ObservedFile& file : record.files) {
    const uint64_t key = ComputeKey(file);
    const Entry* entry = FindEntry(sites_, record.site, file);
    if (file.kind == Kind::kListing && entry != nullptr && entry->digest != file.digest)
      changed_listing_sites_.insert(record.site);
    if (!file.is_input() || output_keys_.contains(key) || new_output_keys.contains(key)) continue;
    // A revision that another change has begun accepts no edit after the command either.
    if (entry == nullptr && options_.acceptance_id != 0 && !IsBeforeAcceptance(file))
      entry = FindEntry(previous_sites_, record.site, file);
    if (entry != nullptr && (!entry->is_input || (MayChange(file) && record.first_unit >= entry->unit_count)))
      entry = nullptr;
    const uint64_t expected_digest =
        entry != nullptr ? entry->digest : digests.emplace(key, file.digest).first->second;
    if (file.digest == expected_digest) continue;
    comparison.differences.push_back(DescribeChangedFile(file, file.digest, expected_digest));
    if (!IsBeforeAcceptance(file) || entry == nullptr || entry->is_of_this_start)
      comparison.is_accepted = false;
  }
  if (!comparison.differences.empty()) return comparison;
  std::erase_if(record.files, [&](const ObservedFile& file) { return IsLogged(record, file); });
  comparison.changed_path = FindChangedPath(record);
  std::erase_if(record.files, [](const ObservedFile& file) { return file.kind == Kind::kRemoved; });
  ApplyRecord(record);
  return comparison;
}

bool InputFileMonitor::HaveDifferentFiles(const std::string& trusted_site, const std::string& site,
                                          bool shares_files) const {
  const auto trusted = sites_.find(trusted_site), entries = sites_.find(site);
  return entries != sites_.end() && std::ranges::any_of(entries->second, [&](const auto& entry) {
           const auto& [key, file] = entry;
           const bool is_common = trusted != sites_.end() && trusted->second.contains(key);
           return file.is_input &&
                  (is_common ? trusted->second.at(key).digest != file.digest : !shares_files);
         });
}

}  // namespace metacomm
