// Which stored fields exist, where, and who still needs them.
#pragma once

#include <map>
#include <set>

#include "study/planner/member_tracker.h"

namespace metacomm {

class StoredDataTracker {
 public:
  struct Blob {
    enum class State : uint8_t { kNone, kPresent, kReleased, kLost };

    uint64_t size : 45 = 0;
    SiteIndex site : 16 = 0;
    State state : 2 = State::kNone;
    bool is_unavailable : 1 = false;  // It is present, but its store does not deliver it.
    uint32_t holder_count = 0;        // Rows and summaries.
    uint32_t demand_count = 0;        // Of those, the ones with kDemand.
  };
  enum class Hold : uint8_t {
    kNone,
    kKeep,    // For a retry. If the data is lost, it is not computed again.
    kDemand,  // The holder is going to read it.
  };
  struct Release {
    MemberId member;
    uint32_t field_index = 0;
  };

  // At the start, each row demands the fields that it references. `graph` must outlive this object.
  explicit StoredDataTracker(const StudyGraph& graph);

  void AddResult(MemberId member, const ResultFacts& facts);
  void RemoveResult(MemberId member);
  // `state` is kReleased or kLost. It has no effect unless the blob is present.
  void RemoveBlob(MemberId member, uint32_t field_index, Blob::State state);
  void MarkUnavailable(MemberId member, uint32_t field_index) {
    stages_[member.stage_index].blobs[field_index][member.index].is_unavailable = true;
  }
  // Readers try the member's blobs again.
  void MarkAvailable(MemberId member);
  void SetRowHold(StageRowId row, Hold hold);
  // For a summary of a stored field. It holds nothing at the start.
  void SetSummaryHold(size_t summary_index, uint32_t member_index, Hold hold);
  // The member's result gives way to another, because its data was needed again. The second time, its fields
  // are held until UnpinMembers, since members whose results vary could otherwise replace each other for
  // ever.
  void RecordReplacement(MemberId member);
  // With `lacks_space`, a member that was replaced kMaxReplacementCount times stays pinned. The study then
  // ends, or stops for lack of space, instead of releasing and replacing the same members for ever.
  void UnpinMembers(bool lacks_space);
  // Returns the temporary fields that nobody holds, and marks them as released.
  std::vector<Release> TakeReleases();

  const Blob& GetBlob(MemberId member, uint32_t field_index) const {
    return stages_[member.stage_index].blobs[field_index][member.index];
  }
  uint64_t GetUsedSize(SiteIndex site) const { return site < used_sizes_.size() ? used_sizes_[site] : 0; }
  uint64_t GetFieldSize(FieldId field) const {
    return stages_[field.stage_index].field_sizes[field.field_index];
  }
  // The mean size of a member's stored fields, or that of the latest few if it is larger. It is unknown until
  // the first result of a stage that has some.
  std::optional<uint64_t> EstimateResultSize(uint32_t stage_index) const;

 private:
  struct Stage {
    std::vector<std::vector<Blob>> blobs;  // By field, then by member. A field at the master has none.
    std::vector<uint64_t> field_sizes;     // Of the present blobs.
    std::vector<Hold> row_holds;
    uint64_t result_count = 0, total_result_size = 0, recent_size = 0;
  };

  void ChangeHold(MemberId member, uint32_t field_index, Hold previous_hold, Hold hold);
  void CheckRelease(MemberId member, uint32_t field_index);

  const StudyGraph& graph_;
  std::vector<Stage> stages_;
  std::vector<std::vector<Hold>> summary_holds_;
  std::vector<uint64_t> used_sizes_;  // By site.
  std::vector<Release> release_candidates_;
  std::map<MemberId, uint32_t> replacement_counts_;
  std::set<MemberId> pinned_members_;
};

}  // namespace metacomm
