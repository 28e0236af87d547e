// The tagged sections at the end of a snapshot (docs/internals/log-format.md). A `State` lists them with
// `static void VisitSections(auto& state, const auto& visit)`, which calls `visit(tag, field)` for each.
#pragma once

#include "base/error.h"
#include "base/serialization.h"
#include "result_log/state/record_type.h"

namespace metacomm {

using SnapshotSections = std::map<RecordType, SharedBytes>;

// Omits each section that has its default value.
template <typename State>
SnapshotSections EncodeSections(const State& state) {
  SnapshotSections sections;
  State::VisitSections(state, [&]<typename Field>(RecordType tag, const Field& field) {
    METACOMM_CHECK(!sections.contains(tag));
    if (Bytes bytes = Serialize(field); bytes != Serialize(Field{})) sections.emplace(tag, std::move(bytes));
  });
  return sections;
}

// Throws kInvalidArgument for an unknown tag or unknown trailing fields, and kProtocol for a malformed
// section.
template <typename State>
void DecodeSections(SnapshotSections sections, State& state) {
  State::VisitSections(state, [&](RecordType tag, auto& field) {
    const auto section = sections.find(tag);
    if (section == sections.end()) return;
    ByteReader reader(section->second);
    field = {};
    ReadValue(reader, section->second, field);
    if (reader.remaining().empty()) sections.erase(section);
  });
  if (sections.empty()) return;
  throw Error(ErrorCode::kInvalidArgument,
              "the snapshot of the result log has a section with tag " +
                  std::to_string(static_cast<uint32_t>(sections.begin()->first)) +
                  " that this release of metacomm cannot read; use the release that wrote it");
}

}  // namespace metacomm
