#pragma once

#include <deque>
#include <set>

#include "bindings/python/call_files.h"
#include "bindings/python/pool_protocol.h"
#include "bindings/python/remote_file_watch.h"
#include "bindings/python/stored_call.h"
#include "result_log/reader/outcome_scanner.h"

namespace metacomm::python {

// Follows the log for the script of a Pool. A call gets the units of the earliest logged call that has the
// same definition and rows, and that the script has not claimed yet. Other calls become new units.
class CallMatcher {
 public:
  // The outcome of one row of a call. The views are valid during the visit.
  struct Outcome {
    uint64_t call_id = 0, row_index = 0, unit_id = 0;
    uint64_t position = 0;  // In the log.
    uint64_t type_id = 0;   // 0 for a failure.
    ByteView value;         // The packed result, or the message of the failure.
  };
  enum class CallKind : uint8_t {
    kSubmitted,  // Each row is a call, with the next id.
    kMap,
    kSequentialMap,  // It is refused if it differs from the call that the log has in its turn.
  };
  struct Options {
    bool accepts_changes = false;
    bool recomputes = false;  // No result of a changed file is accepted.
  };
  struct Visitor {
    std::function<void(const Outcome& outcome)> handle_outcome;
    std::function<void(uint64_t call_id, const std::string& message)> handle_refusal;
  };

  CallMatcher(std::string output_directory, StoredCall first_call, Options options, Visitor visitor);

  // Ids ascend. `call` owns its data. `thread_key` is as in CallRecord.
  void AddCall(uint64_t call_id, StoredCall call, CallKind kind, const UnitClass& unit_class,
               uint64_t thread_key);
  // The calls with lower ids may run.
  void ReleaseCalls(uint64_t end_call_id);
  // The call must not have been released.
  void CancelCall(uint64_t call_id);
  // Forgets the unfinished calls. Their units can be claimed again.
  void AbandonCalls();

  // Reads the committed records, and visits the outcomes of claimed units. Damage throws kCorruption.
  void ReadLog();
  // Claims logged calls for the added ones, and visits their outcomes.
  void MatchCalls();
  // Returns what a master needs to know that has `unit_count` units, all of which have been read or sent, and
  // adds the new ones to `unit_count`. Those are the next calls that MatchCalls has left.
  PoolRequest MakeRequest(uint64_t& unit_count);
  // Whatever was sent and is not in the log may be lost.
  void HandleDisconnection();
  // Returns the units without an outcome that only an earlier script has asked for.
  RangeSet ListUnclaimedUnits() const;

  bool HasUnclaimedCalls() const { return !unclaimed_calls_.empty(); }
  const LogState& state() const { return scanner_.state(); }
  const std::optional<PoolEndpoint>& endpoint() const { return endpoint_; }

 private:
  using CallKey = std::pair<uint64_t, uint64_t>;
  struct UnitRange {
    uint64_t begin = 0, end = 0;
  };
  struct Definition {
    uint64_t key = 0;
    // The digests of the first call have two keys: for its stored function, and for any other pickle.
    uint64_t alternative_key = 0;
    uint64_t checksum = 0;  // Of `contents.changed_definition`.
    bool has_variable_values = false;
    LoggedDefinition contents;
    UnitClass unit_class;  // It is no part of the keys.
    uint64_t thread_key = 0;
  };
  struct AddedCall {
    uint64_t call_id = 0;
    StoredCall call;
    CallKind kind = CallKind::kMap;
    bool uses_first_function = false;
    UnitClass unit_class;
    uint64_t thread_key = 0;
  };
  struct SequentialCall {
    uint64_t first_unit = 0, position = 0, thread_key = 0;
  };
  // What the log stores as one call.
  struct Part {
    uint64_t call_id = 0, sequence_number = 0;
    std::shared_ptr<const Definition> definition;
    InputBlock rows;  // It has no payload once the log has it.
    CallKey key, alternative_key;
    uint64_t clearing_id = 0;
    std::optional<uint64_t> first_unit;  // Set once it has been claimed or sent.
    uint64_t remaining_count = 0;        // Of rows without an outcome.
  };
  using PartId = std::pair<uint64_t, uint64_t>;  // The call id and the first row.

  static CallKey ComputeKey(uint64_t definition_key, uint64_t thread_key, const InputBlock& rows);
  void ReadAddition(const Record& record);
  void ReadGeneration();
  void VisitOutcomes(const LogEntry& entry, const RangeSet& units);
  void VisitLoggedOutcomes(const RangeSet& units);
  void VisitOutcome(uint64_t unit_id, uint64_t type_id, ByteView value);
  bool MatchCallFile(const AddedCall& added);
  Definition MakeDefinition(const AddedCall& added) const;
  void SplitCall(const AddedCall& added);
  void AddPart(Part part);
  void AssignUnits(Part& part, uint64_t first_unit);
  // Returns false if the log has no such call.
  bool ClaimUnits(Part& part, const CallKey& key, RangeSet& claimed_units);
  void AddUnclaimedCall(const CallKey& key, UnitRange units);
  void CompareFiles(const RangeSet& claimed_units);
  void RestrictLogAccess() const;
  std::string DescribeDifference(const Part& part) const;
  void RemoveCall(uint64_t call_id);

  const std::string output_directory_;
  const LogDirectory directory_;
  const StoredCall first_call_;
  const bool accepts_changes_, recomputes_;
  const Visitor visitor_;

  // ---- What the log has. ----
  OutcomeScanner scanner_;
  CallFiles files_{output_directory_};
  RemoteFileWatch remote_files_;
  // The log names a file only for the first unit that reads it, so a change refuses all later claims.
  std::set<std::string> changed_files_;
  std::optional<PoolEndpoint> endpoint_;
  std::multimap<CallKey, UnitRange> unclaimed_calls_;
  RangeSet unclaimed_units_;                      // Those of unclaimed_calls_.
  std::vector<SequentialCall> sequential_calls_;  // By sequence number.
  std::deque<uint64_t> outcome_positions_;        // By unit.
  std::map<uint64_t, std::vector<uint64_t>> fragment_positions_;

  // ---- What the script has asked for. ----
  std::deque<AddedCall> added_calls_;
  std::map<PartId, Part> parts_;  // The unfinished ones.
  std::set<PartId> unsent_parts_;
  std::map<uint64_t, Part*> assigned_parts_;  // By end unit.
  RangeSet awaited_units_, cancelled_units_, unsent_cancelled_units_, restored_units_;
  // Withdrawn until the script claims them, so that they do not occupy the workers before its own calls.
  RangeSet deferred_units_;
  UnitClasses claimed_classes_;                  // Of the claims that no request has had.
  std::map<uint64_t, uint64_t> sent_checksums_;  // Of the latest definition with each key.
  // Of the script's first pickle with the digests of the first call. The stored one stands for it.
  std::optional<uint64_t> first_function_checksum_;
  uint64_t sequence_number_ = 0, released_call_id_ = 0, open_unit_count_ = 0;
  uint64_t next_file_unit_ = 0;  // Version 0.2.0 stored calls in files, which are matched in their order.
  bool is_sequential_ = true;
};

}  // namespace metacomm::python
