#include "table/member/staging/stored_inputs.h"

#include <filesystem>

namespace metacomm {
namespace {

namespace fs = std::filesystem;

FileCache OpenStore(const std::string& output_directory, const FileCache::Source& remote_source = {}) {
  return FileCache(fs::absolute(output_directory) / "shared-inputs", remote_source);
}

struct LargeFile {
  const InputFile* file = nullptr;
  bool is_shared_input = false;  // A host needs a file of the command only if the original has changed.
};

// By digest.
std::map<std::string, LargeFile> ListLargeFiles(const MemberDefinition& definition) {
  std::map<std::string, LargeFile> large_files;
  for (const auto* files : {&definition.shared_inputs, &definition.command_files.staged}) {
    for (const InputFile& file : *files) {
      if (!file.is_inline())
        large_files.emplace(file.sha256, LargeFile{&file, files == &definition.shared_inputs});
    }
  }
  for (const auto& [source_path, input] : definition.repeated_inputs)
    large_files.emplace(input.file.sha256, LargeFile{&input.file}).first->second.is_shared_input = true;
  return large_files;
}

}  // namespace

void AddStoredFiles(const MemberDefinition& definition, MemberDefinition& files) {
  for (const auto& [digest, large] : ListLargeFiles(definition))
    (large.is_shared_input ? files.shared_inputs : files.command_files.staged).push_back(*large.file);
}

std::map<std::string, SharedFile> ListSharedFiles(const MemberDefinition& definition,
                                                  const std::string& output_directory) {
  std::map<std::string, SharedFile> shared_files;
  for (const auto& [digest, large] : ListLargeFiles(definition)) {
    shared_files.emplace(digest, SharedFile{large.file->size, large.is_shared_input,
                                            [store = OpenStore(output_directory), file = *large.file] {
                                              return store.StoreFile(file);
                                            }});
  }
  return shared_files;
}

uint64_t GetUnstoredSize(const MemberDefinition& definition, const std::string& output_directory) {
  const FileCache store = OpenStore(output_directory);
  uint64_t size = 0;
  for (const auto& [digest, large] : ListLargeFiles(definition))
    size += store.HasFile(*large.file) ? 0 : large.file->size;
  return size;
}

void StoreInputFiles(const MemberDefinition& definition, const std::string& output_directory,
                     const FileCache::Source& remote_source) {
  const FileCache store = OpenStore(output_directory, remote_source);
  std::vector<const InputFile*> files;
  for (const auto& [digest, large] : ListLargeFiles(definition)) files.push_back(large.file);
  store.StoreFiles(std::move(files));
  fs::remove(store.directory() + "/lock");
}

void RemoveOtherInputFiles(const MemberDefinition& definition, const std::string& output_directory) {
  constexpr size_t kDigestSize = 64;
  const std::map<std::string, LargeFile> large_files = ListLargeFiles(definition);
  std::error_code is_missing;
  for (const fs::directory_entry& entry :
       fs::directory_iterator(OpenStore(output_directory).directory(), is_missing)) {
    // The directory may be the user's too. Each name of FileCache but that of its lock starts with a SHA-256.
    const std::string name = entry.path().filename();
    const bool is_copy = (name + '.').find_first_not_of("0123456789abcdef") == kDigestSize;
    if (is_copy && !large_files.contains(name.substr(0, kDigestSize))) fs::remove(entry.path());
  }
}

void UseStoredInputFiles(MemberDefinition& definition, const std::string& output_directory) {
  const auto shared_files = ListSharedFiles(definition, output_directory);
  for (InputFile& file : definition.shared_inputs) {
    if (!file.is_inline()) file.source_path = shared_files.at(file.sha256).get_path();
  }
}

}  // namespace metacomm
