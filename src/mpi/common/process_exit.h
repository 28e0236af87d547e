#pragma once

#include <unistd.h>

#include <cstdio>

namespace metacomm::mpi {

// Exits without running exit handlers, which could call MPI or wait for other threads.
[[noreturn]] inline void ExitProcess(int exit_status) {
  std::fflush(stdout);
  _exit(exit_status);
}

}  // namespace metacomm::mpi
