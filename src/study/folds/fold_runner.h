// Runs a fold unit in a worker. Its result is a record with one of these: stored fields, which are the
// segments of a field partial or a group's maximum; a chunk of a field partial; or the reason why the members
// cannot be summarized.
#pragma once

#include "ensemble/ensemble.h"
#include "study/folds/fold_plan.h"
#include "summary/stored_fold.h"

namespace metacomm {

struct FoldInput {
  FoldPlan::Kind kind = FoldPlan::Kind::kStatistics;
  std::string summary_name;
  SummaryDefinition definition;
  std::vector<StoredMember> members;                 // kGroupMaximum has one.
  std::vector<std::vector<BlobReference>> partials;  // The segments of each.
  std::vector<BlobReference> floor;                  // Likewise, or none.
  uint64_t chunk_index = 0, chunk_count = 0;
  METACOMM_FIELDS(kind, summary_name, definition, members, partials, floor, chunk_index, chunk_count)
};

struct FoldStore {
  BlobReader& reader;
  BlobWriter write_blob;
  // A partial is stored in segments of this size while it is computed, so it is never in memory as a whole.
  size_t segment_size = 64 << 20;
};

constexpr std::string_view kFoldChunkField = "chunk", kFoldRefusalField = "refusal";

// Appends the result to `output`. Throws BlobUnavailable.
ExecutionOutcome RunFold(ByteView serialized_input, const FoldStore& store, Bytes& output);

}  // namespace metacomm
