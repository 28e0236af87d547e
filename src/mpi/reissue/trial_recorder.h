// Rank 0's part in a trial of `metacomm preflight`: it writes what the workers send and receive, and restarts
// one of them.
#pragma once

#include <fstream>

#include "mpi/reissue/event.h"

namespace metacomm::mpi {

// In rank 0's output directory. Each line is "RANK in|out PEER message|barrier|broadcast|collective TAG", or
// "survived" once the restarted worker has ended its replay.
constexpr const char* kTrialTraceFile = "mpi_trace";

class TrialRecorder {
 public:
  // The answers that precede the restart, and that a stateless worker's replay omits.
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

  void RecordSurvival() {
    if (!std::exchange(has_survived_, true)) file_ << "survived\n" << std::flush;
  }

 private:
  std::ofstream file_;
  bool has_restarted_ = false;
  bool has_survived_ = false;
};

}  // namespace metacomm::mpi
