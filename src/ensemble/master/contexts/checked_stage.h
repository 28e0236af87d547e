#pragma once

#include <map>
#include <string>

#include "result_log/replication/result_log.h"

namespace metacomm {

// A stage of a study. Each has its own program, so a context reproduces one result of each stage that its
// site runs.
struct CheckedStage {
  std::string name;
  std::map<SiteIndex, uint64_t> latest_units;  // Of the sites that have saved a result of it.
  // The rows of some saved units whose inputs exist, by unit id.
  std::map<uint64_t, uint64_t> repeatable_rows;
  bool uses_temporary_data = false;  // So its other rows cannot be compared.
  bool has_large_inputs = false;     // They are temporary, and too large to keep.
};

// The state of the checks that a new master needs has a FingerprintRecord for each of these names.
constexpr const char* kPinnedRowsRecordName = "/references";
// The repeatable rows that should give way to later ones, because they are dry or have failed.
constexpr const char* kReplaceableRowsRecordName = "/replaceable";

template <typename Value>
Value ReadCheckRecord(const LogState& state, const std::string& name) {
  const auto record = state.fingerprints.find(name);
  if (record == state.fingerprints.end()) return {};
  return Deserialize<Value>(SharedBytes::Copy(AsBytes(record->second.components.at(""))));
}

// Appends nothing if the log has that value.
template <typename Value>
void AppendCheckRecord(ResultLog& log, const std::string& name, const Value& value) {
  if (ReadCheckRecord<Value>(log.state(), name) != value)
    log.AppendFingerprint({.site = name, .components = {{"", std::string(AsText(Serialize(value)))}}});
}

}  // namespace metacomm
