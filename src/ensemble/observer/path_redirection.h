#pragma once

#include <sys/types.h>

#include <cstdint>
#include <map>
#include <string>

namespace metacomm {

// Makes one thread's system calls use other paths.
class PathRedirection {
 public:
  static bool IsSupported();
  // Before the kernel performs the call, once for each path to replace. Returns false if that is impossible.
  bool Begin(pid_t thread_id, size_t argument_index, const std::string& path);
  // At the exit of a system call. Callers rely on the kernel to keep their registers.
  void End(pid_t thread_id);
  bool is_active() const { return !original_arguments_.empty(); }

 private:
  std::map<size_t, uint64_t> original_arguments_;  // By index.
  uint64_t stack_size_ = 0;                        // Of the new paths.
};

}  // namespace metacomm
