#include "table/member/staging/member_inputs.h"

#include <fmt/format.h>
#include <sys/stat.h>

#include <array>
#include <atomic>
#include <cmath>
#include <cstring>
#include <future>
#include <unordered_map>

#include "base/checksum.h"
#include "base/files/file_system.h"
#include "base/quantity.h"
#include "ensemble/identity/fingerprint.h"
#include "ensemble/observer/host_files.h"
#include "ensemble/protocol/input_store.h"
#include "table/input/text.h"
#include "table/member/staging/file_cache.h"
#include "table/output/output_declaration.h"

namespace metacomm {
namespace {

namespace fs = std::filesystem;

constexpr size_t kMaxEntryCount = 100'000;
// Leaves room for the row.
constexpr uint64_t kMaxFileSize = kMaxInputSize - (6 << 20);
// Every site fetches a shared file before its first unit, so that pays only for a file that several rows
// name.
constexpr uint64_t kMaxUnsharedRowCount = 4;
constexpr uint64_t kMinRepeatedFileSize = 4 << 10, kMaxRepeatedSize = uint64_t{4} << 30;
constexpr size_t kMaxRepeatedFileCount = 10'000;
constexpr size_t kMaxCachedChecksumCount = 100'000;

// Many rows may name one file.
uint64_t ComputeCachedChecksum(const std::string& path) {
  thread_local std::map<std::pair<std::string, uint64_t>, uint64_t> checksums;  // By path and stamp.
  if (checksums.size() >= kMaxCachedChecksumCount) checksums.clear();
  const auto [entry, is_new] = checksums.try_emplace({path, ReadFileState(path, true).stamp});
  if (is_new) entry->second = ComputeFileChecksum(path).value_or(0);
  return entry->second;
}

[[noreturn]] void RefuseInput(uint64_t unit_id, const std::string& problem) {
  throw Error(ErrorCode::kInvalidArgument, fmt::format("--input of unit {}: {}", unit_id, problem));
}

// `cp -p`, `mv` and `tar` keep modification times. See TableJob for `has_time_stamps`.
uint64_t StampFiles(uint64_t unit_id, const FileSelection& selection, bool has_time_stamps) {
  ByteWriter writer;
  uint64_t size = 0;
  for (const auto& [target, source_path] : selection.source_paths) {
    struct stat status{};
    if (stat(source_path.c_str(), &status) != 0 || access(source_path.c_str(), R_OK) != 0)
      RefuseInput(unit_id, fmt::format("{}: {}", source_path, std::strerror(errno)));
    writer.WriteString(target);
    writer.WriteVarint(status.st_size);
    if (has_time_stamps) {
      for (const int64_t value : {int64_t{status.st_mtim.tv_sec}, int64_t{status.st_mtim.tv_nsec}})
        writer.WriteVarint(value);
    } else {
      writer.WriteVarint(ComputeCachedChecksum(source_path));
    }
    size += status.st_size + target.size();
  }
  if (!selection.links.empty()) WriteValue(writer, selection.links);
  if (size > kMaxFileSize) {
    RefuseInput(unit_id,
                fmt::format("its files have {}; the limit is {} MiB. Use --shared-input for files that "
                            "members have in common",
                            FormatSize(size), kMaxFileSize >> 20));
  }
  return ComputeChecksum(writer.bytes());
}

// Returns no ranks if all times are equal.
std::vector<uint32_t> RankModificationTimes(const FileSelection& selection) {
  std::map<Duration, std::vector<size_t>> indexes;
  size_t file_count = 0;
  for (const auto& [target, source_path] : selection.source_paths)
    indexes[ReadFileState(source_path, true).modification_time].push_back(file_count++);
  if (indexes.size() < 2) return {};
  std::vector<uint32_t> ranks(file_count);
  uint32_t rank = 0;
  for (const auto& [time, file_indexes] : indexes) {
    for (const size_t index : file_indexes) ranks[index] = rank;
    ++rank;
  }
  return ranks;
}

}  // namespace

Bytes SerializeMemberInput(const LinkedMemberInput& input) {
  Bytes bytes = Serialize(input);
  if (!input.links.empty() || !input.time_ranks.empty())
    std::ranges::copy(Serialize(input.links), std::back_inserter(bytes));
  if (!input.time_ranks.empty()) std::ranges::copy(Serialize(input.time_ranks), std::back_inserter(bytes));
  return bytes;
}

LinkedMemberInput DeserializeMemberInput(ByteView packed) {
  const SharedBytes bytes(nullptr, packed);
  ByteReader reader(bytes);
  LinkedMemberInput input;
  ReadValue(reader, bytes, input);
  if (!reader.remaining().empty()) ReadValue(reader, bytes, input.links);
  if (!reader.remaining().empty()) ReadValue(reader, bytes, input.time_ranks);
  return input;
}

MemberInputOption ParseMemberInputOption(const std::string& text) {
  int brace_depth = 0;
  for (size_t index = text.size(); index-- > 0;) {
    brace_depth += (text[index] == '}') - (text[index] == '{');
    if (text[index] == ':' && brace_depth <= 0) return {text.substr(0, index), text.substr(index + 1)};
  }
  return {text, ""};
}

fs::path GetDefaultTarget(const fs::path& source) {
  fs::path path = source.lexically_normal();
  if (!path.has_filename()) path = path.parent_path();
  return path.empty() || path.is_absolute() || *path.begin() == ".." ? path.filename() : path;
}

fs::path MemberInputTemplate::RenderTarget(uint64_t unit_id, std::span<const std::string_view> cells) const {
  return target ? fs::path(target->Render(unit_id, cells)) : GetDefaultTarget(source.Render(unit_id, cells));
}

std::vector<MemberInputTemplate> ParseMemberInputTemplates(const MemberDefinition& definition) {
  const NameIndex columns(definition.column_names);
  const auto parse_template = [&](const std::string& text) {
    return TextTemplate(text, TextTemplate::Syntax::kBraces, "--input " + text, columns);
  };
  std::vector<MemberInputTemplate> inputs;
  for (const MemberInputOption& option : definition.member_inputs) {
    inputs.push_back({parse_template(option.source)});
    if (!option.target.empty()) inputs.back().target = parse_template(option.target);
  }
  return inputs;
}

LinkedMemberInput UnpackMemberInput(const MemberDefinition& definition, ByteView packed) {
  if (definition.member_inputs.empty()) return {{SharedBytes(nullptr, packed)}};
  return DeserializeMemberInput(packed);
}

Bytes RemoveTimeRanks(ByteView packed) {
  LinkedMemberInput input = DeserializeMemberInput(packed);
  input.time_ranks.clear();
  return SerializeMemberInput(input);
}

std::string ScaleCell(std::string_view cell, double factor) {
  const double value = ParseNumber<double>(cell).value_or(0);
  const bool is_float = std::isnormal(value) && cell.find_first_of(".eE") != std::string_view::npos;
  return is_float ? fmt::format("{:.12g}", value * factor) : std::string(cell);
}

std::string ScalePackedRow(std::string_view packed_row, double factor) {
  std::vector<std::string_view> cells;
  SplitPackedRow(packed_row, cells);
  std::string row;
  for (const std::string_view cell : cells) row.append(ScaleCell(cell, factor)).push_back('\0');
  return row;
}

Bytes ScaleMemberInput(const MemberDefinition& definition, ByteView packed, double factor) {
  LinkedMemberInput input = UnpackMemberInput(definition, packed);
  const std::string row = ScalePackedRow(AsText(input.packed_row), factor);
  input.packed_row = SharedBytes::Copy(AsBytes(row));
  return definition.member_inputs.empty() ? Bytes(row.begin(), row.end()) : SerializeMemberInput(input);
}

uint64_t ComputeInputVersion(const TableJob& job, std::optional<uint64_t> row_count) {
  std::vector<uint64_t> stamps = job.input_stamps;
  if (row_count) stamps.resize(*row_count);
  return ComputeChecksum(Serialize(stamps), ComputeChecksum(AsBytes(FormatJobAttributes(job, row_count)))) |
         1;
}

MemberInputReader::MemberInputReader(const TableJob& job)
    : job_(job), inputs_(ParseMemberInputTemplates(job.definition)) {
  for (const InputFile& file : job.definition.templates) template_targets_.insert(file.target);
}

FileSelection MemberInputReader::SelectSource(const MemberInputTemplate& input, uint64_t unit_id,
                                              std::span<const std::string_view> cells) const {
  const std::string source = input.source.Render(unit_id, cells);
  const fs::path path = fs::path(job_.working_directory) / source;
  const fs::path target = input.RenderTarget(unit_id, cells);
  std::error_code error;
  const fs::file_type type = fs::status(path, error).type();
  FileSelection tree;
  if (type == fs::file_type::regular) {
    tree.source_paths.emplace(NormalizeScratchPath(target.string(), "--input"), path);
    if (template_targets_.contains(tree.source_paths.begin()->first))
      RefuseInput(unit_id, fmt::format("a template also has the target {}", target.string()));
  } else if (type == fs::file_type::directory && !source.empty()) {
    NormalizeScratchPath((target / "*").string(), "--input");
    if (!SelectTree(path, target, kMaxEntryCount, tree, !job_.keeps_input_links))
      RefuseInput(unit_id, fmt::format("{} has more than {} entries", source, kMaxEntryCount));
  } else {
    RefuseInput(unit_id,
                fmt::format("{}: {}", source, error ? error.message() : "expected a file or a directory"));
  }
  return tree;
}

FileSelection MemberInputReader::SelectFiles(uint64_t unit_id) const {
  std::vector<std::string_view> cells;
  SplitPackedRow(job_.members.GetPackedRow(unit_id), cells);
  FileSelection selection;
  for (const MemberInputTemplate& input : inputs_) {
    FileSelection tree = SelectSource(input, unit_id, cells);
    selection.directories.merge(tree.directories);
    if (job_.keeps_input_links) selection.links.merge(tree.links);
    selection.source_paths.merge(tree.source_paths);
    if (!tree.source_paths.empty())
      RefuseInput(unit_id, fmt::format("two files have the target {}", tree.source_paths.begin()->first));
  }
  return selection;
}

uint64_t MemberInputReader::ComputeStamp(uint64_t unit_id) const {
  return StampFiles(unit_id, SelectFiles(unit_id), job_.has_time_stamps);
}

// On a network file system, each file takes a round trip.
std::vector<uint64_t> MemberInputReader::ComputeAllStamps() const {
  constexpr uint64_t kThreadCount = 16;
  std::vector<uint64_t> stamps(job_.members.row_count());
  std::atomic<bool> has_failed = false;
  std::array<std::future<void>, kThreadCount> parts;
  for (uint64_t part = 0; part < kThreadCount; ++part) {
    parts[part] = std::async(std::launch::async, [&, part] {
      const uint64_t end = stamps.size() * (part + 1) / kThreadCount;
      for (uint64_t unit_id = stamps.size() * part / kThreadCount; unit_id < end && !has_failed; ++unit_id)
        stamps[unit_id] = ComputeStamp(unit_id);
    });
  }
  try {
    for (std::future<void>& part : parts) part.get();
  } catch (const std::exception&) {
    has_failed = true;
    throw;
  }
  return stamps;
}

std::map<std::string, RepeatedInput> MemberInputReader::FindRepeatedInputs() const {
  std::map<std::string, RepeatedInput> repeated_inputs;
  std::unordered_map<uint64_t, uint64_t> row_counts;  // By the checksum of the source.
  std::vector<std::string_view> cells;
  uint64_t total_size = 0;
  for (uint64_t unit_id = 0; unit_id < job_.members.row_count(); ++unit_id) {
    SplitPackedRow(job_.members.GetPackedRow(unit_id), cells);
    for (const MemberInputTemplate& input : inputs_) {
      const uint64_t key = ComputeChecksum(AsBytes(input.source.Render(unit_id, cells)));
      if (row_counts[key]++ != kMaxUnsharedRowCount) continue;
      for (const auto& [target, source_path] : SelectSource(input, unit_id, cells).source_paths) {
        const uint64_t size = fs::file_size(source_path);
        if (size < kMinRepeatedFileSize || total_size + size > kMaxRepeatedSize ||
            repeated_inputs.size() == kMaxRepeatedFileCount || repeated_inputs.contains(source_path))
          continue;
        InputFile file = InputFileDescriber().DescribeFile(source_path, target);
        file.contents = {};
        file.source_path = source_path;
        total_size += size;
        repeated_inputs.emplace(source_path, RepeatedInput{unit_id, std::move(file)});
      }
    }
  }
  return repeated_inputs;
}

Bytes MemberInputReader::PackInput(uint64_t unit_id) const {
  const ByteView row = AsBytes(job_.members.GetPackedRow(unit_id));
  if (inputs_.empty()) return {row.begin(), row.end()};
  const FileSelection selection = SelectFiles(unit_id);
  LinkedMemberInput input{
      {{nullptr, row}, selection.directories}, selection.links, RankModificationTimes(selection)};
  for (const auto& [target, source_path] : selection.source_paths) {
    const auto repeated = job_.definition.repeated_inputs.find(source_path);
    if (repeated != job_.definition.repeated_inputs.end() && unit_id >= repeated->second.first_unit_id) {
      const InputFile& file = repeated->second.file;
      input.files.push_back({target, file.is_executable, {}, file.sha256, file.size});
      continue;
    }
    Bytes contents;
    ReadBlocks(source_path, 0, [&](ByteView block) {
      if (contents.size() <= kMaxFileSize) contents.insert(contents.end(), block.begin(), block.end());
    });
    input.files.push_back({target, access(source_path.c_str(), X_OK) == 0, std::move(contents)});
  }
  // The stamp is taken last, so that it also shows a change during the reads.
  if (StampFiles(unit_id, selection, job_.has_time_stamps) != job_.input_stamps.at(unit_id)) {
    std::vector<std::string> sources;
    sources.reserve(inputs_.size());
    std::vector<std::string_view> cells;
    SplitPackedRow(AsText(row), cells);
    for (const MemberInputTemplate& option : inputs_) sources.push_back(option.source.Render(unit_id, cells));
    input = {{.packed_row = input.packed_row,
              .withholding_reason =
                  fmt::format("--input {} was modified after the run started", fmt::join(sources, " or "))}};
  }
  return SerializeMemberInput(input);
}

}  // namespace metacomm
