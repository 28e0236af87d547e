// Rank 0's part in a trial of `metacomm preflight`: it writes what the workers send and receive, and restarts
// one of them to compare an answer of a used process with that of a fresh one.
#pragma once

#include <fstream>

#include "mpi/reissue/step.h"

namespace metacomm::mpi {

// In rank 0's output directory. Each line is "RANK in|out PEER message|barrier|broadcast|collective TAG", or
// "same" or "different".
constexpr const char* kTrialTraceFile = "mpi_trace";

class TrialRecorder {
 public:
  // The answers of the used process that precede the compared one.
  static constexpr uint64_t kUsedTaskCount = 2;

  explicit TrialRecorder(const std::string& directory) : file_(directory + "/" + kTrialTraceFile) {}

  void RecordMessage(Rank worker, bool is_input, const Envelope& envelope) {
    const char* kind = GetLane(envelope.address) == Lane::kPointToPoint       ? "message"
                       : envelope.HasCollectiveTag(CollectiveTag::kBarrier)   ? "barrier"
                       : envelope.HasCollectiveTag(CollectiveTag::kBroadcast) ? "broadcast"
                                                                              : "collective";
    file_ << worker << (is_input ? " in " : " out ") << envelope.peer << ' ' << kind << ' ' << envelope.tag
          << '\n'
          << std::flush;
  }

  // True once, for the first worker that has given enough answers.
  bool ShouldRestart(uint64_t answer_count) {
    return answer_count > kUsedTaskCount && !std::exchange(has_restarted_, true);
  }

  void RecordVerdict(bool is_same) {
    if (!std::exchange(has_verdict_, true)) file_ << (is_same ? "same\n" : "different\n") << std::flush;
  }

 private:
  std::ofstream file_;
  bool has_restarted_ = false;
  bool has_verdict_ = false;
};

}  // namespace metacomm::mpi
