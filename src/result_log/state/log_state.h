// The contents of the result log's records, and the state that replaying them gives.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "result_log/state/context_history.h"
#include "result_log/state/environment_record.h"
#include "result_log/state/final_results.h"
#include "result_log/state/generation_history.h"
#include "result_log/state/holder_set.h"
#include "result_log/state/input_ledger.h"
#include "result_log/state/record_type.h"
#include "result_log/state/steering.h"
#include "result_log/state/store_record.h"
#include "wire/result_batch.h"

namespace metacomm {

struct JobRecord {
  uint64_t unit_count = 0;
  std::string attributes;
  SharedBytes input_type, result_type;  // Serialized types.
  std::vector<uint64_t> round_ends;     // The first is the unit count with which the job began.
  METACOMM_FIELDS(unit_count, attributes, input_type, result_type, round_ends)

  uint64_t CountRoundsBelow(uint64_t unit_id) const;
};

enum class AdditionKind : uint8_t {
  kIndependent,  // The units depend on no outcome.
  kRound,        // They depend on the outcomes of all earlier units.
  kResponse,     // They depend on the outcomes that precede the record.
};

// Adds the units [first_unit, end_unit) to the job.
struct AdditionRecord {
  AdditionKind kind = AdditionKind::kIndependent;
  uint64_t first_unit = 0, end_unit = 0;
  SharedBytes inputs;  // Empty if the program makes them. Only their source reads them.
  METACOMM_FIELDS(kind, first_unit, end_unit, inputs)
};

// The job no longer needs these units, or needs them again. They keep their outcomes.
struct WithdrawalRecord {
  RangeSet units;
  bool is_restored = false;
  METACOMM_FIELDS(units, is_restored)
};

// What the master, or the workers of one site, compute with in one revision.
struct FingerprintRecord {
  std::string site;  // The site's name, or empty for the master.
  uint32_t revision = 0;
  uint64_t acceptance_id = 0;  // Of the latest `--accept-changes` start in which it was in use.
  std::map<std::string, std::string> components;
  bool operator==(const FingerprintRecord&) const = default;
  METACOMM_FIELDS(site, revision, acceptance_id, components)
};

// Files that units have used. These records form a linked list, so that the state need not hold them.
struct ObservationRecord {
  uint64_t previous_position = 0;  // 0 in the first.
  SharedBytes contents;            // A serialized LoggedObservation (ensemble/observer/observed_files.h).
  METACOMM_FIELDS(previous_position, contents)
};

struct AttemptCounts {
  uint32_t failure_count = 0;
  uint32_t loss_count = 0;
  bool operator==(const AttemptCounts&) const = default;
  METACOMM_FIELDS(failure_count, loss_count)
};

// An execution may overwrite the unit's files. No result with side effects and a lower epoch is saved.
struct FenceEpochRecord {
  uint64_t unit_id = 0;
  uint32_t epoch = 0;
  METACOMM_FIELDS(unit_id, epoch)
};

struct UnitFailure {
  uint64_t unit_id = 0;
  std::string message;
  std::string site;  // The site's name.
  std::string host;
  uint32_t attempt_count = 0;
  METACOMM_FIELDS(unit_id, message, site, host, attempt_count)
};

// One master's tenure. It ends where the next one begins.
struct EpochStart {
  uint64_t epoch = 0;
  uint64_t position = 0;      // Of its epoch record.
  uint64_t chained_hash = 0;  // After its epoch record.
  bool operator==(const EpochStart&) const = default;
  METACOMM_FIELDS(epoch, position, chained_hash)
};

// The fragments so far of one execution's large result.
struct PartialResult {
  Rank rank = 0;
  Incarnation incarnation = 0;
  uint64_t execution_id = 0;
  uint64_t result_size = 0;
  uint64_t type_id = 0;
  std::map<uint64_t, uint64_t> positions;  // From offset in the result to position in the log.
  METACOMM_FIELDS(rank, incarnation, execution_id, result_size, type_id, positions)
};

struct LogState {
  uint64_t run_id = 0;
  uint64_t end_position = 0;  // The size of the log in bytes.
  uint64_t chained_hash = 0;
  std::vector<EpochStart> epochs;
  std::optional<JobRecord> job;
  std::map<uint64_t, SharedBytes> types;  // Serialized types by id.
  RangeSet saved_units;
  RangeSet failed_units;    // Disjoint from saved_units.
  uint64_t saved_size = 0;  // Of the saved results in bytes. Discarded ones are deducted at the mean size.
  // By unit id, for units without an outcome.
  std::map<uint64_t, AttemptCounts> attempts;
  std::map<uint64_t, std::vector<PartialResult>> partial_results;
  // The fields below are not in a snapshot of version 1, where they read as zero or empty.
  GenerationHistory generations;
  HolderSet holder_set;
  uint64_t gap_count = 0;
  std::map<std::string, FingerprintRecord> fingerprints;  // The latest, by FingerprintRecord::site.
  InputLedger inputs;
  // Saved results by the site that computed them. Without GenerationRecord::site_counts, discarded ones are
  // deducted from all sites in proportion.
  std::map<SiteIndex, uint64_t> site_saved_counts;
  // The fields below are not in a snapshot of version 2.
  uint64_t observation_position = 0;  // Of the latest ObservationRecord, or 0.
  // Each of these units, and every later one, may depend on the outcomes of the units before it.
  RangeSet dependent_units;
  RangeSet withdrawn_units;  // Those of a limit end at INT64_MAX.
  ContextHistory contexts;
  SteeringState steering;
  uint64_t addition_position = 0;  // Of the latest AdditionRecord, or 0.
  // The durations of the saved results. Discarded ones are deducted at their site's mean.
  std::map<SiteIndex, uint64_t> site_saved_microseconds;
  uint64_t launch_epoch = 0;                   // In which the latest launch began.
  bool did_previous_launch_recompute = false;  // Not stored in a snapshot.

