#include "testbed/emulator.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/epoll.h>
#include <sys/un.h>

#include <fstream>
#include <list>
#include <nlohmann/json.hpp>
#include <set>

#include "base/system/termination_signal.h"
#include "testbed/link_proxy.h"

namespace metacomm {
namespace {

constexpr uint8_t kControlVersion = 1;
constexpr size_t kMaximumDatagramSize = 128 << 10;

struct ControlRequest {
  uint8_t version = kControlVersion;
  LinkCommand command;
  METACOMM_FIELDS(version, command)
};

struct ControlReply {
  std::string error;
  std::string status;
  METACOMM_FIELDS(error, status)
};

// It exists while a direction of the link is cut.
std::string GetCutPath(const std::string& output_directory, const std::string& first_site,
                       const std::string& second_site) {
  return fmt::format("{}/testbed/cut+{}+{}", output_directory, std::min(first_site, second_site),
                     std::max(first_site, second_site));
}

// Names the control socket through a directory descriptor, because sun_path holds only 108 bytes.
class ControlAddress {
 public:
  explicit ControlAddress(const std::string& output_directory)
      : directory_(open((output_directory + "/testbed").c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC)) {
    fmt::format_to(address_.sun_path, "/proc/self/fd/{}/control.sock", directory_.get());
  }
  const sockaddr* get() const { return reinterpret_cast<const sockaddr*>(&address_); }
  const char* path() const { return address_.sun_path; }

 private:
  FileDescriptor directory_;
  sockaddr_un address_{.sun_family = AF_UNIX};
};

class Emulator {
 public:
  Emulator(EventLoop& loop, const std::string& output_directory) : output_directory_(output_directory) {
    for (const EmulatedLink& link : ReadEmulatorConfiguration(output_directory))
      PublishCut(links_.emplace_back(loop, link));
  }
  ~Emulator() {
    for (Link& link : links_) {
      link.cutting_sites = {};
      PublishCut(link);
    }
  }

  void ApplyCommand(const LinkCommand& command) {
    if (command.action == LinkCommand::Action::kStatus) return;
    bool has_match = false;
    for (Link& link : links_) {
      for (size_t side = 0; side < 2; ++side) {
        if (link.sites[side] != command.site) continue;
        if (!command.peer.empty() && link.sites[1 - side] != command.peer) continue;
        has_match = true;
        if (command.direction != LinkCommand::Direction::kInbound) ApplyToDirection(command, link, side);
        if (command.direction != LinkCommand::Direction::kOutbound) ApplyToDirection(command, link, 1 - side);
        PublishCut(link);
      }
    }
    if (!has_match) {
      throw Error(ErrorCode::kInvalidArgument,
                  fmt::format("site \"{}\" has no emulated link{}", command.site,
                              command.peer.empty() ? "" : " to \"" + command.peer + "\""));
    }
  }

  std::string FormatStatus() const {
    nlohmann::ordered_json directions = nlohmann::ordered_json::array();
    for (const Link& link : links_) {
      for (size_t side = 0; side < 2; ++side) {
        const LinkQueue& queue = link.proxy.GetQueue(side);
        directions.push_back({{"source", link.sites[side]},
                              {"destination", link.sites[1 - side]},
                              {"is_cut", queue.is_cut()},
                              {"bits_per_second", queue.shape().bits_per_second},
                              {"delay_seconds", ToSeconds(queue.shape().delay)},
                              {"connection_count", link.proxy.GetConnectionCount()},
                              {"payload_bytes", queue.delivered_payload_size()},
                              {"wire_bytes", queue.delivered_wire_size()}});
      }
    }
    return nlohmann::ordered_json{{"version", 1}, {"links", directions}}.dump(2);
  }

 private:
  struct Link {
    Link(EventLoop& loop, const EmulatedLink& link)
        : sites{link.dialing_site, link.listening_site}, configured_shape(link.shape), proxy(loop, link) {}
    std::array<std::string, 2> sites;
    LinkShape configured_shape;
    LinkProxy proxy;
    std::array<std::set<std::string>, 2> cutting_sites;  // By direction.
  };

  static void ApplyToDirection(const LinkCommand& command, Link& link, size_t direction) {
    std::set<std::string>& cutting_sites = link.cutting_sites[direction];
    if (command.action == LinkCommand::Action::kCut) {
      cutting_sites.insert(command.site);
    } else if (command.action == LinkCommand::Action::kHeal) {
      cutting_sites.erase(command.site);
      cutting_sites.erase(command.peer);
    } else if (command.action == LinkCommand::Action::kShape) {
      const LinkShape& configured = link.configured_shape;
      link.proxy.SetShape(direction, {command.bits_per_second.value_or(configured.bits_per_second),
                                      command.delay.value_or(configured.delay), configured.queue});
    } else if (command.action == LinkCommand::Action::kReset) {
      link.proxy.ResetConnections();
    }
    link.proxy.SetCut(direction, !cutting_sites.empty());
  }

