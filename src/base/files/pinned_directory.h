// Directories that a process holds by descriptor. After a user has removed or renamed one, and another job
// has taken its path, the process still reaches only the directory that it pinned. Thread-safe.
#pragma once

#include <string>

namespace metacomm {

// Pins the directory at the absolute `path` for the life of the process. A second call with the same path has
// no effect. Throws kSystem if the directory cannot be opened.
void PinDirectory(const std::string& path);
// Lets `path` name whatever is there now, as for a directory that this process is about to create again.
void UnpinDirectory(const std::string& path);

// Returns the path to pass to a system call: one through the descriptor of the innermost pinned directory
// that contains `path`, or `path` itself. It is valid only in this process. GetPosixFileSystem() applies it.
std::string ResolvePinnedPath(const std::string& path);

// Whether `path` no longer names the directory that was pinned there.
bool HasPinnedDirectoryMoved(const std::string& path);

}  // namespace metacomm
