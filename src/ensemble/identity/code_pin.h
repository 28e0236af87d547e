// Copies of the code with which a launch began, so that a process which starts after an edit or a rebuild
// runs the same code (docs/revisions.md).
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

namespace metacomm {

constexpr const char* kCodeDirectoryVariable = "METACOMM_CODE_DIRECTORY";
// The script of the command that started this rank, which may have executed another program since.
constexpr const char* kLaunchScriptVariable = "METACOMM_LAUNCH_SCRIPT";

// Returns this rank's directory for pinned code, or an empty path if no agent started it. The directory
// belongs to one launch and one site, or to its master, and may not exist yet.
std::filesystem::path GetCodeDirectory();

// Where the observer pins the code of table members and of units' child processes; empty like
// GetCodeDirectory.
std::filesystem::path GetMemberCodeDirectory();

// The directories that the operating system's packages own. Each ends with a slash.
const std::vector<std::string>& ListSystemDirectories();
bool IsSystemPath(const std::filesystem::path& path);

bool IsRegularFile(const std::filesystem::path& path);
bool IsElfFile(const std::filesystem::path& path);
// Whether the file is readable, and has a script's extension or first line.
bool IsScript(const std::filesystem::path& path);
bool HasScriptExtension(const std::filesystem::path& path);

struct ScriptArgument {
  size_t index = 0;
  std::filesystem::path path;  // Absolute.
};
// Returns the script of a command whose first word is a known interpreter.
std::optional<ScriptArgument> FindScript(const std::vector<std::string>& command,
                                         const std::filesystem::path& working_directory);

// A copy of code runs in place of an original that differs from it. So it must be synced before it is
// renamed, or a power loss could leave it empty for the rest of the launch. Returns false on an error.
bool CopyAndSyncFile(const std::filesystem::path& source, const std::filesystem::path& target,
                     std::error_code& error);

// In a mirror, each copy lies at the path of its original, and everything else is a link to the original
// tree. So a program finds its libraries and data by any relative path.
std::filesystem::path GetMirrorPath(const std::filesystem::path& mirror_directory,
                                    const std::filesystem::path& path);
// Makes such a mirror for the program at `path`, and returns its path there. Throws filesystem_error.
std::filesystem::path MirrorExecutable(const std::filesystem::path& mirror_directory,
                                       const std::filesystem::path& path,
                                       const std::filesystem::path& copy_path);

// The copies lie below the directory at the absolute paths of their originals, so that a script finds its
// modules, and an executable its libraries. Many processes may share the directory. No method throws: without
// a copy, a changed process is turned away.
class CodePin {
 public:
  // With an empty `directory`, nothing is pinned.
  explicit CodePin(std::filesystem::path directory) : directory_(std::move(directory)) {}

  // Copies the file unless it has a copy. `path` is absolute.
  void PinFile(const std::filesystem::path& path) const;
  // Pins the command's script or, without one, its executable.
  void PinCommand(const std::vector<std::string>& command,
                  const std::filesystem::path& working_directory) const;
  // Returns the variables for a rank with `command`. If an original has changed, they and `command` select
  // the copies.
  std::vector<std::string> PrepareCommand(std::vector<std::string>& command,
                                          const std::filesystem::path& working_directory) const;

  // Returns the path of the original if `path` is a copy, and otherwise `path`.
  std::filesystem::path GetOriginalPath(const std::filesystem::path& path) const;
  std::filesystem::path GetCopyPath(const std::filesystem::path& path) const;
  std::vector<std::filesystem::path> ListOriginals() const;
  // Returns the originals that exist and differ from their copies.
  std::vector<std::filesystem::path> ListChangedOriginals() const;

  // The revision in which the master admitted the pinned code, or 0.
  uint32_t ReadRevision() const;
  void WriteRevision(uint32_t revision) const;
  // Removes the copies, unless a later revision than `revision` has replaced them.
  void RemoveCopies(uint32_t revision) const;

 private:
  std::filesystem::path directory_;
};

}  // namespace metacomm
