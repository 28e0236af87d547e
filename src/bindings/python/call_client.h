#pragma once

#include "bindings/python/call_files.h"
#include "bindings/python/stored_call.h"
#include "ensemble/master/generations/retry_request.h"
#include "metacomm.h"
#include "result_log/reader/result_reader.h"

namespace metacomm::python {

// Stores the first call of a Python program, and follows the progress of metacomm.map.
class CallClient {
 public:
  struct Progress {
    uint64_t saved_count = 0, failed_count = 0;
    bool has_ended = false;  // Each unit has its final outcome.
  };

  explicit CallClient(std::string output_directory) : output_directory_(std::move(output_directory)) {}

  // Removes the first call unless the log has its job, so that the program may replace it. No job may be
  // running.
  void DiscardUnstartedCall();
  // Stores the call, or compares it with the stored one, and returns whether it has replaced that. Throws
  // kInvalidArgument, listing the differences, if it has other inputs or, unless `accepts_changes`, other
  // code or shared inputs. Unless `is_sequential`, any call may come first, so only the shared inputs are
  // compared.
  bool StoreFirstCall(StoredCall call, bool is_sequential, bool accepts_changes);
  // Throws like that if another process has stored a call that is not `call`, with any further rows.
  void CheckFirstCall(const StoredCall& call) const;
  Progress GetProgress(uint64_t row_count);
  bool HasPendingRetries();

 private:
  // Returns whether the log has a job, after extending the snapshot.
  bool RefreshLog();
  // The requests of `metacomm retry` that only a running master can apply.
  std::vector<RetryRequest> ListPendingRetries() const;
  bool HaveOneResultType(const RangeSet& units);

  std::string output_directory_;
  CallFiles files_{output_directory_};
  std::optional<ResultReader> reader_;
};

// `parts` has the function, the shared inputs, and then each column. The call refers to their memory.
StoredCall ParseCall(const char* header, std::span<const mc_array> parts);

}  // namespace metacomm::python
