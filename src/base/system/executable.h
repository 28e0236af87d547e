// Finding an executable, and starting a process for it.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <functional>
#include <optional>
#include <string>
#include <vector>

namespace metacomm {

// Returns the file that execvp would execute in `working_directory`. The path is absolute if that is.
std::optional<std::string> FindExecutable(const std::string& name,
                                          const std::filesystem::path& working_directory = {});

// Returns an array for exec, which ends with a null pointer and points into `strings`.
std::vector<char*> ListStringPointers(const std::vector<std::string>& strings);

// As fork, but the child has all signals blocked.
pid_t ForkWithBlockedSignals();

struct StartedChild {
  pid_t pid = -1;        // Negative if no process could be created. Otherwise the caller must wait for it.
  int error_number = 0;  // Of the creation, or of `execute`.
};
// Calls `execute` in a child that shares this process's memory, so it may make only system calls. It returns
// only if exec fails. Unlike posix_spawn, it can set a parent-death signal; unlike fork, it copies no page
// tables.
StartedChild StartChild(const std::function<void()>& execute);

}  // namespace metacomm
