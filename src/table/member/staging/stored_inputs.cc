#include "table/member/staging/stored_inputs.h"

#include <filesystem>

#include "table/member/staging/file_cache.h"

namespace metacomm {
namespace {

namespace fs = std::filesystem;

FileCache OpenStore(const std::string& output_directory) {
  return FileCache(fs::absolute(output_directory) / "shared-inputs");
}

}  // namespace

std::map<std::string, SharedFile> ListSharedFiles(const MemberDefinition& definition,
                                                  const std::string& output_directory) {
  std::map<std::string, SharedFile> shared_files;
  // A host needs a file of the command only if the original has changed.
  for (const auto* files : {&definition.shared_inputs, &definition.command_files.staged}) {
    for (const InputFile& file : *files) {
      if (file.is_inline()) continue;
      shared_files.emplace(file.sha256, SharedFile{file.size, files == &definition.shared_inputs,
                                                   [store = OpenStore(output_directory), file] {
                                                     return store.StoreFile(file).path;
                                                   }});
    }
  }
  return shared_files;
}

void StoreInputFiles(const MemberDefinition& definition, const std::string& output_directory) {
  std::set<fs::path> paths;
  for (const auto& [digest, file] : ListSharedFiles(definition, output_directory))
    paths.insert(file.get_path());
  std::error_code is_missing;
  for (const fs::directory_entry& entry :
       fs::directory_iterator(OpenStore(output_directory).directory(), is_missing)) {
    if (!paths.contains(entry.path())) fs::remove(entry.path());
  }
}

void UseStoredInputFiles(MemberDefinition& definition, const std::string& output_directory) {
  const auto shared_files = ListSharedFiles(definition, output_directory);
  for (InputFile& file : definition.shared_inputs) {
    if (!file.is_inline()) file.source_path = shared_files.at(file.sha256).get_path();
  }
}

}  // namespace metacomm
