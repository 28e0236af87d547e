#include "table/member/input_use.h"

#include <fmt/format.h>

#include <algorithm>

#include "ensemble/identity/code_pin.h"

namespace metacomm {

namespace fs = std::filesystem;

bool InputUse::WasRead(const std::string& target) const {
  if (scratch_.IsLinkToCache(target)) return true;
  for (std::string path = scratch_prefix_ + target; path.size() > scratch_prefix_.size();
       path.resize(path.rfind('/'))) {
    if (report_.private_reads.contains(path)) return true;
  }
  return false;
}

std::optional<std::string> InputUse::FindWrongTarget(std::span<const std::string> arguments,
                                                     bool has_other_parameters) const {
  const std::set<std::string>& own_targets = scratch_.own_files();
  std::vector<std::string> unread_targets, other_paths;
  std::ranges::copy_if(own_targets, std::back_inserter(unread_targets),
                       [&](const std::string& target) { return !WasRead(target); });
  if (unread_targets.empty()) return std::nullopt;
  std::ranges::copy_if(scratch_.files(), std::back_inserter(other_paths), [&](const std::string& target) {
    return !own_targets.contains(scratch_.ResolveTarget(target)) &&
           report_.private_reads.contains(scratch_prefix_ + target);
  });
  std::ranges::copy_if(arguments, std::back_inserter(other_paths), [&](const std::string& word) {
    return std::ranges::count(report_.files, fs::path(word).lexically_normal().native(),
                              &ObservedFile::path) > 0 &&
           fs::is_regular_file(word);
  });
  std::erase_if(other_paths, [&](const std::string& path) {
    const fs::path file = fs::path(scratch_prefix_) / path;
    return HasScriptExtension(file) || IsScript(file) || IsElfFile(file);
  });
  const auto describe = [](const std::string& own, const std::string& other) {
    return fmt::format(
        "the model read {} but not this member's {}; give --template or --input the TARGET that the model "
        "reads",
        other, own);
  };
  std::map<fs::path, std::string> unread_names;
  for (const std::string& target : unread_targets) unread_names.emplace(fs::path(target).filename(), target);
  for (const fs::path other : other_paths) {
    // "p.tpl" fills "p" by default, although it may be meant for "p.txt".
    for (const fs::path& name : {other.filename(), other.stem()}) {
      if (const auto own = unread_names.find(name); own != unread_names.end())
        return describe(own->second, other);
    }
  }
  if (has_other_parameters || other_paths.empty() || unread_targets.size() < own_targets.size())
    return std::nullopt;
  return describe(unread_targets.front(), other_paths.front());
}

}  // namespace metacomm
