#pragma once

#include "store/server/chunk_router.h"
#include "store/server/write_acceptor.h"

namespace metacomm {

// The store's protocol at one gateway, without I/O. It reports the store's files to the master, and deletes
// those that the master names. Call Tick about every 100 ms.
class StoreServer {
 public:
  StoreServer(const ProcessContext& context, const std::string& path, StoreEnvironment& environment);

  // Throws kProtocol for a message that `peer` must not send.
  void HandleMessage(const StorePeer& peer, const StoreMessage& message);
  void HandleMasterConnected(uint64_t connection) { master_connections_.insert(connection); }
  // `peer` has disconnected or restarted.
  void HandlePeerReset(const StorePeer& peer);
  void HandleReachabilityChange(GatewayId gateway) { store_.AnnounceToSibling(gateway); }
  void Tick();

 private:
  void SendReport();
  void HandleDirective(const StoreDirective& directive);

  const ProcessContext& context_;
  const GatewayId id_;
  StoreEnvironment& environment_;
  LocalStore store_;
  ChunkRouter chunks_;
  WriteAcceptor writes_;
  std::set<uint64_t> master_connections_;  // A master that was replaced may still have one.
  uint64_t session_ = 0, sequence_ = 0;
  std::optional<StoreReport> report_;  // Until its directive arrives.
  bool is_deleting_ = false;
  TimePoint report_time_;
  Duration resend_delay_{};
  size_t ingress_index_ = 0;  // Of the gateway at the master's site that gets the reports.
};

}  // namespace metacomm
