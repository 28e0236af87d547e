#include "bindings/python/call_files.h"

#include <filesystem>

#include "base/files/process_lock.h"
#include "bindings/python/legacy_call_files.h"
#include "ensemble/observer/observer.h"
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

std::set<std::string> CallFiles::ListChangedNamedFiles(const LogState& state, const StoredCall& call) {
  inputs_.Refresh(state);
  if (inputs_.has_observed_result()) return {};
  return ListChangedLegacyFiles(output_directory_, call);
}

}  // namespace metacomm::python
