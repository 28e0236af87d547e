#include "table/member/pinning/code_search.h"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <deque>

#include "base/system/executable.h"
#include "ensemble/identity/code_pin.h"
#include "ensemble/identity/fingerprint.h"
#include "table/input/text.h"
#include "table/member/pinning/code_queries.h"
#include "table/member/pinning/script_words.h"
#include "table/member/staging/file_cache.h"
#include "table/member/staging/named_files.h"

namespace metacomm {
namespace {

namespace fs = std::filesystem;

// A larger script is an archive with a short header.
constexpr size_t kMaxScriptSize = 1 << 20;
constexpr size_t kMaxPackageEntryCount = 20'000;

bool IsBinary(std::string_view contents) { return contents.starts_with("\177ELF"); }

bool IsShellScript(const fs::path& name, std::string_view contents) {
  const std::string_view first_line = contents.substr(0, contents.find('\n'));
  return first_line.starts_with("#!")
             ? first_line.find("sh") != std::string_view::npos
             : !HasScriptExtension(name) || name.extension().native().ends_with("sh");
}

class CodeSearch {
 public:
  CodeSearch(const MemberDefinition& definition, const CommandFiles& files, fs::path working_directory,
             const FileLocator& locate_file)
      : working_directory_(std::move(working_directory)), locate_file_(locate_file) {
    for (const InstalledFile& installed : files.installed)
      pinned_paths_.insert(fs::path(installed.file.source_path).lexically_normal());
    for (const auto* inputs : {&definition.templates, &definition.shared_inputs, &files.staged}) {
      for (const InputFile& file : *inputs) member_files_.emplace(fs::path(file.target).filename(), &file);
    }
    if (fs::path(files.executable).is_absolute() && access(files.executable.c_str(), R_OK) == 0) {
      AddFile(kExecutableComponent, files.executable);
      ReadInstalledCode(files.executable);
    }
    std::vector<std::string> command = files.program;
    command.insert(command.end(), definition.command.begin() + 1, definition.command.end());
    command.push_back(definition.check_command);
    for (size_t index = 0; index < command.size(); ++index) {
      AddWords({command[index]});  // A path may have spaces.
      ReadScript("", command[index]);
    }
    AddModuleOptions(command);
    for (const InputFile& file : files.staged) {
      if (file.target.ends_with(".py")) imported_names_.merge(ListImportedNames(AsText(ReadContents(file))));
    }
  }

  // The scripts of the command only supply the directories and module names for this search.
  void AddObservedCode(const ObservedCode& observed) {
    ResolveWords();
    binary_paths_.clear();
    inline_binaries_.clear();
    python_processes_.clear();
    for (const std::string& path : observed.programs) AddProgram(path);
    for (const std::string& path : observed.libraries) {
      // Which extension modules of its installation an interpreter has loaded varies.
      if (path.find("/lib/python") == std::string::npos) AddLibrary(path);
    }
    for (const PythonProcess& python : observed.python_processes) {
      AddModuleOptions(python.arguments);
      python_processes_.insert({{python.arguments[0]}, python.environment});
    }
  }

  std::vector<InstalledFile> FindFiles() {
    ResolveWords();
    for (const PythonProcess& python : python_processes_) AddModules(python);
    for (const SharedBytes& binary : inline_binaries_) {
      for (const fs::path& path : queries_.ListLibraries(binary, directories_)) AddLibrary(path);
    }
    for (const std::string& binary_path : binary_paths_) {
      for (const fs::path& path : queries_.ListLibraries(binary_path, directories_)) AddLibrary(path);
    }
    return std::move(found_files_);
  }

 private:
  void ResolveWords() {
    while (!unresolved_words_.empty()) {
      const std::string word = std::move(unresolved_words_.front());
      unresolved_words_.pop_front();
      ResolveWord(word);
    }
  }

