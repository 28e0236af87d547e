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
// Of a larger file, the size and the modification time count instead of the contents.
constexpr uint64_t kMaxReadSize = 16 << 20;

// Returns 0 if `word` names no file.
uint64_t ComputePathChecksum(const std::string& word, const fs::path& working_directory) {
  FileSelection selection;
  for (const std::string& path : ListPathCandidates(word)) {
    if (IsBelow(fs::path(path).lexically_normal()))
      SelectTree(working_directory / path, path, kMaxEntryCount, selection);
  }
  uint64_t checksum = 0;
  for (const auto& [target, source_path] : selection.source_paths) {
    const uint64_t size = fs::file_size(source_path);
    checksum = ComputeChecksum(Serialize(std::pair(target, size)), checksum);
    checksum =
        size <= kMaxReadSize
            ? ComputeChecksum(MapFile(source_path), checksum)
            : ComputeChecksum(Serialize(fs::last_write_time(source_path).time_since_epoch()), checksum);
  }
  return checksum;
}

}  // namespace

std::vector<uint64_t> ComputeCellFileChecksums(const TableJob& job) {
  const uint64_t row_count = job.members.row_count();
  std::unordered_map<std::string, uint64_t> checksums_by_word;
  std::vector<std::string_view> cells;
  const auto compute_checksum = [&](const TextTemplate& argument, uint64_t row) {
    SplitPackedRow(job.members.GetPackedRow(row), cells);
    const auto [entry, is_new] = checksums_by_word.try_emplace(argument.Render(row, cells));
    if (is_new) entry->second = ComputePathChecksum(entry->first, job.working_directory);
    return entry->second;
  };
  std::vector<uint64_t> checksums;
  for (const TextTemplate& argument :
       ParseCommandTemplate(job.definition.command, job.definition.column_names)) {
    bool names_files = false;
    for (uint64_t row = 0; argument.has_placeholders() && row < std::min(row_count, kSampledRowCount); ++row)
      names_files = names_files || compute_checksum(argument, row) != 0;
    if (!names_files) continue;
    checksums.resize(row_count);
    for (uint64_t row = 0; row < row_count; ++row)
      checksums[row] = 31 * checksums[row] + compute_checksum(argument, row);
  }
  return checksums;
}

}  // namespace metacomm
