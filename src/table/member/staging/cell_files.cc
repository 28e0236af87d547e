#include "table/member/staging/cell_files.h"

#include <algorithm>
#include <bitset>
#include <unordered_map>
#include <unordered_set>

#include "base/checksum.h"
#include "table/input/text_template.h"
#include "table/member/staging/checked_file.h"
#include "table/member/staging/named_files.h"

namespace metacomm {
namespace {

namespace fs = std::filesystem;

// TableJob::cell_file_checksums has only the arguments that name a file in one of these first rows.
constexpr uint64_t kSampledRowCount = 100;
constexpr size_t kMaxCellEntryCount = 100'000;
constexpr uint64_t kMaxReadSize = 16 << 20;

// Both are 0 for a word that names no file.
struct PathChecksums {
  uint64_t of_contents = 0;
  // As in table.bin up to version 3, it has the modification time of a file above kMaxReadSize instead.
  uint64_t of_times = 0;
};

PathChecksums ComputePathChecksums(const std::string& word, const TableJob& job) {
  FileSelection selection;
  for (const std::string& path : ListPathCandidates(word)) {
    if (IsBelow(fs::path(path).lexically_normal()))
      SelectTree(fs::path(job.working_directory) / path, path, kMaxCellEntryCount, selection,
                 !job.keeps_input_links);
  }
  PathChecksums checksums;
  for (const auto& [target, source_path] : selection.source_paths) {
    const uint64_t size = fs::file_size(source_path);
    const Bytes header = Serialize(std::pair(target, size));
    const SharedBytes contents = MapFile(source_path);
    const Bytes time = Serialize(fs::last_write_time(source_path).time_since_epoch());
    checksums = {ComputeChecksum(contents, ComputeChecksum(header, checksums.of_contents)),
                 ComputeChecksum(size <= kMaxReadSize ? contents.view() : ByteView(time),
                                 ComputeChecksum(header, checksums.of_times))};
  }
  return checksums;
}

// Most arguments are numbers, and asking the file system for 2 million of those would take seconds.
class DirectoryEntries {
 public:
  explicit DirectoryEntries(const fs::path& directory) {
    for (const fs::directory_entry& entry :
         fs::directory_iterator(directory, fs::directory_options::skip_permission_denied)) {
      const std::string& name = *names_.insert(entry.path().filename()).first;
      first_bytes_.set(static_cast<uint8_t>(name[0]));
    }
    first_bytes_.set('.');
  }

  bool MayNameFile(std::string_view word) const {
    if (word.empty() ||
        (!first_bytes_[static_cast<uint8_t>(word[0])] && word.find('=') == std::string_view::npos))
      return false;
    return std::ranges::any_of(ListPathCandidates(std::string(word)), [&](const std::string& path) {
      return path.starts_with("./") || names_.contains(path.substr(0, path.find('/')));
    });
  }

 private:
  std::unordered_set<std::string> names_;
  std::bitset<256> first_bytes_;  // Of the names, and of "./".
};

}  // namespace

void ComputeCellFileChecksums(TableJob& job) {
  const uint64_t row_count = job.members.row_count();
  std::unordered_map<std::string, PathChecksums> checksums_by_word;
  const DirectoryEntries entries(job.working_directory);
  std::vector<std::string_view> cells;
  const auto compute_checksum = [&](const TextTemplate& argument, uint64_t row) {
    // A stage's upstream fields are not known yet.
    if (const std::optional<size_t> column = argument.FindSoleColumn();
        column && (*column >= job.members.column_names().size() ||
                   !entries.MayNameFile(job.members.GetCell(row, *column))))
      return PathChecksums();
    SplitPackedRow(job.members.GetPackedRow(row), cells);
    cells.resize(job.definition.column_names.size());
    std::string word = argument.Render(row, cells);
    if (!entries.MayNameFile(word)) return PathChecksums();
    const auto [entry, is_new] = checksums_by_word.try_emplace(std::move(word));
    if (is_new) entry->second = ComputePathChecksums(entry->first, job);
    return entry->second;
  };
  for (const TextTemplate& argument :
       ParseCommandTemplate(job.definition.command, job.definition.column_names)) {
    if (!argument.has_placeholders()) continue;
    bool is_in_sample = false;
    for (uint64_t row = 0; row < std::min(row_count, kSampledRowCount); ++row)
      is_in_sample = is_in_sample || compute_checksum(argument, row).of_contents != 0;
    for (uint64_t row = 0; row < row_count; ++row) {
      const PathChecksums checksums = compute_checksum(argument, row);
      if (checksums.of_contents == 0 && !is_in_sample) continue;
      job.cell_file_checksums.resize(row_count);
      job.cell_content_checksums.resize(row_count);
      if (is_in_sample) job.cell_file_checksums[row] = 31 * job.cell_file_checksums[row] + checksums.of_times;
      if (checksums.of_contents != 0)
        job.cell_content_checksums[row] = 31 * job.cell_content_checksums[row] + checksums.of_contents;
    }
  }
}

bool HaveDifferentCellFiles(const TableJob& job, const TableJob& previous, uint64_t row) {
  const auto member = previous.cell_content_checksums.empty() ? &TableJob::cell_file_checksums
                                                              : &TableJob::cell_content_checksums;
  return row < std::min((job.*member).size(), (previous.*member).size()) &&
         (job.*member)[row] != (previous.*member)[row];
}

}  // namespace metacomm
