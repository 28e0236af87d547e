// Fault-tolerant agreement among the ranks of one communicator, as a state machine without I/O.
//
// Each rank sends its contribution to the coordinator, which is the lowest rank that it does not know to be
// dead, and the coordinator answers with the decision. When the coordinator changes, each rank sends the new
// one its latest decision and its undecided contribution, so a decision that a survivor holds is never made
// again. This needs ordered, reliable messages, and that nothing arrives from a rank after its failure
// notice.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>

#include "base/serialization.h"

namespace metacomm::mpi {

struct AgreementMessage {
  uint64_t instance = 0;  // Counts the agreements of the communicator from 1.
  bool is_decision = false;
  uint32_t flag = 0;                 // In a decision: the bitwise AND of the contributions.
  std::set<int> failed_ranks;        // In a decision: the union, and the ranks that did not contribute.
  std::set<int> acknowledged_ranks;  // In a decision: the intersection.
  bool operator==(const AgreementMessage&) const = default;
  METACOMM_FIELDS(instance, is_decision, flag, failed_ranks, acknowledged_ranks)
};

class Agreement {
 public:
  using Sender = std::function<void(int destination, const AgreementMessage& message)>;

  // Must precede every other call except HandleMessage. `send` is never called for `rank` itself.
  void Open(int rank, int size, Sender send);

  // Starts the next agreement. The previous one must be decided.
  void Start(uint32_t flag, std::set<int> acknowledged_ranks);
  void HandleMessage(int source, const AgreementMessage& message);
  void HandleFailure(int rank);
  // Sends the latest decision to the next live rank, cyclically. If every rank does this before it exits, no
  // rank is left waiting for a coordinator that has exited.
  void ForwardDecision();

  bool is_used() const { return contribution_.instance > 0; }
  bool is_decided() const { return decision_.instance == contribution_.instance; }
  const AgreementMessage& decision() const { return decision_; }

 private:
  void Contribute();
  void DecideIfReady();
  void AdoptDecision(AgreementMessage decision);

  int rank_ = 0;
  int size_ = 0;
  Sender send_;
  int coordinator_ = 0;
  std::set<int> failed_ranks_;
  AgreementMessage contribution_;
  AgreementMessage decision_;
  // By instance and source.
  std::map<uint64_t, std::map<int, AgreementMessage>> contributions_;
};

}  // namespace metacomm::mpi
