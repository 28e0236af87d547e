#pragma once

namespace metacomm::mpi {

// Tells the tracer of a restarted worker (wire/rank_tracing.h) that the replay has ended, and moves this
// process's descriptors from the private copies to their originals. Throws a fatal MpiError.
void EndFileRedirection(bool has_moved);

// Lets the tracer stop the calling thread and its future descendants only at their file operations.
// Otherwise, as before Linux 4.17 or under an emulator, it stops them at every system call.
void InstallFileCallFilter(bool has_replay);

}  // namespace metacomm::mpi
