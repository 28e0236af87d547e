#include "ensemble/observer/child_code.h"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>

namespace metacomm {
namespace {

namespace fs = std::filesystem;
using Kind = ObservedFile::Kind;

std::string ReadFirstLine(const std::string& path) {
  std::string line;
  std::getline(std::ifstream(path), line);
  return line;
}

}  // namespace

bool IsPinnedCode(const ObservedFile& file) {
  const bool is_code = file.kind == Kind::kProgram || file.kind == Kind::kModule ||
                       (file.kind == Kind::kData && HasScriptExtension(file.path));
  return is_code && file.digest != kMissingFileDigest && file.path.find("/lib/python") == std::string::npos;
}

ChildCode::ChildCode(const std::string& pin_directory, FileEnvironment& files, FileRules& rules)
    : pin_(pin_directory), files_(files), rules_(rules) {
  // /proc/self/exe has no links.
  std::error_code error;
  mirrors_prefix_ = fs::weakly_canonical(pin_directory, error) / "mirrors" / "";
}

std::optional<FileState> ChildCode::FindCopy(const std::string& path, bool is_executed) {
  const Kind kind = is_executed || executed_paths_.contains(path) ? Kind::kProgram : ClassifyReadFile(path);
  if (!IsPinnedCode({kind, path, kMissingFileDigest + 1}) || rules_.IsExempt(path)) return std::nullopt;
  FileState original = files_.ReadState(files_.ResolvePath(path, true));
  // A clean build also removes links, such as the one to a library's version.
  if (original.type == FileState::Type::kMissing) {
    if (const fs::path destination = pin_.FindLinkDestination(path); !destination.empty())
      original = files_.ReadState(destination);
  }
  FileState copy = files_.ReadState(pin_.GetCopyPath(original.path));
  if (copy.type != FileState::Type::kRegular || !rules_.IsChangedInput(original, copy) ||
      pin_.IsCopyRejected(original.path))
    return std::nullopt;
  const auto is_later = [&](const fs::path& other) { return pin_.IsLaterVersion(other, original.path); };
  if (std::ranges::any_of(pin_.ListOriginals(), is_later)) return std::nullopt;
  pin_times_.try_emplace(original.path, copy.modification_time);
  if (is_executed) executed_paths_.insert({path, original.path});
  return copy;
}

bool ChildCode::AddUsedFile(const std::string& path, const std::string& resolved_path) {
  if (path != resolved_path) pin_.RecordLink(path, resolved_path);
  const FileState file = files_.ReadState(resolved_path),
                  copy = files_.ReadState(pin_.GetCopyPath(resolved_path));
  const bool is_of_later_build = std::ranges::any_of(pin_times_, [&](const auto& entry) {
    const auto& [other_path, pin_time] = entry;
    return file.change_time > pin_time && pin_.IsLaterVersion(resolved_path, other_path) &&
           rules_.IsChangedInput(files_.ReadState(other_path),
                                 files_.ReadState(pin_.GetCopyPath(other_path)));
  });
  // Another worker may still be making the copy.
  if (copy.type != FileState::Type::kRegular || file.change_time <= copy.modification_time ||
      !rules_.IsChangedInput(file, copy))
    pin_times_.try_emplace(resolved_path, copy.modification_time);
  if (is_of_later_build) pin_.RejectCopy(resolved_path);
  return !is_of_later_build;
}

std::string ChildCode::PrepareExecutable(const std::string& path, const FileState& copy) const {
  // The kernel reads only a script's first line, so the script can keep its $0.
  if (!IsElfFile(copy.path) && access(path.c_str(), X_OK) == 0 &&
      ReadFirstLine(copy.path) == ReadFirstLine(path))
    return path;
  // A program finds its libraries and data relative to /proc/self/exe.
  const fs::path original = pin_.GetOriginalPath(copy.path);
  const fs::path mirror_directory = fmt::format("{}{:016x}", mirrors_prefix_, ComputePathKey(original));
  const fs::path executable = GetMirrorPath(mirror_directory, original);
  fs::create_directories(executable.parent_path());
  if (link(copy.path.c_str(), executable.c_str()) != 0 && errno != EEXIST)
    fs::copy_file(copy.path, executable, fs::copy_options::skip_existing);
  LinkOriginalTree(mirror_directory, {original});
  return executable;
}

std::string ChildCode::RemoveMirrorPrefix(const std::string& path) const {
  const size_t offset =
      path.starts_with(mirrors_prefix_) ? path.find('/', mirrors_prefix_.size()) : std::string::npos;
  return offset != std::string::npos ? path.substr(offset) : path;
}

}  // namespace metacomm
