#include "table/member/live_files.h"

#include <algorithm>
#include <filesystem>

#include "ensemble/observer/logged_inputs.h"
#include "result_log/reader/result_reader.h"
#include "table/input/sha256_digest.h"
#include "table/member/table_resume.h"
#include "wire/directory_layout.h"

namespace metacomm {
namespace {

bool HasReadStagedFile(const std::string& output_directory,
                       const std::function<bool(const ObservedFile&, bool is_origin_site)>& is_match) {
  LoggedInputs inputs(LogDirectory(GetPosixFileSystem(), output_directory + "/" + kResultLogDirectory), {});
  if (const std::optional<LogState> state = ReadLogState(output_directory)) inputs.Refresh(*state);
  bool has_read = false;
  inputs.ForEachRecord([&](const LoggedObservation& record) {
    has_read |= std::ranges::any_of(record.files, [&](const ObservedFile& file) {
      return file.kind == ObservedFile::Kind::kStaged && is_match(file, record.is_origin_site);
    });
  });
  return has_read;
}

// Whether `file` is a proper prefix of `table`, with more than its first line.
bool HasFirstRows(const InputFile& file, std::string_view table) {
  const size_t header_size = table.find('\n');
  return header_size != std::string_view::npos && file.size > header_size + 1 && file.size < table.size() &&
         Sha256Digest(AsBytes(table.substr(0, file.size))).FormatDigest() == file.sha256;
}

}  // namespace

std::vector<std::string> RemoveAddedFiles(MemberDefinition& definition, const MemberDefinition& running) {
  std::vector<std::string> added_targets;
  const auto remove_files = [&](std::vector<InputFile>& files, const std::vector<InputFile>& running_files) {
    std::set<std::string> targets;
    for (const InputFile& file : running_files) targets.insert(file.target);
    std::erase_if(files, [&](const InputFile& file) {
      if (targets.contains(file.target)) return false;
      added_targets.push_back(file.target);
      return true;
    });
  };
  remove_files(definition.shared_inputs, running.shared_inputs);
  remove_files(definition.command_files.staged, running.command_files.staged);
  definition.shared_directories = running.shared_directories;
  definition.shared_links = running.shared_links;
  definition.command_files.directories = running.command_files.directories;
  definition.command_files.links = running.command_files.links;
  return added_targets;
}

void RemoveAddedTableBackups(TableJob& job, const TableJob& running) {
  MemberDefinition& definition = job.definition;
  const std::string table = std::filesystem::is_regular_file(job.table_path) ? ReadFile(job.table_path) : "";
  const auto remove_backups = [&](std::vector<InputFile>& files,
                                  const std::vector<InputFile>& running_files) {
    std::set<std::string> targets;
    for (const InputFile& file : running_files) targets.insert(file.target);
    std::erase_if(files, [&](const InputFile& file) {
      return !targets.contains(file.target) &&
             (file.sha256 == running.table_sha256 || HasFirstRows(file, table));
    });
  };
  remove_backups(definition.shared_inputs, running.definition.shared_inputs);
  remove_backups(definition.command_files.staged, running.definition.command_files.staged);
}

MemberDefinition RestoreStagedTable(const TableJob& job, const TableJob& running) {
  MemberDefinition definition = job.definition;
  const auto restore_table = [&](InputFile& file, const std::vector<InputFile>& running_files) {
    const bool is_backup = file.sha256 == running.table_sha256;
    if (file.sha256 != job.table_sha256 && !is_backup) return;
    const auto earlier = std::ranges::find(running_files, file.target, &InputFile::target);
    if (earlier == running_files.end()) return;
    const bool has_added_rows = job.members.row_count() > running.members.row_count();
    if (earlier->sha256 == running.table_sha256 || (is_backup && has_added_rows && earlier->is_inline()))
      file = *earlier;
  };
  for (InputFile& file : definition.command_files.staged)
    restore_table(file, running.definition.command_files.staged);
  // Workers fetch a large shared input from the master, which keeps only one version.
  for (InputFile& file : definition.shared_inputs) {
    if (file.is_inline()) restore_table(file, running.definition.shared_inputs);
  }
  return definition;
}

std::optional<std::string> FindChangedStagedFile(const TableJob& job, const TableJob& running) {
  const MemberDefinition definition = RestoreStagedTable(job, running);
  for (const auto& [files, running_files] :
       {std::pair(&definition.shared_inputs, &running.definition.shared_inputs),
        std::pair(&definition.command_files.staged, &running.definition.command_files.staged)}) {
    std::set<std::pair<std::string, decltype(InputFile::sha256)>> versions;
    for (const InputFile& file : *running_files) versions.emplace(file.target, file.sha256);
    for (const InputFile& file : *files) {
      if (!versions.contains({file.target, file.sha256})) return file.target;
    }
  }
  return std::nullopt;
}

bool HasReadOtherVersion(const TableJob& job, const std::string& output_directory) {
  const auto find_digest = MakeStagedDigestFinder(job);
  return HasReadStagedFile(output_directory, [&](const ObservedFile& file, bool is_origin_site) {
    return find_digest(file.path, is_origin_site).value_or(file.digest) != file.digest;
  });
}

bool HasOtherSiteReadTable(const TableJob& job, const TableJob& previous,
                           const std::string& output_directory) {
  const auto find_digest = MakeStagedDigestFinder(job),
             find_previous_digest = MakeStagedDigestFinder(previous);
  // The master compares these before it logs the rows.
  const auto find_common_digest = MakeStagedDigestFinder(job, false);
  return HasReadStagedFile(output_directory, [&](const ObservedFile& file, bool is_origin_site) {
    return !find_common_digest(file.path, is_origin_site) &&
           find_previous_digest(file.path, is_origin_site) == file.digest &&
           find_digest(file.path, is_origin_site).value_or(file.digest) != file.digest;
  });
}

}  // namespace metacomm