  SharedBytes ReadContents(const InputFile& file) const {
    return file.is_inline() ? file.contents : MapFile(locate_file_(file));
  }

  // Returns false if this search has met the file before.
  bool AddFile(std::string name, const fs::path& path, const std::string& search_variable = "",
               const fs::path& search_directory = {}) {
    if (!known_paths_.insert(path.lexically_normal()).second) return false;
    if (pinned_paths_.contains(path.lexically_normal())) return true;
    if (const size_t count = ++name_counts_[name]; count > 1) name += fmt::format(" ({})", count);
    found_files_.push_back({std::move(name), DescribeInstalledFile(path), search_variable, search_directory});
    return true;
  }

  // The programs in ROOT/shims of pyenv, rbenv and the like select a version by the first of these files that
  // exists. The scratch directories are usually below the working directory.
  void AddVersionFiles(const fs::path& root) {
    constexpr std::array kLocalFiles = {std::pair{"pyenv", ".python-version"},
                                        std::pair{"rbenv", ".ruby-version"},
                                        std::pair{"plenv", ".perl-version"}};
    const auto add_file = [&](const fs::path& path) {
      const size_t previous_count = found_files_.size();
      AddFile("version file " + path.string(), path);
      if (found_files_.size() > previous_count) found_files_.back().selects_version = true;
    };
    for (const auto& [manager, file_name] : kLocalFiles) {
      if (root.filename().native().find(manager) == std::string::npos) continue;
      for (fs::path directory = working_directory_; directory.has_relative_path();
           directory = directory.parent_path())
        add_file(directory / file_name);
    }
    add_file(root / "version");
  }

  void AddModuleOptions(const std::vector<std::string>& words) {
    for (size_t index = 1; index < words.size(); ++index) {
      if (words[index - 1] == "-m") imported_names_.insert(words[index].substr(0, words[index].find('.')));
    }
  }

  // A script may change to a directory that it names, or search it for programs and libraries.
  void AddWords(const std::vector<std::string>& words) {
    for (const std::string& word : words) {
      if (!known_words_.insert(word).second) continue;
      std::error_code error;
      if (word.starts_with('/') && fs::is_directory(word, error)) {
        AddDirectory(word);
        AddDirectory(fs::path(word) / "bin");
      } else {
        if (word.starts_with('/') && word.ends_with("/bin/activate"))
          AddDirectory(fs::path(word).parent_path());
        unresolved_words_.push_back(word);
      }
    }
  }

  void AddDirectory(const fs::path& path) {
    std::error_code error;
    if (path.has_relative_path() && fs::is_directory(path, error) && !IsSystemPath(path / "") &&
        std::ranges::count(directories_, path) == 0)
      directories_.push_back(path);
  }

  void ReadScript(const fs::path& name, std::string_view contents) {
    if (contents.size() > kMaxScriptSize) return;
    const std::vector<std::string> words = word_reader_.ListWords(contents, IsShellScript(name, contents));
    AddWords(words);
    AddModuleOptions(words);
    imported_names_.merge(ListImportedNames(contents));
  }

  void ReadInstalledCode(const fs::path& path) {
    const SharedBytes contents = MapFile(path);
    if (IsBinary(AsText(contents))) return binary_paths_.push_back(path);
    AddDirectory(path.parent_path());
    if (path.parent_path().filename() == "shims") AddVersionFiles(path.parent_path().parent_path());
    ReadScript(path, AsText(contents));
  }

  void ReadMemberFile(const InputFile& file) {
    if (!file.is_executable && !HasScriptExtension(file.target)) return;
    const SharedBytes contents = ReadContents(file);
    if (!IsBinary(AsText(contents))) return ReadScript(file.target, AsText(contents));
    if (file.is_inline()) return inline_binaries_.push_back(contents);
    binary_paths_.push_back(locate_file_(file));
  }

  static bool IsUserCode(const fs::path& path) {
    std::error_code error;
    return !IsSystemPath(path) && fs::is_regular_file(path, error) && access(path.c_str(), R_OK) == 0;
  }

