// Where a run keeps its own records on a file system that its units write (docs/internals/fences.md).
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace metacomm {

// The name of a fence directory is this and the run's id.
constexpr std::string_view kFenceDirectoryPrefix = ".metacomm-run-";

// Returns the fence directory for `resolved_path`, which is absolute and has no links. Neither needs to
// exist. It lies in the topmost ancestor on the same file system that this user may write, so every site that
// mounts the file system finds the same one, and no unit can remove its parent. "/" is the last choice.
// Returns an empty string if there is no such ancestor. It takes two system calls per ancestor.
std::string FindFenceDirectory(const std::string& resolved_path, uint64_t run_id);

}  // namespace metacomm
