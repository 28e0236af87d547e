// Finds the run of a lost output directory on replicas that are started manually, before or after the master
// (docs/internals/ownership.md).
#pragma once

#include <atomic>
#include <thread>

#include "launcher/config/host.h"
#include "launcher/ownership/service_probe.h"

namespace metacomm {

bool HasManualReplicas(const Path& output_directory);

// Returns the latest run with the path `output_directory`, if it may have results that the directory has
// never had, and is no other experiment than `master_command`.
std::optional<RunIdentity> FindAwaitingRun(const std::vector<ServiceAnswer>& answers,
                                           const Path& output_directory, const CommandLine& master_command);

// Whether the replicas of the directory's job are started manually, and have yet to confirm that its run is
// new.
bool IsRunProvisional(const Path& output_directory);

// A replica that has the logs of other runs takes a further one only from this object, which runs beside the
// first master. It offers a provisional run only once the voters have answered, and none has a run to
// restore.
class RunOffer {
 public:
  enum class State : uint8_t {
    kOffered,   // Or not yet decided.
    kReplaced,  // The launch must stop, and SelectRun will restore another run.
    kBlocked,   // Likewise, but some services have taken the provisional run, and must be restarted first.
  };

  // Has no effect unless the replicas of the directory's job are started manually.
  RunOffer(const Path& output_directory, const CommandLine& master_command);
  ~RunOffer();

  State state() const { return state_; }
  // The message for a launch that cannot begin again by itself.
  std::string DescribeRefusal() const;

 private:
  void OfferRun(const ProcessContext& context, const CommandLine& master_command, bool is_provisional);

  const Path output_directory_;
  std::atomic<State> state_ = State::kOffered;
  std::atomic<bool> is_stopped_ = false;
  std::thread thread_;
};

}  // namespace metacomm
