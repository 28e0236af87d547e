// The connections between the agents of a job's holders. Each dials those with a higher index.
#pragma once

#include <list>

#include "launcher/takeover/leadership.h"
#include "transport/holder_dialer.h"
#include "transport/listener.h"
#include "transport/timer.h"

namespace metacomm {

// Whether the job's replicas have ports from a first_port, which leaves room for those of their agents.
bool HasTakeoverPorts(const JobDescription& job);

// Returns the context of a command that reaches only the agents of the origin's site.
ProcessContext LimitToOriginSite(ProcessContext context);

class HolderNetwork {
 public:
  struct Peer {
    HolderIndex index = 0;
    std::unique_ptr<Connection> connection;
    bool is_at_other_site = false;
    TimePoint next_status_time;                      // When the status files may cross the link again.
    std::optional<HolderReport> report;              // The latest one.
    std::map<std::string, uint64_t> sent_checksums;  // Of the mirrored files, by name.
    std::string partial_file;                        // The parts so far of the file that it is sending.
    uint64_t received_size = 0;
    uint32_t silent_count = 0;
    bool has_sent_report = false;  // It drops the files that precede this holder's first report.

    uint64_t GetStartTime() const { return report ? report->start_time : 0; }
  };
  struct Callbacks {
    std::function<void(Peer&, FrameType, const SharedBytes&)> on_frame;
    std::function<void(const Peer&)> on_traffic;
    std::function<void(const Peer&, const Error&)> on_closed;  // Also after a failed dial.
  };

  // `context` has the job, the secret, the site and the host.
  HolderNetwork(EventLoop& loop, const ProcessContext& context, HolderIndex index, Callbacks callbacks);

  // Dials, and closes silent connections. Call it every Leadership::kReportInterval.
  void HandleTimer();
  void CloseConnections() { peers_.clear(); }
  template <typename Function>
  void ForEachPeer(Function&& function) {
    for (Peer& peer : peers_) {
      if (peer.connection->IsOpen()) function(peer);
    }
  }
  // Why other holders cannot connect to this one, or an empty string.
  const std::string& listen_error() const { return listen_error_; }

 private:
  using Peers = std::list<Peer>;

  void Listen();
  Connection::Handlers MakeHandlers(Peers::iterator peer);
  void ClosePeer(Peers::iterator peer, const Error& error);

  EventLoop& loop_;
  const JobDescription job_;
  const HolderIndex index_;
  const Credentials credentials_;
  HolderDialer dialer_{loop_, job_, credentials_};
  Callbacks callbacks_;
  Peers peers_;
  std::optional<Listener> listener_;
  std::string listen_error_;
  uint64_t timer_count_ = 0;
};

}  // namespace metacomm
