#pragma once

#include <cstdint>

namespace metacomm {

// The types of records, which are also the tags of the snapshot's sections (docs/internals/log-format.md). A
// number is never used again, and is at most 255.
enum class RecordType : uint32_t {
  kEpoch = 1,
  kJob = 2,
  kType = 3,
  kBatch = 4,
  kAttempts = 5,
  kFailure = 6,
  kRetry = 7,  // Written only by version 1.
  kGap = 8,
  kIndexBlock = 9,
  kSpoolHeader = 10,
  kSpoolEntry = 11,
  kHolderSet = 12,
  kGeneration = 13,
  kFingerprint = 14,
  kInputs = 15,
  kRound = 16,  // Written only by version 2.
  kSteering = 17,
  kHeartbeat = 18,
  kObservation = 21,
  kContext = 23,
  kAddition = 26,
  kWithdrawal = 27,

  // 28 and 29: the ownership of members' files.
  kFenceEpoch = 28,

  // 30 to 32: contexts and their data files.

  kEnvironment = 33,

  // 34: the observer.

  // 35 and 36: replication.

  // 37: Python calls.

  // 38: the upgrade of an earlier release's run.

  kCompressedBatch = 50,
  kUnauditedUnits = 52,
  kStores = 53,

  kFinality = 58,

  // Reserved. ApplyRecord refuses a type for which it has no case.
  kFieldReferences = 39,
  kFieldRelease = 40,
  kPartialSummary = 41,
  kPartialSummaryDiscard = 42,
  kStages = 43,
  kProvisionalResults = 44,
  kLearnedMemory = 45,
  kPriorities = 46,
  kVoterSites = 47,
  kLineage = 48,
  kDrainedSites = 49,
};

}  // namespace metacomm
