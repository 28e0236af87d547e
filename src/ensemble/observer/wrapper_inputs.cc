#include "ensemble/observer/wrapper_inputs.h"

#include <filesystem>
#include <utility>

#include "base/text.h"
#include "ensemble/identity/code_pin.h"

namespace metacomm {

WrapperInputs::Paths WrapperInputs::TakeNewPaths() {
  using Kind = PathUse::Kind;
  const std::vector<PathUse> uses = log_.ReadNewUses();
  Paths paths;
  for (const PathUse& use : uses) {
    if (use.kind == Kind::kWrite) written_paths_.insert(use.path);
    if (use.kind == Kind::kUntraced) paths.untraced_reason = use.path;
  }
  for (const PathUse& use : uses) {
    if ((use.kind != Kind::kRead && use.kind != Kind::kExecute) || use.stamp == 0 ||
        written_paths_.contains(use.path) || !IsRegularFile(use.path))
      continue;
    // The rank's fingerprint has its executable, its libraries and the wrapper itself.
    std::error_code error;
    if ((use.kind == Kind::kRead && IsElfFile(use.path)) ||
        std::filesystem::equivalent(use.path, "/proc/self/exe", error) ||
        std::filesystem::equivalent(use.path, GetEnvironmentVariable(kLaunchScriptVariable), error))
      continue;
    paths.read_paths.push_back(use.path);
    if (use.kind == Kind::kExecute || IsScript(use.path)) paths.program_paths.push_back(use.path);
    stamps_.try_emplace(use.path, use.stamp);
  }
  return paths;
}

void WrapperInputs::AddEarlierVersions(std::vector<ObservedFile>& files) {
  const std::map<std::string, uint64_t> stamps = std::exchange(stamps_, {});
  for (size_t index = 0, file_count = files.size(); index < file_count; ++index) {
    const auto stamp = stamps.find(files[index].path);
    // Its contents are lost, so the stamp stands for their digest.
    if (stamp != stamps.end() && files[index].is_input() && files[index].stamp != stamp->second)
      files.push_back({files[index].kind, stamp->first, stamp->second, stamp->second});
  }
}

}  // namespace metacomm
