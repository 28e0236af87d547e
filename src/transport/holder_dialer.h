#pragma once

#include "transport/connection.h"
#include "wire/holder_relay.h"

namespace metacomm {

// Connects one holder of the log to the others: directly inside its site, and otherwise through a gateway of
// each site. The listener sees no difference. It must outlive its connections.
class HolderDialer {
 public:
  // The dialing process is at credentials.identity.site.
  HolderDialer(EventLoop& loop, const JobDescription& job, Credentials credentials)
      : loop_(loop), job_(job), credentials_(std::move(credentials)) {}

  // As Dial. While a long frame crosses the link, the receiver gets kHeartbeat frames.
  std::unique_ptr<Connection> DialHolder(const HolderEndpoint& target, Connection::Handlers handlers);
  bool IsAtOtherSite(uint32_t holder_index) const {
    return job_.GetHolderSite(holder_index) != credentials_.identity.site;
  }

 private:
  class RelayedConnection;

  EventLoop& loop_;
  const JobDescription job_;
  const Credentials credentials_;
  size_t gateway_index_ = 0;  // Of the latest gateway that has opened a connection.
};

}  // namespace metacomm
