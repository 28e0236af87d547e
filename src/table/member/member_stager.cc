#include "table/member/member_stager.h"

#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>

#include "base/files/pinned_directory.h"
#include "ensemble/observer/observer.h"

namespace metacomm {
namespace {

namespace fs = std::filesystem;

SharedBytes ReadRepeatedInput(const MemberInput::File& reference, const FileCache& cache) {
  return MapFile(cache.StoreFile({reference.target,
                                  reference.is_executable,
                                  reference.sha256,
                                  {},
                                  reference.size,
                                  "",
                                  {.mode = S_IRUSR}}));
}

// rename(2) compares the mounts before it looks for the file.
bool AreOnDifferentMounts(const fs::path& directory, const fs::path& other_directory) {
  constexpr const char* kName = ".metacomm-missing";
  return rename((directory / kName).c_str(), (other_directory / kName).c_str()) != 0 && errno == EXDEV;
}

// Whether `target` is a path in `word`, or below one, and not only in the directory around it.
bool IsNamedBy(const std::string& word, const fs::path& target) {
  return std::ranges::any_of(ListPathCandidates(word), [&](const fs::path& path) {
    const fs::path relative_path = target.lexically_relative(path.lexically_normal());
    return relative_path == "." || IsBelow(relative_path);
  });
}

}  // namespace

std::string DescribeModifiedCellFile(const std::string& target) {
  return "files that cells name were modified after the run started, such as " + target +
         "; restart the run to use the new versions";
}

MemberStager::MemberStager(const MemberDefinition& definition, const WorkerDirectories& directories,
                           Options options)
    : definition_(definition),
      directories_(directories),
      options_(std::move(options)),
      host_files_(options_.table_directory, 0),
      pinned_files_(definition, options_.site_name, options_.working_directory, options_.cache,
                    options_.revision_key),
      input_templates_(ParseMemberInputTemplates(definition)) {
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

void MemberStager::PinFiles() {
  pinned_files_.PinFiles();
  if (options_.cache == nullptr || has_chosen_sharing_) return;
  std::vector<const InputFile*> files;
  for (const auto* common_files : {&definition_.shared_inputs, &command_files().staged}) {
    for (const InputFile& file : *common_files) files.push_back(&file);
  }
  sharing_ = ChooseSharedInodes(std::move(files), options_.scratch_root, Observer::GetInstance().is_active());
  if (!sharing_.targets.empty()) OpenScratchCache();
  has_chosen_sharing_ = true;
}

void MemberStager::OpenScratchCache() {
  const FileCache& site_cache = *options_.cache;
  const uint64_t key = ComputePathKey(site_cache.directory());
  fs::create_directories(ResolvePinnedPath(options_.scratch_root));
  if (!AreOnDifferentMounts(site_cache.directory(), options_.scratch_root)) return;
  // A copy is found again only by a listing.
  if (access(options_.scratch_root.c_str(), R_OK) != 0) return;
  directories_.AcquireSharedDirectory(key);
  // Half of the space is left to the members' outputs. Other sites and hosts may be about to copy too. The
  // lock file shows that another worker has begun this copy.
  const uint64_t total_size = sharing_.size * directories_.CountSharedDirectories();
  if (total_size > fs::space(options_.scratch_root).available / 2 &&
      !fs::exists(directories_.GetSharedPath(key) + "/lock"))
    return directories_.ReleaseSharedDirectories();
  scratch_cache_.emplace(directories_.GetSharedPath(key),
                         [&site_cache](const InputFile& file, uint64_t offset, const BlockConsumer& consume) {
                           ReadBlocks(site_cache.StoreFile(file), offset, consume);
                         });
}

const FileCache* MemberStager::FindLinkCache(const InputFile& file) const {
  if (!sharing_.targets.contains(file.target)) return nullptr;
  return scratch_cache_ ? &*scratch_cache_ : options_.cache;
}

void MemberStager::StoreCommonFiles() {
  PinFiles();
  std::vector<const InputFile*> copied_files;
  for (const InputFile& file : definition_.shared_inputs) {
    if (const FileCache* cache = FindLinkCache(file)) {
      cache->StoreLinkedFile(file);
    } else if (!file.is_inline()) {
      copied_files.push_back(&file);
    }
  }
  if (!copied_files.empty()) options_.cache->StoreFiles(std::move(copied_files));
}

void MemberStager::StopSharing(const std::string& target) {
  sharing_.targets.erase(target);
  LogMessage("a member modified " + target + "; from now on, each member gets a copy of it");
}

void MemberStager::StageCellFiles(const std::string& word, ScratchDirectory& scratch, CommandLine& command) {
  FileSelection selection;
  SelectMemberFiles(word, options_.working_directory, selection);
  std::set<std::string> targets;
  for (const auto& [target, source_path] : selection.source_paths) targets.insert(target);
  scratch.AddLinks(selection.links, targets);
  for (const auto& [target, source_path] : selection.source_paths) {
    const std::string resolved_path = host_files_.ResolvePath(source_path, true);
    const FileState source = host_files_.ReadState(resolved_path);
    const bool is_new = !scratch.HasTarget(target);
    const bool is_copied = scratch.AddCopy(target, source_path);
    if (!is_copied && !(is_new && scratch.IsBehindLink(target))) continue;
    if (pinned_files_.IsModified(source_path)) {
      if (IsNamedBy(word, target)) throw ModifiedFileError(DescribeModifiedCellFile(target));
      command.modified_targets.insert(target);
    }
    // The digest is that of the copy, unless the source has provably stayed the same.
    uint64_t digest = host_files_.ComputeDigest(source);
    if (is_copied && host_files_.ReadState(resolved_path).stamp != source.stamp)
      digest = host_files_.ComputeDigest(host_files_.ReadState(scratch.path() + '/' + target));
    command.cell_files[target] = {ObservedFile::Kind::kData, fs::path(source_path).lexically_normal(), digest,
                                  source.stamp};
  }
  for (const std::string& target : selection.directories) scratch.AddDirectory(target);
}

MemberStager::CommandLine MemberStager::StageMember(uint64_t unit_id, std::span<const std::string_view> cells,
                                                    const LinkedMemberInput& input, ScratchDirectory& scratch,
                                                    RetainedTree* retained_tree) {
  PinFiles();
  const CommandFiles& files = command_files();
  if (retained_tree != nullptr && has_chosen_sharing_ &&
      !(definition_.shared_inputs.empty() && files.staged.empty()))
    scratch.UseRetainedTree(*retained_tree, sharing_.space_per_processor);
  // The more specific a file is to the member, the earlier it takes its target.
  for (size_t index = 0; index < file_templates_.size(); ++index) {
    const InputFile& file = definition_.templates[index];
    scratch.AddContents(file.target, AsBytes(file_templates_[index].Render(unit_id, cells)),
                        file.is_executable);
  }
  if (input.add_upstream_files) input.add_upstream_files(scratch);
  std::set<std::string> targets;
  if (!input.links.empty() || !definition_.shared_links.empty() || !files.links.empty()) {
    for (const MemberInput::File& file : input.files) targets.insert(file.target);
    for (const auto* common_files : {&definition_.shared_inputs, &files.staged}) {
      for (const InputFile& file : *common_files) targets.insert(file.target);
    }
  }
  scratch.AddLinks(input.links, targets);
  for (size_t index = 0; index < input.files.size(); ++index) {
    const MemberInput::File& file = input.files[index];
    const SharedBytes contents =
        file.sha256.empty() ? file.contents : ReadRepeatedInput(file, *options_.cache);
    // A file or directory that --input names itself may be an output too, which the model updates in place.
    const auto names_file = [&](const MemberInputTemplate& option) {
      const std::string target = (option.RenderTarget(unit_id, cells) / "").lexically_normal().parent_path();
      return scratch.IsReserved(target) && (file.target + '/').starts_with(target + '/');
    };
    if (std::ranges::count(definition_.member_inputs, file.target, &MemberInputOption::target) > 0 ||
        (scratch.IsReserved(file.target) && std::ranges::any_of(input_templates_, names_file))) {
      scratch.AddContents(file.target, contents, file.is_executable);
    } else {
      if (!input.time_ranks.empty() && !scratch.HasTarget(file.target))
        scratch.RankOwnFile(file.target, input.time_ranks.at(index));
      scratch.AddDirectoryEntry(file.target, contents, file.is_executable);
    }
  }
  for (const InputLinks* links : {&definition_.shared_links, &files.links})
    scratch.AddLinks(*links, targets, input.directories);
  for (const auto* common_files : {&definition_.shared_inputs, &files.staged}) {
    for (const InputFile& file : *common_files)
      scratch.AddInputFile(file, FindLinkCache(file), sharing_.has_space);
  }
  if (std::vector<std::string> paths = scratch.ListSharedPaths(); !paths.empty())
    Observer::GetInstance().SetSharedInodes({std::move(paths), sharing_.has_space, scratch.path()});
  for (const auto* directories : {&input.directories, &definition_.shared_directories, &files.directories}) {
    for (const std::string& target : *directories) scratch.AddDirectory(target);
  }

  CommandLine command{files.executable, files.program};
  const auto replace_word = [&](std::string& word) {
    if (const auto entry = files.replaced_words.find(word); entry != files.replaced_words.end())
      word = entry->second;
  };
  std::ranges::for_each(command.arguments, replace_word);
  for (const TextTemplate& argument : argument_templates_) {
    const auto list = input.argument_lists.find(argument.FindSoleColumn().value_or(SIZE_MAX));
    for (std::string word :
         list != input.argument_lists.end() ? list->second : std::vector{argument.Render(unit_id, cells)}) {
      if (!argument.has_placeholders()) {
        replace_word(word);
      } else if (!scratch.HasTarget(word)) {
        StageCellFiles(word, scratch, command);
      }
      command.arguments.push_back(std::move(word));
    }
  }
  scratch.DateOwnFiles();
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
