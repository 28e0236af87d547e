#include "table/member/member_stager.h"

#include <algorithm>

namespace metacomm {
namespace {

SharedBytes ReadRepeatedInput(const MemberInput::File& reference, const FileCache& cache) {
  const InputFile file{reference.target, reference.is_executable, reference.sha256, {}, reference.size};
  const std::string path = cache.StoreFile(file).path;
  Bytes contents;
  contents.reserve(file.size);
  ReadBlocks(path, 0, [&](ByteView block) { contents.insert(contents.end(), block.begin(), block.end()); });
  // A shared input with the same contents is a link to this copy.
  if (!FileCache::IsIntact(file, path))
    throw Error(ErrorCode::kSystem, path + " was modified while it was read");
  return contents;
}

}  // namespace

MemberStager::MemberStager(const MemberDefinition& definition, const std::string& site_name,
                           std::filesystem::path working_directory, const FileCache* cache,
                           uint64_t revision_key)
    : definition_(definition),
      working_directory_(std::move(working_directory)),
      cache_(cache),
      pinned_files_(definition, site_name, working_directory_, cache, revision_key) {
  const NameIndex columns(definition.column_names);
  argument_templates_ = ParseCommandTemplate(definition.command, columns);
  argument_templates_.erase(argument_templates_.begin());
  for (const InputFile& file : definition.templates) {
    file_templates_.emplace_back(AsText(file.contents), TextTemplate::Syntax::kFile, file.target, columns);
  }
}

bool MemberStager::HasArgumentPlaceholders() const {
  return std::ranges::any_of(argument_templates_, &TextTemplate::has_placeholders);
}

void MemberStager::StoreCommonFiles() {
  pinned_files_.PinFiles();
  for (const InputFile& file : definition_.shared_inputs) {
    if (!file.is_inline()) cache_->StoreFile(file);
  }
}

MemberStager::CommandLine MemberStager::StageMember(uint64_t unit_id, std::span<const std::string_view> cells,
                                                    const MemberInput& input, ScratchDirectory& scratch) {
  pinned_files_.PinFiles();
  const CommandFiles& files = command_files();
  // The more specific a file is to the member, the earlier it takes its target.
  for (size_t index = 0; index < file_templates_.size(); ++index) {
    const InputFile& file = definition_.templates[index];
    scratch.AddContents(file.target, AsBytes(file_templates_[index].Render(unit_id, cells)),
                        file.is_executable);
  }
  for (const MemberInput::File& file : input.files) {
    const SharedBytes contents = file.sha256.empty() ? file.contents : ReadRepeatedInput(file, *cache_);
    // A file that --input names itself may be an output too, which the model updates in place.
    if (std::ranges::count(definition_.member_inputs, file.target, &MemberInputOption::target) > 0) {
      scratch.AddContents(file.target, contents, file.is_executable);
    } else {
      scratch.AddDirectoryEntry(file.target, contents, file.is_executable);
    }
  }
  const std::string executable_target = std::filesystem::path(files.executable).lexically_normal();
  for (const auto* common_files : {&definition_.shared_inputs, &files.staged}) {
    for (const InputFile& file : *common_files) {
      if (file.target == executable_target) {
        scratch.AddExecutable(file);
      } else {
        scratch.AddInputFile(file);
      }
    }
  }
  for (const auto* directories : {&input.directories, &definition_.shared_directories, &files.directories}) {
    for (const std::string& target : *directories) scratch.AddDirectory(target);
  }

  CommandLine command{files.executable, files.program};
  for (const TextTemplate& argument : argument_templates_) {
    const std::string& word = command.arguments.emplace_back(argument.Render(unit_id, cells));
    if (!argument.has_placeholders() || scratch.HasTarget(word)) continue;
    FileSelection selection;
    SelectMemberFiles(word, working_directory_, selection);
    for (const auto& [target, source_path] : selection.source_paths) {
      if (scratch.AddCopy(target, source_path) && pinned_files_.IsModified(source_path)) {
        // The master records a site's latest refusal for all refused units, so it must hold for any of them.
        throw ModifiedFileError("files that cells name were modified after the run started, such as " +
                                target + "; restart the run to use the new versions");
      }
    }
    for (const std::string& target : selection.directories) scratch.AddDirectory(target);
  }
  for (size_t index = 0; index < command.arguments.size(); ++index) {
    if (index >= files.program.size() && argument_templates_[index - files.program.size()].has_placeholders())
      continue;
    const auto replacement = files.replaced_words.find(command.arguments[index]);
    if (replacement != files.replaced_words.end()) command.arguments[index] = replacement->second;
  }
  command.executable_digest = FindExecutableDigest();
  return command;
}

std::string MemberStager::FindExecutableDigest() const {
  const CommandFiles& files = command_files();
  if (const InputFile* file = definition_.FindInputFile(files.executable)) return file->sha256;
  const std::string target = std::filesystem::path(files.executable).lexically_normal();
  if (const auto file = std::ranges::find(files.staged, target, &InputFile::target);
      file != files.staged.end())
    return file->sha256;
  const bool is_installed =
      !files.installed.empty() && files.installed[0].file.source_path == files.executable;
  return is_installed ? files.installed[0].file.sha256 : "";
}

}  // namespace metacomm