  // The fields above, and their types, are stored by position and must not change. Each field below is a
  // tagged section of the snapshot. Only records of version 4 may change one, since an earlier snapshot lacks
  // it.
  std::map<std::string, EnvironmentRecord> environments;  // The latest, by site.

  // The latest FenceEpochRecord of each unit that has had no outcome, discard or new revision since.
  std::map<uint64_t, uint32_t> fence_epochs;

  // Of the latest generation that has removed an outcome, or 0, also if that precedes a snapshot of
  // version 3.
  uint64_t discard_position = 0;

  uint64_t takeover_count = 0;  // Of the kLineage records: those of `metacomm takeover`.

  FinalResults final_results;  // Of a study.

  // Units whose inputs were leased before the audit of earlier inputs had ended.
  RangeSet unaudited_units;

  StoreRecord stores;  // The latest.

  // Calls `visit(tag, state.field)` for each of those fields.
  static void VisitSections(auto& state, const auto& visit) {
    visit(RecordType::kGeneration, state.discard_position);
    visit(RecordType::kUnauditedUnits, state.unaudited_units);
    visit(RecordType::kStores, state.stores);
    visit(RecordType::kDrainedSites, state.steering.drained_sites);
    visit(RecordType::kPriorities, state.steering.priorities);
    visit(RecordType::kEnvironment, state.environments);
    visit(RecordType::kFenceEpoch, state.fence_epochs);
    visit(RecordType::kFinality, state.final_results);
    visit(RecordType::kLineage, state.takeover_count);
  }

  void Write(ByteWriter& writer) const;
  // `reader` reads from `source`. Throws as DecodeSections does.
  static LogState Decode(ByteReader& reader, const SharedBytes& source);

  bool HasOutcome(uint64_t unit_id) const {
    return saved_units.Contains(unit_id) || failed_units.Contains(unit_id);
  }
  // Returns those of the batch's units that accept no result of its generation or its context.
  RangeSet SelectStaleUnits(const ResultBatch& batch) const;
  // Returns those that are not stale, and have no outcome.
  RangeSet SelectAcceptedUnits(const ResultBatch& batch) const;
  // Returns the first generation of the latest launch that is no retry, or null if there is none.
  const Generation* FindLaunchGeneration() const;
  // These need a job. Returns dependent_units, with the rounds that format version 2 has stored.
  RangeSet ListDependentUnits() const;
  // Returns the first unit that may depend on the outcome of `unit_id`, or the unit count.
  uint64_t FindDependentUnit(uint64_t unit_id) const;
  // Returns the saved units whose files a second execution may have left incomplete. Format version 3 has
  // stored that as a loss after the unit's result.
  RangeSet ListPendingRewrites() const;
  CommandStamp GetCommandStamp() const;
  // Returns INT64_MAX if the master has applied no limit.
  uint64_t GetUnitLimit() const;
  // Returns the number of units that are not withdrawn.
  uint64_t CountNeededUnits() const;
  // Gives the state that readers show under a limit. No record may be applied to it.
  void HideUnitsFrom(uint64_t limit);
};

}  // namespace metacomm
