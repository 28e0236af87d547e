#include "table/member/pinning/code_search.h"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <deque>

#include "base/executable.h"
#include "ensemble/identity/code_pin.h"
#include "ensemble/identity/fingerprint.h"
#include "table/input/text.h"
#include "table/member/pinning/code_queries.h"
#include "table/member/staging/file_cache.h"
#include "table/member/staging/named_files.h"

namespace metacomm {
namespace {

namespace fs = std::filesystem;

// A larger script is an archive with a short header.
constexpr size_t kMaxScriptSize = 1 << 20;
constexpr size_t kMaxPackageEntryCount = 100'000;

bool IsBinary(std::string_view contents) { return contents.starts_with("\177ELF"); }

bool IsShellScript(const fs::path& name, std::string_view contents) {
  const std::string_view first_line = contents.substr(0, contents.find('\n'));
  return first_line.starts_with("#!") ? first_line.find("sh") != std::string_view::npos
                                      : name.extension().native().ends_with("sh");
}

// Replaces a leading "~", "$NAME" or "${NAME}". A variable of the script itself becomes the empty text.
std::string ExpandPrefix(std::string_view word) {
  if (!word.starts_with('~') && !word.starts_with('$')) return std::string(word);
  const size_t slash = std::min(word.find('/'), word.size());
  std::string name(word.starts_with('~') ? "HOME" : word.substr(1, slash - 1));
  std::erase_if(name, [](char byte) { return byte == '{' || byte == '}'; });
  const char* value = std::getenv(name.c_str());
  return std::string(value != nullptr ? value : "").append(word.substr(slash));
}

// Returns what may be a path in `text`. In other languages than the shell's, paths are in quotes.
std::vector<std::string> ListWords(std::string_view text, bool is_shell) {
  constexpr std::string_view kSeparators = " \t\r;&|()<>`=:,[]'\"";
  std::vector<std::string> words;
  for (std::string_view line : SplitText(text, '\n')) {
    line = TrimWhitespace(line);
    if (line.starts_with("#!")) {
      line.remove_prefix(2);
    } else if (line.starts_with('#')) {
      continue;
    } else if (!is_shell) {
      line.remove_prefix(std::min(line.find_first_of("'\""), line.size()));
    }
    for (size_t begin = 0; begin < line.size();) {
      const size_t end = std::min(line.find_first_of(kSeparators, begin), line.size());
      if (end > begin) words.push_back(ExpandPrefix(line.substr(begin, end - begin)));
      begin = end + 1;
    }
  }
  return words;
}

class CodeSearch {
 public:
  CodeSearch(const MemberDefinition& definition, const CommandFiles& files, const FileLocator& locate_file)
      : locate_file_(locate_file) {
    for (const auto* inputs : {&definition.templates, &definition.shared_inputs, &files.staged}) {
      for (const InputFile& file : *inputs) member_files_.emplace(fs::path(file.target).filename(), &file);
    }
    if (fs::path(files.executable).is_absolute() && access(files.executable.c_str(), R_OK) == 0) {
      AddFile(kExecutableComponent, "other" / fs::path(files.executable).filename(), files.executable);
      ReadInstalledCode(files.executable);
    }
    std::vector<std::string> command = files.program;
    command.insert(command.end(), definition.command.begin() + 1, definition.command.end());
    command.push_back(definition.check_command);
    for (size_t index = 0; index < command.size(); ++index) {
      AddWords({command[index]});  // A path may have spaces.
      AddWords(ListWords(command[index], true));
      imported_names_.merge(ListImportedNames(command[index]));
      if (index > 0 && command[index - 1] == "-m")
        imported_names_.insert(command[index].substr(0, command[index].find('.')));
    }
    for (const InputFile& file : files.staged) {
      if (file.target.ends_with(".py")) imported_names_.merge(ListImportedNames(AsText(ReadContents(file))));
    }
  }

  std::vector<InstalledFile> FindFiles() {
    while (!unresolved_words_.empty()) {
      const std::string word = std::move(unresolved_words_.front());
      unresolved_words_.pop_front();
      ResolveWord(word);
    }
    for (const SharedBytes& binary : inline_binaries_)
      AddLibraries(queries_.ListLibraries(binary, directories_));
    for (const std::string& path : binary_paths_) AddLibraries(queries_.ListLibraries(path, directories_));
    AddModules();
    return std::move(found_files_);
  }

 private:
  SharedBytes ReadContents(const InputFile& file) const {
    return file.is_inline() ? file.contents : MapFile(locate_file_(file));
  }

  // Returns false if the file is known.
  bool AddFile(std::string name, fs::path target, const fs::path& path) {
    if (!known_paths_.insert(path.lexically_normal()).second) return false;
    if (const size_t count = ++name_counts_[name]; count > 1) {
      name += fmt::format(" ({})", count);
      target = fmt::format("other/{}", found_files_.size()) / target;
    }
    InputFile file = InputFileDescriber().DescribeFile(path, kInstalledCopyDirectory / target);
    file.contents = {};
    file.source_path = path;
    found_files_.push_back({std::move(name), std::move(file)});
    return true;
  }

