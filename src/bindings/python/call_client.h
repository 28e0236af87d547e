#pragma once

#include "bindings/python/call_files.h"
#include "bindings/python/stored_call.h"
#include "ensemble/master/generations/retry_request.h"
#include "result_log/reader/result_reader.h"

namespace metacomm::python {

// The side of a Python program that makes calls: it stores their inputs and reads their outcomes.
class CallClient {
 public:
  struct Progress {
    uint64_t saved_count = 0, failed_count = 0;
    bool has_ended = false;  // Each unit has its final outcome.
  };
  struct Outcomes {
    TypePtr type;  // Native; null if no unit is saved.
    Bytes values;  // Of the saved units, in order.
    std::map<uint64_t, std::string> failures;
  };

  explicit CallClient(std::string output_directory) : output_directory_(std::move(output_directory)) {}

  // Removes the calls that the log has no round for, so that the program may replace them. No job may be
  // running.
  void DiscardUnstartedCalls();
  // Stores a new call, or compares a repeated one with the stored one. Throws kInvalidArgument, listing the
  // differences, if it has other inputs or, unless `accepts_changes`, other code or shared inputs. A file
  // that only one of them has is not compared.
  void StoreCall(uint64_t first_unit_id, const StoredCall& call, bool accepts_changes);
  // Tells the master whether to wait for further calls.
  void SetClosed(bool is_closed);

  // Throws kInvalidArgument if the log has a round with other inputs than the latest call, which was new.
  Progress GetProgress(const RangeSet& units);
  // Uses the snapshot of the latest GetProgress, which must have reported the end.
  Outcomes ReadOutcomes(const RangeSet& units, bool reads_values);

 private:
  // A later call without a stored file. A lost or restored disk may lack the file of a round that the log
  // has.
  struct NewCall {
    uint64_t first_unit_id = 0;
    CallRows rows;
    SharedBytes changed_definition;
    bool accepts_changes = false;
    RangeSet verified_units;
  };

  // Compares new_call_ with the log's input hashes. Returns false until the master has accepted a change.
  bool VerifyNewCall(const RangeSet& units);
  // Returns the number of units in the log's rounds, after extending the snapshot.
  uint64_t RefreshLog();
  // The requests of `metacomm retry` that only a running master can apply.
  std::vector<RetryRequest> ListPendingRetries() const;
  bool HaveOneResultType(const RangeSet& units);

  std::string output_directory_;
  CallFiles files_{output_directory_};
  std::optional<ResultReader> reader_;
  StoredCall first_call_;  // Only its digests and options.
  std::optional<NewCall> new_call_;
};

}  // namespace metacomm::python