  void PublishCut(const Link& link) const {
    const std::string path = GetCutPath(output_directory_, link.sites[0], link.sites[1]);
    if (link.cutting_sites[0].empty() && link.cutting_sites[1].empty()) {
      unlink(path.c_str());
    } else {
      std::ofstream(path).close();
    }
  }

  const std::string output_directory_;
  std::list<Link> links_;
};

void AnswerRequest(const FileDescriptor& control, Emulator& emulator) {
  Bytes datagram(kMaximumDatagramSize);
  sockaddr_un client{};
  socklen_t client_size = sizeof client;
  const ssize_t size = recvfrom(control.get(), datagram.data(), datagram.size(), MSG_DONTWAIT,
                                reinterpret_cast<sockaddr*>(&client), &client_size);
  if (size < 0) return;
  datagram.resize(size);
  ControlReply reply;
  try {
    const auto request = Deserialize<ControlRequest>(std::move(datagram));
    if (request.version != kControlVersion) {
      throw Error(ErrorCode::kProtocol, fmt::format("control version {} is not supported; expected {}",
                                                    request.version, kControlVersion));
    }
    emulator.ApplyCommand(request.command);
    reply.status = emulator.FormatStatus();
  } catch (const Error& error) {
    reply.error = error.what();
  }
  const Bytes encoded = Serialize(reply);
  sendto(control.get(), encoded.data(), encoded.size(), MSG_DONTWAIT, reinterpret_cast<sockaddr*>(&client),
         client_size);
}

}  // namespace

LinkCommand::Direction ParseLinkDirection(std::string_view text) {
  if (text == "both") return LinkCommand::Direction::kBoth;
  if (text == "outbound") return LinkCommand::Direction::kOutbound;
  if (text == "inbound") return LinkCommand::Direction::kInbound;
  throw Error(ErrorCode::kInvalidArgument,
              fmt::format("invalid direction \"{}\": expected both, outbound or inbound", text));
}

void RunEmulator(const std::string& output_directory) {
  const FileDescriptor termination = OpenTerminationSignal();
  EventLoop loop;
  // Listening comes first: a second emulator fails here, before it can replace the control socket.
  Emulator emulator(loop, output_directory);

  const ControlAddress address(output_directory);
  const FileDescriptor control(socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  unlink(address.path());
  if (bind(control.get(), address.get(), sizeof(sockaddr_un)) != 0) {
    ThrowSystemError("cannot create " + output_directory + "/testbed/control.sock");
  }
  loop.Watch(control.get(), EPOLLIN, [&](uint32_t) { AnswerRequest(control, emulator); });
  loop.Watch(termination.get(), EPOLLIN, [&](uint32_t) { loop.Stop(); });
  loop.Run();
  unlink(address.path());
  std::ofstream(output_directory + "/testbed/status.json") << emulator.FormatStatus() << '\n';
}

bool IsLinkCut(const std::string& output_directory, const std::string& first_site,
               const std::string& second_site) {
  return access(GetCutPath(output_directory, first_site, second_site).c_str(), F_OK) == 0;
}

std::string SendLinkCommand(const std::string& output_directory, const LinkCommand& command) {
  ReadEmulatorConfiguration(output_directory);  // Explains a run without emulated links.
  const ControlAddress address(output_directory);
  const FileDescriptor control(socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  const timeval timeout{.tv_sec = 10};
  setsockopt(control.get(), SOL_SOCKET, SO_RCVTIMEO, &timeout, sizeof timeout);
  setsockopt(control.get(), SOL_SOCKET, SO_SNDTIMEO, &timeout, sizeof timeout);
  // Binding only the family assigns an abstract address, to which the emulator replies.
  const sockaddr_un unnamed{.sun_family = AF_UNIX};
  const Bytes request = Serialize(ControlRequest{.command = command});
  Bytes datagram(kMaximumDatagramSize);
  ssize_t size = -1;
  if (bind(control.get(), reinterpret_cast<const sockaddr*>(&unnamed), sizeof(sa_family_t)) == 0 &&
      connect(control.get(), address.get(), sizeof(sockaddr_un)) == 0 &&
      send(control.get(), request.data(), request.size(), 0) >= 0) {
    size = recv(control.get(), datagram.data(), datagram.size(), 0);
  }
  if (size < 0) ThrowSystemError("the link emulator of " + output_directory + " is not running");
  datagram.resize(size);
  const auto reply = Deserialize<ControlReply>(std::move(datagram));
  if (!reply.error.empty()) throw Error(ErrorCode::kInvalidArgument, reply.error);
  return reply.status;
}

}  // namespace metacomm
