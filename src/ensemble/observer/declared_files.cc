#include "ensemble/observer/declared_files.h"

#include <fmt/format.h>

#include <ranges>
#include <utility>

namespace metacomm {

std::string DescribeMissingDeclaration(const std::string& site, const std::string& reason) {
  return fmt::format(
      "the units of site {} cannot be observed, because {}. Declare their files with this line in the site's "
      "table of the configuration (--config), and repeat the command: unobserved = {{ inputs = [], "
      "side_effects = false }}. List the files and directories that they read, other than a table's staged "
      "files, and set side_effects = true if they write outside their scratch directories",
      site, reason);
}

DeclaredInputs::DeclaredInputs(FileEnvironment& files, std::vector<std::string> paths,
                               std::vector<std::string> exempt_directories)
    : files_(files), paths_(std::move(paths)), exempt_directories_(std::move(exempt_directories)) {
  ReadVersions();
  std::ranges::copy(std::views::values(versions_), std::back_inserter(initial_versions_));
}

// A directory stands for its files. Its own entry has the digest of their names as its stamp.
DeclaredInputs::States DeclaredInputs::ReadStates() const {
  States states;
  std::set<std::string> visited_directories;
  std::vector<std::string> paths(paths_.rbegin(), paths_.rend());
  while (!paths.empty()) {
    const std::string path = std::move(paths.back());
    paths.pop_back();
    FileState state = files_.ReadState(files_.ResolvePath(path, true));
    if (state.type == FileState::Type::kDirectory) {
      state.stamp = 1;
      // A link may lead back to a parent.
      std::vector<std::string> names;
      if (visited_directories.insert(state.path).second) names = files_.ListTree(state.path);
      std::ranges::sort(names);
      for (const std::string& name : names) {
        const std::string entry_path = fmt::format("{}/{}", path, name);
        const auto contains_entry = [&](const std::string& prefix) { return entry_path.starts_with(prefix); };
        if (entry_path.find("/__pycache__/") != std::string::npos ||
            std::ranges::any_of(exempt_directories_, contains_entry))
          continue;
        state.stamp += ComputePathKey(name);
        paths.push_back(entry_path);
      }
    } else if (state.type != FileState::Type::kRegular) {
      continue;
    }
    states.emplace(path, std::move(state));
  }
  return states;
}

void DeclaredInputs::ReadVersions() {
  std::map<std::string, ObservedFile> versions;
  for (const auto& [path, state] : ReadStates()) {
    const auto known = versions_.find(path);
    if (known != versions_.end() && known->second.stamp == state.stamp) {
      versions.insert(versions_.extract(known));
      continue;
    }
    const bool is_directory = state.type == FileState::Type::kDirectory;
    versions[path] = {ObservedFile::Kind::kData, is_directory ? path + kDeclaredDirectorySuffix : path,
                      is_directory ? state.stamp : files_.ComputeDigest(state), state.stamp,
                      files_.ReadPathTime(path)};
  }
  versions_ = std::move(versions);
}

std::string DeclaredInputs::FindChangedPath() const {
  const States states = ReadStates();
  for (const auto& [path, file] : versions_) {
    if (const auto state = states.find(path); state == states.end() || state->second.stamp != file.stamp)
      return path;
  }
  return "";
}

std::vector<ObservedFile> DeclaredInputs::TakeNewVersions() {
  std::vector<ObservedFile> files = std::exchange(initial_versions_, {}), new_files;
  ReadVersions();
  std::ranges::copy(std::views::values(versions_), std::back_inserter(files));
  for (ObservedFile& file : files) {
    const auto [digest, is_new] = taken_digests_.try_emplace(file.path, file.digest);
    if (is_new || std::exchange(digest->second, file.digest) != file.digest)
      new_files.push_back(std::move(file));
  }
  return new_files;
}

void DeclaredInputs::AddToSnapshot(AttemptSnapshot& snapshot) const {
  for (const ObservedFile& file : std::views::values(versions_))
    snapshot.input_digests[file.path] = file.digest;
  snapshot.is_disturbed |= !FindChangedPath().empty();
}

void DeclaredInputs::EndAttempt(AttemptReport& report) const {
  std::ranges::copy(std::views::values(versions_), std::back_inserter(report.files));
  if (const std::string path = FindChangedPath(); !path.empty())
    report.interruption = path + " was changed while the unit was running";
  for (const std::string& path : paths_) {
    if (!versions_.contains(path))
      report.conflict = fmt::format("{}, which `unobserved.inputs` names, is no file or directory", path);
  }
}

}  // namespace metacomm
