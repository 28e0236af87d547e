#include "table/input/logged_table.h"

#include <filesystem>
#include <nlohmann/json.hpp>

#include "base/files/file_system.h"
#include "table/input/text.h"
#include "wire/directory_layout.h"

namespace metacomm {
namespace {

namespace fs = std::filesystem;

enum class Similarity : uint8_t { kOtherRows, kSameRows, kEqual };

Similarity CompareWithLog(const TableJob& job, const std::string& attributes) {
  try {
    const AttributeComparison comparison = CompareJobAttributes(job, attributes);
    if (!comparison.stored_row_checksum.empty()) return Similarity::kOtherRows;
    return comparison.differences.empty() && comparison.shared_input_differences.empty()
               ? Similarity::kEqual
               : Similarity::kSameRows;
  } catch (const Error&) {
    return Similarity::kOtherRows;
  }
}

}  // namespace

ResultChecks ResultChecks::Subtract(const ResultChecks& applied) const {
  return {command == applied.command ? "" : command,
          requires_finite_values && !applied.requires_finite_values};
}

ResultChecks GetResultChecks(const MemberDefinition& definition) {
  return {definition.check_command, definition.requires_finite_values};
}

std::string FormatLoggedAttributes(const TableJob& job) {
  nlohmann::json checks = {{"check", EscapeUnprintable(job.definition.check_command)},
                           {"require_finite", job.definition.requires_finite_values}};
  if (job.definition.reader_version != kFirstReaderVersion)
    checks[kReaderVersionKey] = job.definition.reader_version;
  // The two objects are joined as text, which keeps the order of the keys.
  std::string attributes = FormatJobAttributes(job);
  attributes.back() = ',';
  return attributes + checks.dump().substr(1);
}

std::optional<ResultChecks> ListAddedChecks(const TableJob& job, const std::string& attributes) {
  const auto stored = nlohmann::json::parse(attributes);
  if (!stored.contains("check")) return std::nullopt;
  const ResultChecks checks = GetResultChecks(job.definition);
  const bool has_same_command = stored.at("check") == EscapeUnprintable(checks.command);
  return checks.Subtract({has_same_command ? checks.command : "", stored.at("require_finite")});
}

std::optional<StoredTable> LoadLoggedTable(const std::string& output_directory,
                                           const std::string& attributes) {
  std::optional<StoredTable> best;
  Similarity best_similarity = Similarity::kOtherRows;
  for (const bool is_previous : {true, false}) {
    std::optional<TableJob> job;
    try {
      job = LoadTableJob(is_previous ? output_directory + "/" + kPreviousTableDirectory : output_directory);
    } catch (const Error&) {
      if (!is_previous && !best) throw;
    }
    if (!job) continue;
    if (!is_previous && !best) return StoredTable{std::move(*job)};
    const Similarity similarity = CompareWithLog(*job, attributes);
    if (best && similarity <= best_similarity) continue;
    best = {std::move(*job), is_previous};
    best_similarity = similarity;
    if (similarity == Similarity::kEqual) break;
  }
  return best;
}

void KeepPreviousTable(const std::string& output_directory) {
  const fs::path directory = fs::path(output_directory) / kPreviousTableDirectory;
  const fs::path path = fs::path(output_directory) / kTableFile;
  GetPosixFileSystem().CreateDirectories(directory);
  fs::remove(directory / kTableFile);
  // A running master may read table.bin meanwhile.
  std::error_code has_no_links;
  fs::create_hard_link(path, directory / kTableFile, has_no_links);
  if (has_no_links) fs::rename(path, directory / kTableFile);
  GetPosixFileSystem().SyncDirectory(directory);
}

}  // namespace metacomm
