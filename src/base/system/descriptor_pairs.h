// Pipes and socket pairs. Their descriptors are closed on exec, and the constructors throw kSystem.
#pragma once

#include <fcntl.h>
#include <sys/socket.h>

#include "base/error.h"
#include "base/system/file_descriptor.h"

namespace metacomm {

struct Pipe {
  Pipe() {
    int ends[2];
    if (pipe2(ends, O_CLOEXEC) != 0) ThrowSystemError("cannot create a pipe");
    read_end = FileDescriptor(ends[0]);
    write_end = FileDescriptor(ends[1]);
  }
  FileDescriptor read_end, write_end;
};

// Connected Unix stream sockets.
struct SocketPair {
  SocketPair() {
    int ends[2];
    if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends) != 0)
      ThrowSystemError("cannot create a socket pair");
    parent_end = FileDescriptor(ends[0]);
    child_end = FileDescriptor(ends[1]);
  }
  FileDescriptor parent_end, child_end;
};

}  // namespace metacomm