  // A script may change to a directory that it names, or search it for programs and libraries.
  void AddWords(const std::vector<std::string>& words) {
    for (const std::string& word : words) {
      if (!known_words_.insert(word).second) continue;
      std::error_code error;
      if (word.starts_with('/') && fs::is_directory(word, error)) {
        AddDirectory(word);
      } else {
        unresolved_words_.push_back(word);
      }
    }
  }

  void AddDirectory(const fs::path& path) {
    if (path.has_relative_path() && !IsSystemPath(path / "") && std::ranges::count(directories_, path) == 0)
      directories_.push_back(path);
  }

  void ReadScript(const fs::path& name, std::string_view contents) {
    if (contents.size() > kMaxScriptSize) return;
    AddWords(ListWords(contents, IsShellScript(name, contents)));
    imported_names_.merge(ListImportedNames(contents));
  }

  void ReadInstalledCode(const fs::path& path) {
    const SharedBytes contents = MapFile(path);
    if (IsBinary(AsText(contents))) return binary_paths_.push_back(path);
    AddDirectory(path.parent_path());
    ReadScript(path, AsText(contents));
  }

  void ReadMemberFile(const InputFile& file) {
    if (!file.is_executable && !HasScriptExtension(file.target)) return;
    const SharedBytes contents = ReadContents(file);
    if (!IsBinary(AsText(contents))) return ReadScript(file.target, AsText(contents));
    if (file.is_inline()) return inline_binaries_.push_back(contents);
    binary_paths_.push_back(locate_file_(file));
  }

  void AddProgram(const fs::path& path, const fs::path& subdirectory) {
    std::error_code error;
    if (IsSystemPath(path) || !fs::is_regular_file(path, error) || access(path.c_str(), R_OK) != 0) return;
    const bool is_code = HasScriptExtension(path) || (access(path.c_str(), X_OK) == 0 &&
                                                      (IsScript(path) || IsBinary(AsText(MapFile(path)))));
    if (is_code && AddFile("program " + path.filename().string(), subdirectory / path.filename(), path))
      ReadInstalledCode(path);
  }

  void ResolveWord(const fs::path& word) {
    while (const auto file = member_files_.extract(word.filename())) ReadMemberFile(*file.mapped());
    if (word.is_absolute() || !word.has_parent_path()) {
      const std::optional<std::string> path = FindExecutable(word, "/");
      if (path && python_path_.empty() && word.filename().native().starts_with("python"))
        python_path_ = *path;
      if (path || word.is_absolute()) AddProgram(path.value_or(word), word.is_absolute() ? "other" : "bin");
    }
    // AddProgram may add directories.
    for (const fs::path& directory : std::vector(directories_))
      AddProgram((directory / word.relative_path()).lexically_normal(), "other");
  }

  void AddLibraries(const std::vector<fs::path>& paths) {
    for (const fs::path& path : paths) {
      if (!IsSystemPath(path)) AddFile("library " + path.filename().string(), "lib" / path.filename(), path);
    }
  }

  void AddModules() {
    std::set<std::string> queried_names;
    while (!python_path_.empty()) {
      std::erase_if(imported_names_,
                    [&](const std::string& name) { return !queried_names.insert(name).second; });
      if (imported_names_.empty()) return;
      FileSelection modules;
      for (const fs::path& path : queries_.LocateModules(python_path_, std::exchange(imported_names_, {})))
        SelectTree(path, path.filename(), kMaxPackageEntryCount, modules);
      for (const auto& [target, path] : modules.source_paths) {
        if ((!target.ends_with(".py") && !target.ends_with(".so")) || access(path.c_str(), R_OK) != 0)
          continue;
        if (AddFile("Python module " + target, fs::path("python") / target, path) && target.ends_with(".py"))
          imported_names_.merge(ListImportedNames(AsText(MapFile(path))));
      }
    }
  }

  const FileLocator& locate_file_;
  CodeQueries queries_;
  std::multimap<fs::path, const InputFile*> member_files_;  // The unread ones, by their last component.
  std::set<std::string> known_words_, imported_names_;
  std::deque<std::string> unresolved_words_;
  std::vector<fs::path> directories_;
  std::vector<std::string> binary_paths_;
  std::vector<SharedBytes> inline_binaries_;
  std::string python_path_;
  std::set<fs::path> known_paths_;
  std::map<std::string, size_t> name_counts_;
  std::vector<InstalledFile> found_files_;
};

}  // namespace

std::vector<InstalledFile> FindInstalledCode(const MemberDefinition& definition, const CommandFiles& files,
                                             const FileLocator& locate_file) {
  return CodeSearch(definition, files, locate_file).FindFiles();
}

}  // namespace metacomm