  void AddProgram(const fs::path& path, const std::string& search_variable = "") {
    if (path.filename().native().starts_with("python") && access(path.c_str(), X_OK) == 0 &&
        path.filename().native().find_first_not_of("python0123456789.") == std::string::npos)
      python_processes_.insert({{path}});
    if (!IsUserCode(path)) return;
    const bool is_code = HasScriptExtension(path) || (access(path.c_str(), X_OK) == 0 &&
                                                      (IsScript(path) || IsBinary(AsText(MapFile(path)))));
    if (is_code && AddFile("program " + path.filename().string(), path, search_variable, path.parent_path()))
      ReadInstalledCode(path);
  }

  void AddLibrary(const fs::path& path) {
    if (IsUserCode(path))
      AddFile("library " + path.filename().string(), path, "LD_LIBRARY_PATH", path.parent_path());
  }

  void ResolveWord(const fs::path& word) {
    while (const auto file = member_files_.extract(word.filename())) ReadMemberFile(*file.mapped());
    if (word.is_absolute()) {
      AddProgram(word);
    } else if (const std::optional<std::string> path =
                   word.has_parent_path() ? std::nullopt : FindExecutable(word, "/")) {
      AddProgram(*path, "PATH");
    }
    // AddProgram may add directories.
    for (const fs::path& directory : std::vector(directories_))
      AddProgram((directory / word.relative_path()).lexically_normal());
  }

  void AddModules(const PythonProcess& python) {
    std::set<std::string> queried_names;
    for (std::set<std::string> names = imported_names_; !names.empty();) {
      queried_names.insert(names.begin(), names.end());
      for (const fs::path& root : queries_.LocateModules(python, directories_, std::exchange(names, {}))) {
        // Any directory is a namespace package, and a named one may have millions of data files.
        FileSelection modules;
        SelectTree(root, root.filename(), kMaxPackageEntryCount, modules);
        for (const auto& [target, path] : modules.source_paths) {
          if ((!target.ends_with(".py") && !target.ends_with(".so")) || !IsUserCode(path) ||
              !AddFile("Python module " + target, path, "PYTHONPATH", root.parent_path()))
            continue;
          if (target.ends_with(".so")) {
            binary_paths_.push_back(path);
          } else {
            names.merge(ListImportedNames(AsText(MapFile(path))));
          }
        }
      }
      std::erase_if(names, [&](const std::string& name) { return queried_names.contains(name); });
    }
  }

  const fs::path working_directory_;
  const FileLocator& locate_file_;
  CodeQueries queries_;
  ScriptWordReader word_reader_;
  std::multimap<fs::path, const InputFile*> member_files_;  // The unread ones, by their last component.
  std::set<std::string> known_words_, imported_names_;
  std::deque<std::string> unresolved_words_;
  std::vector<fs::path> directories_;
  std::vector<std::string> binary_paths_;
  std::vector<SharedBytes> inline_binaries_;
  std::set<PythonProcess> python_processes_;
  std::set<fs::path> known_paths_, pinned_paths_;
  std::map<std::string, size_t> name_counts_;
  std::vector<InstalledFile> found_files_;
};

}  // namespace

InputFile DescribeInstalledFile(const fs::path& path) {
  InputFile file = fs::exists(path) ? InputFileDescriber().DescribeFile(path, path.filename()) : InputFile();
  file.contents = {};
  file.source_path = path;
  return file;
}

std::vector<InstalledFile> FindInstalledCode(const MemberDefinition& definition, const CommandFiles& files,
                                             const fs::path& working_directory,
                                             const FileLocator& locate_file, const ObservedCode* observed) {
  CodeSearch search(definition, files, working_directory, locate_file);
  if (observed != nullptr) search.AddObservedCode(*observed);
  return search.FindFiles();
}

}  // namespace metacomm
