#include "table/member/staging/cell_files.h"

#include <algorithm>
#include <unordered_map>

#include "base/checksum.h"
#include "table/input/text_template.h"
#include "table/member/staging/checked_file.h"
#include "table/member/staging/named_files.h"

namespace metacomm {
namespace {

namespace fs = std::filesystem;

// Most arguments are numbers, and looking for 2 million of those as files would take seconds.
constexpr uint64_t kSampledRowCount = 100;
constexpr size_t kMaxEntryCount = 100'000;
constexpr uint64_t kMaxReadSize = 16 << 20;

// Both are 0 for a word that names no file.
struct PathChecksums {
  uint64_t of_contents = 0;
  // As in table.bin up to version 3, it has the modification time of a file above kMaxReadSize instead.
  uint64_t of_times = 0;
};

PathChecksums ComputePathChecksums(const std::string& word, const fs::path& working_directory) {
  FileSelection selection;
  for (const std::string& path : ListPathCandidates(word)) {
    if (IsBelow(fs::path(path).lexically_normal()))
      SelectTree(working_directory / path, path, kMaxEntryCount, selection);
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

}  // namespace

void ComputeCellFileChecksums(TableJob& job) {
  const uint64_t row_count = job.members.row_count();
  std::unordered_map<std::string, PathChecksums> checksums_by_word;
  std::vector<std::string_view> cells;
  const auto compute_checksum = [&](const TextTemplate& argument, uint64_t row) {
    SplitPackedRow(job.members.GetPackedRow(row), cells);
    const auto [entry, is_new] = checksums_by_word.try_emplace(argument.Render(row, cells));
    if (is_new) entry->second = ComputePathChecksums(entry->first, job.working_directory);
    return entry->second;
  };
  for (const TextTemplate& argument :
       ParseCommandTemplate(job.definition.command, job.definition.column_names)) {
    bool names_files = false;
    for (uint64_t row = 0; argument.has_placeholders() && row < std::min(row_count, kSampledRowCount); ++row)
      names_files = names_files || compute_checksum(argument, row).of_contents != 0;
    if (!names_files) continue;
    job.cell_file_checksums.resize(row_count);
    job.cell_content_checksums.resize(row_count);
    for (uint64_t row = 0; row < row_count; ++row) {
      const PathChecksums checksums = compute_checksum(argument, row);
      job.cell_file_checksums[row] = 31 * job.cell_file_checksums[row] + checksums.of_times;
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
