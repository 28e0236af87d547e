// Where a host keeps the copies of a run's log. A replica's directory is an equivalent of the output
// directory, and is registered under that directory's path.
#pragma once

#include <filesystem>
#include <vector>

namespace metacomm {

// Below the directory of a replica's agent.
constexpr const char* kHoldersDirectory = "holders";

// What `metacomm confirm-copy` writes.
enum class CopyConfirmation : char { kConfirmed = 'c', kOutdated = 'o', kNoAnswer = 'n' };

struct CopyCheck {
  std::string metacomm_path = "metacomm";  // It asks the other holders.
  bool allows_outdated = false;            // METACOMM_ALLOW_OUTDATED=1 does too.
};

// Returns the directory from which every reader takes the results of `path`: the one on this host whose log
// has committed most, among `path` and ListLocalHolders(path). Throws kSystem if that stays behind a serving
// master, if another holder has discarded one of its outcomes, or if it is a replica's and none answers.
std::string FindResultDirectory(const std::string& path, const CopyCheck& check = {});

// Returns the directories of the replicas on this host for which `path` stands: the path of their output
// directory, which need not exist here, or the directory of their agent. If `path` has a run, only those of
// it, and none if `path` is a separated copy or a restored backup.
std::vector<std::filesystem::path> ListLocalHolders(const std::filesystem::path& path);
bool IsOutputDirectory(const std::filesystem::path& path);

// Adds `holder_directory` to the result of ListLocalHolders(output_directory), in the place of the holders of
// other runs, or removes it. Errors are ignored.
void RegisterHolderDirectory(const std::filesystem::path& output_directory,
                             const std::filesystem::path& holder_directory);
void UnregisterHolderDirectory(const std::filesystem::path& output_directory,
                               const std::filesystem::path& holder_directory);

}  // namespace metacomm
