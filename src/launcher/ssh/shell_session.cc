#include "launcher/ssh/shell_session.h"

#include <fmt/format.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <array>
#include <csignal>

namespace metacomm {
namespace {

constexpr std::string_view kEndMarker = "metacomm-end-of-script";

// For `printf %b`.
std::string EscapeLineFeeds(std::string_view script) {
  std::string line;
  for (const char byte : script)
    line += byte == '\n' ? R"(\n)" : byte == '\\' ? R"(\\)" : std::string(1, byte);
  return line;
}

}  // namespace

ShellSession::ShellSession(const SiteConfig& site, const std::string& host) {
  SocketPair sockets;
  socket_ = std::move(sockets.parent_end);
  // The loop ends at a failure, so that unread input is never taken for a script.
  const std::string loop = fmt::format(
      R"sh(while read -r script && sh -c "$(printf %b "$script")"; do echo {}; done)sh", kEndMarker);
  pid_ = SpawnProcess({.command = wrapper_.WrapCommand(MakeSshCommand(site, host, {"sh", "-c", loop})),
                       .input = sockets.child_end.get(),
                       .output = sockets.child_end.get(),
                       .error = errors_.get()});
}

ShellSession::~ShellSession() { StopSsh(); }

void ShellSession::StopSsh() {
  socket_ = {};
  if (pid_ == 0) return;
  kill(-pid_, SIGKILL);
  waitpid(std::exchange(pid_, 0), nullptr, 0);
}

// After an error, the output says why.
void ShellSession::SendText(std::string_view text) const {
  while (!text.empty()) {
    const ssize_t size = send(socket_.get(), text.data(), text.size(), MSG_NOSIGNAL);
    if (size < 0 && errno != EINTR) return;
    text.remove_prefix(std::max<ssize_t>(size, 0));
  }
}

CommandResult ShellSession::RunScript(const std::string& script, std::string_view input, Duration timeout) {
  const timeval limit{.tv_sec = static_cast<time_t>(timeout / 1s)};
  for (const int option : {SO_SNDTIMEO, SO_RCVTIMEO})
    setsockopt(socket_.get(), SOL_SOCKET, option, &limit, sizeof limit);
  SendText(EscapeLineFeeds(script) + "\n");
  SendText(input);
  std::string output;
  std::array<char, 4096> buffer{};
  while (output.find(kEndMarker) == std::string::npos) {
    const ssize_t size = recv(socket_.get(), buffer.data(), buffer.size(), 0);
    if (size < 0 && errno == EINTR) continue;
    if (size <= 0) {
      StopSsh();
      return {{.status = 1}, output + ReadMemoryFile(errors_)};
    }
    output.append(buffer.data(), size);
  }
  return {{}, output.substr(0, output.find(kEndMarker))};
}

}  // namespace metacomm
