#include "table/member/staging/named_files.h"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>

#include "base/system/executable.h"
#include "table/input/text.h"
#include "table/input/text_template.h"
#include "table/member/staging/file_cache.h"
#include "table/output/output_declaration.h"
#include "wire/directory_layout.h"

namespace metacomm {
namespace {

namespace fs = std::filesystem;

// A file comes with the outermost directory around it that is within these limits.
struct DirectoryLimits {
  size_t entry_count;
  uint64_t size;
};
constexpr DirectoryLimits kCommonLimits = {1000, uint64_t{1} << 30};
// These files are not cached, so each attempt copies all of them.
constexpr DirectoryLimits kMemberLimits = {100, 16 << 20};
constexpr size_t kMaxNamedEntryCount = 100'000;
// Below it are the scripts from outside the working directory.
constexpr std::string_view kExternalDirectory = ".metacomm-scripts";

fs::path NormalizePath(const fs::path& path) {
  const fs::path normal_path = path.lexically_normal();
  return normal_path.has_filename() ? normal_path : normal_path.parent_path();
}

bool SelectSmallDirectory(const fs::path& source, const fs::path& target, DirectoryLimits limits,
                          FileSelection& selection) {
  FileSelection tree;
  uint64_t size = 0;
  try {
    if (!SelectTree(source, target, limits.entry_count, tree)) return false;
    std::erase_if(tree.source_paths,
                  [](const auto& entry) { return access(entry.second.c_str(), R_OK) != 0; });
    for (const auto& [file_target, source_path] : tree.source_paths) size += fs::file_size(source_path);
  } catch (const fs::filesystem_error& error) {
    if (error.code() != std::errc::permission_denied) throw;
    return false;
  }
  if (size > limits.size) return false;
  selection.source_paths.merge(tree.source_paths);
  selection.directories.merge(tree.directories);
  selection.links.merge(tree.links);
  return true;
}

// Returns the link at `path` with `target`, unless it leads out of the scratch directory. It is in the tree
// `root`, which has `root_target`.
std::optional<InputLink> DescribeLink(const fs::path& path, const fs::path& target, const fs::path& root,
                                      const fs::path& root_target) {
  const fs::path text = fs::read_symlink(path);
  const fs::path destination = NormalizePath(fs::absolute(path).parent_path() / text);
  std::error_code error;
  // ".." after a link to a directory does not lead where the text suggests.
  if (path != root && (!fs::exists(path, error) || fs::equivalent(path, destination, error))) {
    for (const fs::path& directory : {NormalizePath(fs::absolute(root)), fs::canonical(root)}) {
      const fs::path relative_path = destination.lexically_relative(directory);
      if (IsBelow(relative_path) || relative_path == ".")
        return InputLink{NormalizePath(root_target / relative_path), true};
    }
  }
  // There is nothing to copy, but a worker's host may have the destination.
  if (text.is_absolute() && !fs::is_regular_file(path, error) && !fs::is_directory(path, error))
    return InputLink{text};
  const fs::path staged_destination = NormalizePath(target.parent_path() / text);
  return IsBelow(staged_destination) ? std::optional(InputLink{staged_destination}) : std::nullopt;
}

// Whether it is the output directory of a run, or a job directory. Those hold a job's secret and key.
bool IsRunDirectory(const fs::path& directory) {
  std::error_code error;
  return HasTableJob(directory) || fs::exists(directory / kLaunchPlanFile, error) ||
         (fs::exists(directory / kJobFile, error) && fs::exists(directory / kSecretFile, error));
}

// Whether the link with `target` leads to a directory around itself.
bool IsCycle(const std::string& target, const InputLink& link) {
  return link.is_internal && (link.destination == "." || target.starts_with(link.destination + '/'));
}

// A path that does not exist may be the prefix of a model's files, or an output in an existing directory.
void SelectRelativePath(const std::string& word, const fs::path& working_directory, DirectoryLimits limits,
                        FileSelection& selection) {
  const fs::path path = NormalizePath(word);
  if (!IsBelow(path)) return;
  fs::path target;
  for (const fs::path& component : path) {
    target /= component;
    const fs::path source = working_directory / target;
    std::error_code error;
    if (!fs::exists(source, error)) return;
    if (target == path) {
      if (SelectTree(source, target, kMaxNamedEntryCount, selection)) return;
      throw Error(
          ErrorCode::kInvalidArgument,
          fmt::format("the directory {} has more than {} entries, too many to copy for each member; give "
                      "its absolute path if members only read it, or use --input",
                      word, kMaxNamedEntryCount));
    }
    if (!fs::is_directory(source, error) || SelectSmallDirectory(source, target, limits, selection)) return;
    selection.directories.insert(target);
    selection.oversized_directories.insert(target);
  }
}

// Such a program finds its libraries or resources from the place in which it is installed.
bool IsInstalledBinary(const fs::path& path) {
  if (fs::is_symlink(path) || access(path.c_str(), R_OK) != 0) return true;
  const SharedBytes contents = MapFile(path);
  return std::ranges::any_of(std::array{"$ORIGIN", "${ORIGIN}"}, [&](const char* token) {
    return memmem(contents.data(), contents.size(), token, std::strlen(token)) != nullptr;
  });
}

// Returns the identifiers on the lines of Python `source` that have an import.
std::set<std::string> ListImportedNames(std::string_view source) {
  std::set<std::string> names;
  for (const std::string_view line : SplitText(source, '\n')) {
    if (line.find("import") == std::string_view::npos) continue;
    std::string identifiers(line.substr(0, line.find('#')));
    std::ranges::replace_if(
        identifiers, [](unsigned char byte) { return std::isalnum(byte) == 0 && byte != '_' && byte < 128; },
        ' ');
    for (const std::string_view name : SplitText(identifiers, ' ')) {
      if (!name.empty()) names.emplace(name);
    }
  }
  return names;
}

// Adds the modules and packages in `source_directory` that the selected Python files import, transitively.
void SelectPythonModules(const fs::path& source_directory, const fs::path& target_directory,
                         std::vector<std::string> unread_paths, FileSelection& selection) {
  std::multimap<std::string, fs::path> candidates;
  for (const fs::directory_entry& entry : fs::directory_iterator(source_directory)) {
    const std::string name = entry.path().filename();
    if (name.ends_with(".py") || name.ends_with(".so") || entry.is_directory())
      candidates.emplace(name.substr(0, entry.is_directory() ? name.size() : name.find('.')), entry.path());
  }
  while (!unread_paths.empty()) {
    const std::set<std::string> names = ListImportedNames(AsText(MapFile(unread_paths.back())));
    unread_paths.pop_back();
    for (const std::string& name : names) {
      while (const auto candidate = candidates.extract(name)) {
        FileSelection tree;
        const fs::path& source = candidate.mapped();
        const size_t unread_count = unread_paths.size();
        if (!SelectTree(source, target_directory / source.filename(), kMaxNamedEntryCount, tree)) continue;
        for (const auto& [target, source_path] : tree.source_paths) {
          if (target.ends_with(".py")) unread_paths.push_back(source_path);
        }
        if (unread_paths.size() > unread_count || !fs::is_directory(source))
          selection.source_paths.merge(tree.source_paths);
      }
    }
  }
}

class NamedFileFinder {
 public:
  NamedFileFinder(const MemberDefinition& definition, const fs::path& working_directory)
      : definition_(definition), working_directory_(NormalizePath(working_directory)) {}

