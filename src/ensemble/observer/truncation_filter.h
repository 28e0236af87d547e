// ftruncate(2) can empty a shared file that was only opened for appending, but a stop at each call slows a
// Fortran model down at each rewind. So a thread gets that stop when it first opens such a file. Its
// descendants inherit the stop with the descriptor.
#pragma once

#include "ensemble/observer/registers.h"

namespace metacomm {

// Of one thread. It is needed only if HasSeparateTruncationFilter.
class TruncationFilter {
 public:
  // At a stop of the filter: the thread installs this filter instead of making its call. With
  // `covers_process`, its process's other threads get it too, so they must all be traced.
  void BeginInstallation(pid_t thread_id, bool covers_process);
  // At the exit of that call. The thread then repeats its own call. Returns false if the kernel has refused.
  bool EndInstallation();
  void InheritFrom(const TruncationFilter& parent) { is_installed_ |= parent.is_installed_; }
  // Of a main thread: its process's present and later threads all have the filter. The kernel limits the
  // filters of a thread, so they must not each add one.
  void RecordProcessCoverage() { covers_process_ = true; }

  bool covers_process() const { return covers_process_; }
  bool is_installing() const { return saved_registers_.has_value(); }
  bool is_installed() const { return is_installed_; }

 private:
  pid_t thread_id_ = 0;
  std::optional<Registers> saved_registers_;
  bool is_installed_ = false;
  bool covers_process_ = false;
};

}  // namespace metacomm
