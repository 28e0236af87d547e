// What the ensemble protocol of a gateway needs from its process, or from a simulator.
#pragma once

#include "ensemble/input/input_environment.h"
#include "ensemble/protocol/result_outbox.h"

namespace metacomm {

// Stored beside the spool.
struct PersistentGatewayState {
  std::optional<CommitPoint> commit_point;  // Of the latest acknowledgement.
  TypeRegistry types;
  bool has_run_before = false;  // The gateway's directory existed. This is not stored.
  METACOMM_FIELDS(commit_point, types)
};

class DispatcherEnvironment {
 public:
  virtual ~DispatcherEnvironment() = default;

  // Ordered per peer and traffic class. A connection has a single order.
  virtual void Send(const Peer& peer, TrafficClass traffic_class, const Message& message) = 0;
  virtual std::vector<LinkReport> GetLinkReports() = 0;
  // Returns the first of `units` whose inputs fit into one message: at least one, unless `units` is empty.
  virtual RangeSet LimitInputSize(RangeSet units) { return units; }
};

class GatewayEnvironment : public DispatcherEnvironment, public InputEnvironment {
 public:
  void Send(const Peer& peer, TrafficClass traffic_class, const Message& message) override = 0;
  // Whether the queue of bulk messages to `peer` is short.
  virtual bool CanSendBulk(const Peer& peer) = 0;
  virtual bool IsReachable(GatewayId gateway) = 0;

  // Storage operations run in the background, in the order of the calls.
  virtual void WriteState(const PersistentGatewayState& state) = 0;
  // Ends in ResultRelay::HandleSpoolWritten or HandleSpoolWriteFailed.
  virtual void WriteSpool(std::vector<std::pair<uint64_t, SharedBytes>> batches) = 0;
  // Ends in ResultRelay::HandleSpoolRead.
  virtual void ReadSpool(uint64_t batch_id) = 0;
  // Ids that are not in the spool are ignored.
  virtual void ReleaseSpool(const RangeSet& batch_ids) = 0;
  // These units have a durable outcome.
  virtual void RemoveCheckpoints(const RangeSet& /*units*/) {}
};

}  // namespace metacomm
