#pragma once

#include "bindings/python/call_files.h"
#include "bindings/python/python_api.h"
#include "result_log/reader/result_reader.h"

namespace metacomm::python {

// Stores the first call of a Python program, and follows the progress of metacomm.map.
class CallClient {
 public:
  explicit CallClient(std::string output_directory) : output_directory_(std::move(output_directory)) {}

  // Removes the first call unless the log has its job, so that the program may replace it. No job may be
  // running.
  void DiscardUnstartedCall();
  // Stores the call, or compares it with the stored one, and returns whether it has replaced that. Throws
  // kInvalidArgument, listing the differences, if it has other inputs or, unless `accepts_changes`, other
  // code or shared inputs. Unless `is_sequential`, any call may come first, so only the shared inputs are
  // compared. Only `recomputes` accepts other units or another precision for the results of a table.
  bool StoreFirstCall(StoredCall call, bool is_sequential, bool accepts_changes, bool recomputes);
  // Throws like that if another process has stored a call that is not `call`, with any further rows.
  void CheckFirstCall(const StoredCall& call) const;
  // `has_ended` is whether each unit has its final outcome.
  Json GetProgress(uint64_t row_count, bool tolerates_damage);
  // Returns those of `unit_ids` that have results.
  std::vector<uint64_t> SelectSavedUnits(std::vector<uint64_t> unit_ids);
  // Whether a master may still discard or refuse saved outcomes: those of `metacomm retry`, or of a context
  // that has failed its check or awaits it. It may also have to run a saved unit again for its files.
  bool HasProvisionalOutcomes();
  // Returns the hashes of the arguments in the log's kCommandLineAttribute values, by those of the functions.
  Json ListParsedArguments();
  // Returns whether the log has a job, after reading its new records.
  bool RefreshLog(bool tolerates_damage = false);

 private:
  std::string output_directory_;
  CallFiles files_{output_directory_};
  std::optional<ResultReader> reader_;
  std::set<uint64_t> visited_type_ids_;
  std::map<std::string, std::set<std::string>> parsed_arguments_;
};

}  // namespace metacomm::python
