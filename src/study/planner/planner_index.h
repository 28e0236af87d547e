// A file beside a study's log, with what the planner needs of the log's records (docs/internals/planner.md).
// It only saves time: a part that is missing, damaged or of another log or study is read from the log.
#pragma once

#include "result_log/storage/log_directory.h"
#include "result_log/storage/record.h"
#include "study/folds/fold_plan.h"
#include "study/planner/result_facts.h"

namespace metacomm {

struct LoggedOutcome {
  // The unit of kUnreadResult was not open, so its result was not decoded.
  enum class Kind : uint8_t { kMemberResult, kFoldResult, kFailure, kUnreadResult };

  Kind kind = Kind::kUnreadResult;
  uint64_t unit_id = 0;
  // Of a result.
  uint64_t position = 0;
  std::vector<uint64_t> fragment_positions;
  Duration duration{};
  ResultFacts facts;  // The site is set for each result.
  FoldOutcome fold;
  std::string message;  // Of a failure.

  void Write(ByteWriter& writer) const;
  // Reuses the memory of the members. Those of other kinds keep their values.
  void ReadFrom(ByteReader& reader);
};

// The additions and outcomes of consecutive records.
struct PlannerIndexBlock {
  uint64_t key = 0;
  uint64_t last_record_position = 0, chained_hash = 0, end_position = 0;
  uint64_t scan_position = 0;  // That of the first fragment of an incomplete result, or end_position.
  uint64_t unit_count = 0;     // After the additions.
  std::vector<BlobLayout> layouts;
  std::map<uint64_t, SharedBytes> additions;  // The bodies of the records, by position.
  SharedBytes outcomes;                       // LoggedOutcomes, by ascending unit.
  METACOMM_FIELDS(key, last_record_position, chained_hash, end_position, scan_position, unit_count, layouts,
                  additions, outcomes)
};

class PlannerIndex {
 public:
  static constexpr size_t kDefaultBlockSize = size_t{2} << 20;

  // `state` is that of the log. With a `block_size` of 0, the file is only read.
  PlannerIndex(const LogDirectory& directory, const StudyDefinition& study, const LogState& state,
               size_t block_size);

  // Returns the next block, if it describes a part of the log before `end_position`.
  std::optional<PlannerIndexBlock> ReadBlock(uint64_t end_position);

  // For the records after the last block that was read.
  void AddAddition(const Record& record);
  void AddOutcome(const LoggedOutcome& outcome);
  bool IsBlockDue(uint64_t end_position) const;
  // Sets the block's key and contents, and appends it.
  void WriteBlock(PlannerIndexBlock block);

 private:
  struct OutcomeSpan {
    uint64_t unit_id = 0;
    size_t offset = 0, size = 0;
    auto operator<=>(const OutcomeSpan&) const = default;
  };

  const LogDirectory directory_;
  const uint64_t key_;
  size_t block_size_;
  uint64_t file_position_ = 0, file_hash_ = kAnyHash;  // After the latest block.
  uint64_t log_position_ = 0;                          // Likewise.
  // Of the next block.
  std::map<uint64_t, SharedBytes> additions_;
  size_t addition_size_ = 0;
  ByteWriter outcomes_;
  std::vector<OutcomeSpan> outcome_spans_;
};

}  // namespace metacomm
