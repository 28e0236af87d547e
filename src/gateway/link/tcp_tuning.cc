#include "gateway/link/tcp_tuning.h"

#include <linux/sockios.h>
#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <array>
#include <cstdlib>
#include <string_view>

#include "base/system/file_descriptor.h"

namespace metacomm {
namespace {

bool SelectCongestionControl(int socket, std::string_view name) {
  return setsockopt(socket, IPPROTO_TCP, TCP_CONGESTION, name.data(), name.size()) == 0;
}

bool IsUsingBbr(int socket) {
  std::array<char, 17> name{};
  socklen_t size = name.size() - 1;
  return getsockopt(socket, IPPROTO_TCP, TCP_CONGESTION, name.data(), &size) == 0 &&
         std::string_view(name.data()) == "bbr";
}

void SetOption(int socket, int level, int option, int value) {
  setsockopt(socket, level, option, &value, sizeof value);
}

// Fields that an emulator or an old kernel does not return stay 0.
tcp_info GetTcpInformation(int socket) {
  tcp_info information{};
  socklen_t size = sizeof information;
  getsockopt(socket, IPPROTO_TCP, TCP_INFO, &information, &size);
  return information;
}

}  // namespace

bool IsBbrAllowed() {
  const char* setting = std::getenv("METACOMM_BBR");
  if (setting != nullptr && std::string_view(setting) == "0") return false;
  const FileDescriptor test_socket(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  return SelectCongestionControl(test_socket.get(), "bbr");
}

void SelectBbr(int socket) { SelectCongestionControl(socket, "bbr"); }

bool ConfigureLinkSocket(int socket) {
  // Reno is always allowed, unless the route has `congctl lock`.
  const bool is_selectable =
      SelectCongestionControl(socket, "cubic") || SelectCongestionControl(socket, "reno");
  // With many sites, the probes of an idle session are too rare to keep it in the tables of a NAT.
  SetOption(socket, SOL_SOCKET, SO_KEEPALIVE, 1);
  SetOption(socket, IPPROTO_TCP, TCP_KEEPIDLE, 25);
  SetOption(socket, IPPROTO_TCP, TCP_KEEPINTVL, 2);
  SetOption(socket, IPPROTO_TCP, TCP_USER_TIMEOUT, 20'000);
  return is_selectable || IsUsingBbr(socket);
}

uint32_t GetRetransmissionCount(int socket) { return GetTcpInformation(socket).tcpi_total_retrans; }

size_t GetSocketUnsentSize(int socket) {
  int size = 0;  // tcp_info has this only from Linux 4.6.
  ioctl(socket, SIOCOUTQNSD, &size);
  return size;
}

bool IsCongestionWindowOpen(int socket) {
  const tcp_info information = GetTcpInformation(socket);
  if (information.tcpi_snd_cwnd == 0) return true;
  return GetSocketUnsentSize(socket) == 0 &&
         information.tcpi_unacked < information.tcpi_snd_cwnd + information.tcpi_sacked;
}

}  // namespace metacomm