  void AddExecutable(const std::string& word) {
    files_.executable = word;
    files_.is_executable_found = true;
    if (definition_.FindInputFile(word) != nullptr) return;
    const bool has_directory = word.find('/') != std::string::npos;
    const std::optional<std::string> path = FindExecutable(word, working_directory_);
    files_.is_executable_found = path.has_value();
    files_.executable = path.value_or(has_directory ? (working_directory_ / word).string() : word);
    if (!path || !has_directory) return;
    const fs::path relative_path = NormalizePath(*path).lexically_relative(working_directory_);
    if (IsScript(*path)) {
      if (const std::optional<std::string> target = AddScript(word)) files_.executable = *target;
    } else if (IsBelow(relative_path) && !IsInstalledBinary(*path)) {
      staged_.source_paths.emplace(relative_path, *path);
      files_.executable = "./" + relative_path.string();
    }
    files_.replaced_words[word] = files_.executable;
  }

  void AddArgument(const std::string& word) {
    if (definition_.FindInputFile(word) == nullptr && IsScript(working_directory_ / word)) {
      if (const std::optional<std::string> target = AddScript(word)) {
        if (!IsBelow(NormalizePath(word))) files_.replaced_words[word] = *target;
        return;
      }
    }
    AddPath(word);
  }

  void AddPath(const std::string& word) {
    for (const std::string& path : ListPathCandidates(word)) {
      if (!IsDeclared(path)) SelectRelativePath(path, working_directory_, kCommonLimits, staged_);
    }
  }

