// Stops that only some threads need, and that would slow the others down. The tracer makes such a thread
// install a further seccomp filter, which its descendants inherit. See CanAddFilters.
#pragma once

#include <set>

#include "ensemble/observer/registers.h"

namespace metacomm {

struct AddedFilter {
  enum class Kind : uint8_t {
    // ftruncate(2) can empty a shared file that was only opened for appending. A Fortran model calls it at
    // each rewind.
    kTruncation,
    // The other two replace the stops at every call.
    kWrites,            // The calls that need space for a descriptor's data.
    kSignalDescriptor,  // The calls that read or duplicate `descriptor`.
  };
  Kind kind = Kind::kTruncation;
  int descriptor = 0;

  friend auto operator<=>(const AddedFilter&, const AddedFilter&) = default;
};

// Of one thread.
class AddedFilters {
 public:
  // At the entry of a call, or at a stop of a filter: the thread installs `filter` instead of making its
  // call. With `covers_process`, its process's other threads get it too, so they must all be traced.
  void BeginInstallation(pid_t thread_id, AddedFilter filter, bool covers_process);
  // At the exit of that call. The thread then repeats its own call. Returns false if the kernel has refused
  // kTruncation, which is not optional. `main_thread` is null without `covers_process`.
  bool EndInstallation(AddedFilters* main_thread);
  // A program's own filter may forbid seccomp(2). This returns false if the thread may have one, or after a
  // failed installation. The thread must then go on stopping at every call.
  bool AcceptsOptionalFilter(pid_t thread_id);

  void InheritFrom(const AddedFilters& parent);
  // Call it at a stop before a call. The kernel limits a thread's filters, so each thread of a process must
  // not add its own.
  void InheritFromProcess(const AddedFilters& main_thread);

  bool Contains(AddedFilter filter) const { return filters_.contains(filter); }
  bool is_installing() const { return saved_registers_.has_value(); }
  bool refuses_optional_filters() const { return refuses_optional_filters_; }

 private:
  pid_t thread_id_ = 0;
  std::optional<Registers> saved_registers_;
  AddedFilter new_filter_;
  std::set<AddedFilter> filters_;
  std::set<AddedFilter> process_filters_;  // Of a main thread: those of all present and later threads.
  bool refuses_optional_filters_ = false;
};

}  // namespace metacomm
