#pragma once

#include "launcher/process/child_process.h"
#include "launcher/ssh/ssh_wrapper.h"

namespace metacomm {

// Runs one script after another on a host, through one ssh connection. The login shell need not be sh.
class ShellSession {
 public:
  // Starts ssh, which ends with the calling thread at the latest.
  ShellSession(const SiteConfig& site, const std::string& host);
  ~ShellSession();

  // `script` is for sh. It must read all of `input` and no more, or fail.
  // A failure, or `timeout` without progress, ends the session, and later scripts fail.
  CommandResult RunScript(const std::string& script, std::string_view input, Duration timeout);

 private:
  void SendText(std::string_view text) const;
  void StopSsh();

  SshWrapper wrapper_;
  FileDescriptor socket_;  // The standard input and output of ssh.
  const FileDescriptor errors_ = CreateMemoryFile("");
  pid_t pid_ = 0;
};

}  // namespace metacomm