  // For `python -m NAME`.
  void AddPythonModule(const std::string& name) {
    const std::string module = name.substr(0, name.find('.'));
    FileSelection tree;
    for (const std::string& path : {module, module + ".py"})
      SelectRelativePath(path, working_directory_, kCommonLimits, tree);
    std::vector<std::string> paths;
    for (const auto& [target, source_path] : tree.source_paths) {
      if (target.ends_with(".py")) paths.push_back(source_path);
    }
    staged_.source_paths.merge(tree.source_paths);
    SelectPythonModules(working_directory_, "", std::move(paths), staged_);
  }

  // A directory that has outgrown the limits keeps the files that members have got from it.
  void AddEarlierFiles() {
    for (const InputFile& file : definition_.command_files.staged) {
      const fs::path source = working_directory_ / file.target;
      if (staged_.oversized_directories.contains(*fs::path(file.target).begin()) && IsRegularFile(source))
        staged_.source_paths.emplace(file.target, source);
    }
    for (const auto& [target, link] : definition_.command_files.links) {
      std::error_code error;
      if (staged_.oversized_directories.contains(*fs::path(target).begin()) &&
          fs::equivalent(working_directory_ / target, working_directory_ / link.destination, error))
        staged_.links.emplace(target, link);
    }
  }

  CommandFiles TakeFiles() {
    InputFileDescriber describer;
    for (const auto& [target, source_path] : staged_.source_paths) {
      // Python rewrites its bytecode by itself.
      if (!IsDeclared(target) && target.find("__pycache__/") == std::string::npos &&
          access(source_path.c_str(), R_OK) == 0)
        files_.staged.push_back(describer.DescribeFile(source_path, target));
    }
    files_.directories = std::move(staged_.directories);
    files_.links = std::move(staged_.links);
    return std::move(files_);
  }

 private:
  // Whether the member gets this path in another way, or must write it.
  bool IsDeclared(const std::string& path) {
    if (declared_paths_.empty()) {
      declared_paths_.insert(definition_.failure_files.begin(), definition_.failure_files.end());
      declared_paths_.insert(definition_.shared_directories.begin(), definition_.shared_directories.end());
      for (const auto* inputs : {&definition_.templates, &definition_.shared_inputs}) {
        for (const InputFile& file : *inputs) declared_paths_.insert(file.target);
      }
      for (const MemberInputOption& input : definition_.member_inputs) declared_paths_.insert(input.target);
      for (const OutputDeclaration& output : ParseOutputDeclarations(definition_.outputs))
        declared_paths_.insert(output.file);
    }
    return declared_paths_.contains(NormalizePath(path));
  }

  // Returns the script's path in the scratch directory, or nullopt if it is installed and runs where it is.
  std::optional<std::string> AddScript(const std::string& word) {
    const fs::path source = NormalizePath(working_directory_ / word);
    const fs::path directory = source.parent_path();
    fs::path target = source.lexically_relative(working_directory_);
    if (directory.filename() == "bin" && !IsBelow(NormalizePath(word))) return std::nullopt;
    if (IsBelow(target)) {
      SelectRelativePath(target, working_directory_, kCommonLimits, staged_);
    } else {
      CheckShadowedTargets(source);
      target = fs::path(kExternalDirectory) / std::to_string(external_count_++) / source.filename();
      staged_.source_paths.emplace(target, source);
      if (!IsBelow(working_directory_.lexically_relative(directory)))
        SelectSmallDirectory(directory, target.parent_path(), kCommonLimits, staged_);
    }
    const SharedBytes contents = MapFile(source);
    if (source.extension() == ".py" ||
        AsText(contents).substr(0, AsText(contents).find('\n')).find("python") != std::string_view::npos) {
      SelectPythonModules(fs::canonical(source).parent_path(), target.parent_path(), {source}, staged_);
    }
    return "./" + target.string();
  }

