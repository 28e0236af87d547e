#include "bindings/python/call_files.h"

#include <filesystem>
#include <utility>

#include "base/files/process_lock.h"
#include "ensemble/observer/observer.h"
#include "upgrade/python_named_files.h"
#include "wire/directory_layout.h"

namespace metacomm::python {

CallFiles::CallFiles(const std::string& output_directory)
    : output_directory_(output_directory),
      inputs_(LogDirectory(GetPosixFileSystem(), output_directory + "/" + kResultLogDirectory),
              {GetHostName(), std::filesystem::current_path(),
               GetFileTableDirectory(output_directory + "/" + kResultLogDirectory, true)}) {}

std::set<std::string> CallFiles::ListChangedFiles(const LogState& state, const RangeSet& units) {
  inputs_.Refresh(state);
  std::set<std::string> changes;
  inputs_.ForEachRecord(
      [&](const LoggedObservation& record) {
        for (const ObservedFile& file : record.files) {
          if (changes.size() < kMaxListedDifferenceCount && inputs_.IsChanged(record, file))
            changes.insert("file " + file.path);
        }
      },
      [&](uint64_t first_unit) { return units.Contains(first_unit); });
  return changes;
}

void CallFiles::ReadNewRecords(const LogState& state) {
  inputs_.Refresh(state);
  if (std::exchange(revision_, state.generations.GetRevision()) != revision_) {
    record_count_ = 0;
    uncompared_records_.clear();
    version_units_.clear();
  }
  const size_t known_count = std::exchange(record_count_, 0);
  inputs_.ForEachRecord(
      [&](const LoggedObservation& record) {
        if (!record.is_origin_site) return;
        for (const ObservedFile& file : record.files) {
          if (file.is_input()) version_units_[file.path].insert(record.first_unit);
        }
        uncompared_records_.emplace(record.first_unit, record);
      },
      [&](uint64_t) { return record_count_++ >= known_count; });
}

std::set<std::string> CallFiles::ListChangedVersions(
    const LogState& state, const RangeSet& units, const std::function<bool(uint64_t)>& has_earlier_outcome) {
  ReadNewRecords(state);
  std::set<std::string> changes;
  for (auto entry = uncompared_records_.begin(); entry != uncompared_records_.end();) {
    LoggedObservation& record = entry->second;
    // Units end in any order, so the log may name a file for a later unit than the first that has read it.
    const bool is_of_later_unit = record.first_unit > units.back();
    if (is_of_later_unit && !has_earlier_outcome(record.first_unit)) break;
    std::erase_if(record.files, [&](const ObservedFile& file) {
      if (!file.is_input()) return true;
      const std::set<uint64_t>& first_units = version_units_.at(file.path);
      const auto next_unit = first_units.upper_bound(record.first_unit);
      const RangeSet readers(record.first_unit, next_unit == first_units.end() ? INT64_MAX : *next_unit);
      if (is_of_later_unit ? first_units.size() > 1 : units.Intersect(readers).empty()) return false;
      if (changes.size() < kMaxListedDifferenceCount && inputs_.IsChanged(record, file))
        changes.insert("file " + file.path);
      return true;
    });
    entry = record.files.empty() ? uncompared_records_.erase(entry) : std::next(entry);
  }
  return changes;
}

std::set<std::string> CallFiles::ListChangedNamedFiles(const LogState& state, const StoredCall& call) {
  inputs_.Refresh(state);
  if (inputs_.has_observed_result()) return {};
  return upgrade::ListChangedNamedFiles(output_directory_, call.file_digests);
}

}  // namespace metacomm::python
