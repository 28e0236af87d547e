// Small files, and the properties of this host. Paths may be below a pinned directory. Failures throw kSystem
// with the path.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <functional>
#include <nlohmann/json.hpp>
#include <optional>
#include <string>

#include "base/clock.h"
#include "base/files/file_system.h"
#include "base/files/pinned_directory.h"
#include "base/files/process_lock.h"
#include "base/system/file_descriptor.h"

namespace metacomm {

using Path = std::filesystem::path;
using Json = nlohmann::json;

FileDescriptor OpenFile(const Path& path, int flags, mode_t mode = 0666);
// Returns an empty object if the file is missing, cannot be read or is not a JSON object.
Json ReadJsonFile(const Path& path);
// Returns false on an error, with errno set.
bool WriteAll(int descriptor, std::string_view data);

// Replaces invalid UTF-8, which the error output of a program may contain.
std::string FormatJson(const Json& document, int indentation = -1);
// Calls StoreStatusFile, without a sync.
void WriteStatusFile(const Path& path, const Json& document);
// Creates the directory, with mode 0700, and its parents.
void CreatePrivateDirectory(const Path& path);

// A new private directory, by default below $TMPDIR or /tmp, which is removed with its contents on
// destruction.
class TemporaryDirectory {
 public:
  explicit TemporaryDirectory(const Path& parent = std::filesystem::temp_directory_path());
  TemporaryDirectory(const TemporaryDirectory&) = delete;
  TemporaryDirectory& operator=(const TemporaryDirectory&) = delete;
  ~TemporaryDirectory();
  const Path& path() const { return path_; }

 private:
  Path path_;
};

// The path of the running metacomm executable.
std::string GetExecutablePath();
Path GetInstallationPrefix();
uint64_t GetUnixMicroseconds();
// From the system's cryptographic generator.
uint64_t GenerateRandomNumber();
// Raises the soft limit to the hard limit, for this process and its children.
void RaiseDescriptorLimit();

// Returns the canonical form of `path`, or of its nearest ancestor that exists. An empty `path` means ".".
Path FindExistingAncestor(const Path& path);

// Polls `condition`, and returns false if it does not hold within `timeout`.
bool WaitUntil(Duration timeout, const std::function<bool()>& condition);

}  // namespace metacomm