  // A script that reads its own directory would get the unfilled file there.
  void CheckShadowedTargets(const fs::path& script) const {
    std::vector<std::string> targets;
    targets.reserve(definition_.templates.size() + definition_.member_inputs.size());
    for (const InputFile& file : definition_.templates) targets.push_back(file.target);
    for (const MemberInputOption& input : definition_.member_inputs) targets.push_back(input.target);
    for (const std::string& target : targets) {
      if (!IsRegularFile(script.parent_path() / target)) continue;
      throw Error(
          ErrorCode::kInvalidArgument,
          fmt::format("{0} may read the file {1} beside it instead of the member's own; use --shared-input "
                      "{2}:. and the command ./{3}",
                      script.string(), target, script.parent_path().string(), script.filename().string()));
    }
  }

  const MemberDefinition& definition_;
  const fs::path working_directory_;
  FileSelection staged_;
  CommandFiles files_;
  std::set<std::string> declared_paths_;
  size_t external_count_ = 0;
};

}  // namespace

bool IsBelow(const fs::path& relative_path) {
  return !relative_path.empty() && relative_path.is_relative() && *relative_path.begin() != ".." &&
         relative_path != ".";
}

std::vector<std::string> ListPathCandidates(const std::string& word) {
  const size_t equals = word.find('=');
  if (equals == std::string::npos) return {word};
  return {word, word.substr(equals + 1)};
}

bool SelectTree(const fs::path& source, const fs::path& target, size_t max_entry_count,
                FileSelection& selection, bool follows_cycles) {
  std::vector<std::pair<fs::path, fs::path>> unlisted_directories;
  const auto add_entry = [&](const fs::directory_entry& entry, const fs::path& unnormalized_target) {
    const fs::path entry_target = NormalizePath(unnormalized_target);
    std::error_code error;
    if (const std::optional<InputLink> link = entry.is_symlink(error) && entry_target != "."
                                                  ? DescribeLink(entry.path(), entry_target, source, target)
                                                  : std::nullopt) {
      selection.links.emplace(entry_target, *link);
      if (!follows_cycles && IsCycle(entry_target, *link)) return;
    }
    if (entry.is_regular_file(error)) {
      selection.source_paths.emplace(entry_target, entry.path());
    } else if (entry.is_directory(error) && !IsRunDirectory(entry.path())) {
      if (entry_target != ".") selection.directories.insert(entry_target);
      unlisted_directories.emplace_back(entry.path(), entry_target);
    }
  };
  // A word of a command may be no valid path at all.
  if (std::error_code error; !fs::exists(source, error)) return true;
  add_entry(fs::directory_entry(source), target);
  size_t entry_count = 0;
  while (!unlisted_directories.empty()) {
    const auto [directory, directory_target] = unlisted_directories.back();
    unlisted_directories.pop_back();
    for (const fs::directory_entry& entry : fs::directory_iterator(directory)) {
      if (++entry_count > max_entry_count) return false;
      add_entry(entry, directory_target / entry.path().filename());
    }
  }
  return true;
}

std::vector<std::string> GetSiteProgram(const MemberDefinition& definition, const std::string& site_name) {
  const auto program = definition.site_programs.find(site_name);
  return program != definition.site_programs.end() ? program->second : std::vector{definition.command[0]};
}

CommandFiles DescribeNamedFiles(const MemberDefinition& definition, const std::string& site_name,
                                const fs::path& working_directory) {
  std::vector<std::string> words = GetSiteProgram(definition, site_name);
  const std::vector<TextTemplate> arguments =
      ParseCommandTemplate(definition.command, definition.column_names);
  for (const TextTemplate& argument : std::span(arguments).subspan(1)) {
    if (!argument.has_placeholders()) words.push_back(argument.prefix());
  }
  NamedFileFinder finder(definition, working_directory);
  finder.AddExecutable(words[0]);
  for (size_t index = 1; index < words.size(); ++index) {
    if (words[index - 1] == "-m" && fs::path(words[0]).filename().string().starts_with("python")) {
      finder.AddPythonModule(words[index]);
    } else {
      finder.AddArgument(words[index]);
    }
  }
  for (const std::string_view word : SplitText(definition.check_command, ' ')) {
    if (IsBelow(NormalizePath(word))) finder.AddArgument(std::string(word));
  }
  finder.AddEarlierFiles();
  CommandFiles files = finder.TakeFiles();
  files.program = GetSiteProgram(definition, site_name);
  return files;
}

void SelectMemberFiles(const std::string& argument, const fs::path& working_directory,
                       FileSelection& selection) {
  for (const std::string& path : ListPathCandidates(argument))
    SelectRelativePath(path, working_directory, kMemberLimits, selection);
}

}  // namespace metacomm
