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

// What a gateway must know about a batch without reading it.
struct BatchSummary {
  uint32_t size = 0;
  uint64_t type_id = 0, generation = 0;
  RangeSet units;  // As in ResultOutbox::Entry.
  SiteIndex site = 0;
  bool is_fragment = false;
  METACOMM_FIELDS(size, type_id, generation, units, site, is_fragment)

  // Throws kProtocol for a malformed batch.
  static BatchSummary Of(const SharedBytes& encoded) {
    const ResultBatch batch = ParseResultBatch(encoded);
    ResultOutbox::Entry entry = ResultOutbox::MakeEntry(encoded, batch);
    return {entry.size,       entry.type_id,
            entry.generation, std::move(entry.units),
            batch.site,       batch.fragment.has_value()};
  }
};

struct SpoolUsage {
  double compression_ratio = 1;         // Of its present or latest contents.
  uint64_t free_size = UINT64_MAX / 2;  // The further bytes of its disk that it may use.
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
  // Ends in ResultRelay::HandleSpoolSummaries.
  virtual void ReadSpoolSummaries(const RangeSet& /*batch_ids*/) {}
  // Ids that are not in the spool are ignored.
  virtual void ReleaseSpool(const RangeSet& batch_ids) = 0;
  // These units have a durable outcome.
  virtual void RemoveCheckpoints(const RangeSet& /*units*/) {}
};

}  // namespace metacomm
