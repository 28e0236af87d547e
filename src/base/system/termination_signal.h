#pragma once

#include <sys/signalfd.h>

#include <csignal>

#include "base/error.h"
#include "base/system/file_descriptor.h"

namespace metacomm {

// Blocks SIGTERM, SIGINT and SIGHUP, and returns a descriptor that becomes readable when one is pending.
inline FileDescriptor OpenTerminationSignal() {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int signal : {SIGTERM, SIGINT, SIGHUP}) sigaddset(&signals, signal);
  sigprocmask(SIG_BLOCK, &signals, nullptr);
  FileDescriptor descriptor(signalfd(-1, &signals, SFD_CLOEXEC));
  if (!descriptor) ThrowSystemError("signalfd");
  return descriptor;
}

}  // namespace metacomm
