#pragma once

#include "study/planner/member_tracker.h"

namespace metacomm {

// For each blob of a result: its BlobId::field_index, and the index of its field in StageDefinition::fields.
using BlobLayout = std::map<uint32_t, uint32_t>;

// Whether the planner needs more of a result of this stage than its existence.
bool NeedsResultBytes(const StudyGraph& graph, uint32_t stage_index);
// Without NeedsResultBytes, `packed` may be empty. It reads no blob, and leaves the site at 0.
ResultFacts ReadResultFacts(const StudyGraph& graph, MemberId member, const TypePtr& type, ByteView packed,
                            BlobLayout& layout);

}  // namespace metacomm
