#include "table/input/table_job.h"

#include <fmt/format.h>
#include <sys/stat.h>
#define XXH_INLINE_ALL
#include <xxhash.h>

#include <filesystem>
#include <fstream>
#include <nlohmann/json.hpp>
#include <utility>

#include "base/checksum.h"
#include "base/files/file_parts.h"
#include "base/files/file_version.h"
#include "table/input/series_output.h"
#include "table/input/text.h"
#include "wire/directory_layout.h"

namespace metacomm {
namespace {

// The file is this signature, the serialized TableJob, and the checksum of both (8 bytes).
constexpr std::string_view kSignature = "metacomm table 4\n";
constexpr std::string_view kStudySignature = "metacomm table S\n";
constexpr std::string_view kVersion3Signature = "metacomm table 3\n";
constexpr std::string_view kVersion2Signature = "metacomm table 2\n";
constexpr std::string_view kVersion1Signature = "metacomm table 1\n";
constexpr std::string_view kAttributePrefix = R"({"table_version":1,)";

using Json = nlohmann::ordered_json;

std::string GetTableJobPath(const std::string& output_directory) {
  return output_directory + "/" + kTableFile;
}

bool HasTableFilePrefix(const std::string& directory, std::string_view expected_prefix) {
  const std::string path = GetTableJobPath(directory);
  std::error_code error;
  if (!std::filesystem::is_regular_file(path, error)) return false;
  std::string prefix(expected_prefix.size(), '\0');
  std::ifstream(path).read(prefix.data(), static_cast<std::streamsize>(prefix.size()));
  return prefix == expected_prefix;
}

// Passes the members of a MemberDefinition or CommandFiles that METACOMM_FIELDS omits to `visit`.
template <typename T>
void VisitMetadata(T& value, const auto& visit) {
  if constexpr (std::is_same_v<std::remove_const_t<T>, CommandFiles>) {
    for (auto& file : value.staged) visit(file.metadata);
    visit(value.links);
  } else {
    for (auto* files : {&value.templates, &value.shared_inputs}) {
      for (auto& file : *files) visit(file.metadata);
    }
    for (auto& [source_path, input] : value.repeated_inputs) visit(input.file.metadata);
    visit(value.shared_links);
    VisitMetadata(value.command_files, visit);
  }
}

template <typename T>
void VisitAudiences(T& value, const auto& visit) {
  VisitMetadata(value, [&]<typename Field>(Field& field) {
    if constexpr (std::is_same_v<std::remove_const_t<Field>, FileMetadata>) visit(field.audience);
  });
}

template <typename T>
void ReadAudiences(ByteReader& reader, T& value) {
  if (!reader.remaining().empty())
    VisitAudiences(value, [&](Audience& audience) { ReadValue(reader, {}, audience); });
}

void WriteReaderSettings(ByteWriter& writer, const MemberDefinition& definition) {
  WriteValue(writer, definition.reader_version);
  WriteValue(writer, definition.is_stage);
}

void ReadReaderSettings(ByteReader& reader, MemberDefinition& definition) {
  if (reader.remaining().empty()) return;
  ReadValue(reader, {}, definition.reader_version);
  ReadValue(reader, {}, definition.is_stage);
}

std::filesystem::perms GetCopyPermissions(const FileMetadata& source, const CopyDirectory& directory) {
  return static_cast<std::filesystem::perms>(source.mode & directory.GetAllowedMode(source.audience));
}

// Returns those that the file at `path` grants to table.bin. It may be gone when that is written again.
std::filesystem::perms ReadCopyPermissions(const std::string& path, const std::string& output_directory) {
  for (const std::string& source : {path, GetTableJobPath(output_directory)}) {
    if (std::error_code error; std::filesystem::exists(source, error))
      return GetCopyPermissions(ReadFileMetadata(source), CopyDirectory(output_directory));
  }
  return std::filesystem::perms::all;
}

// Returns the permissions that the table and the sources of all contents in `job` grant to table.bin.
std::filesystem::perms IntersectPermissions(const TableJob& job, const std::string& output_directory) {
  const MemberDefinition& definition = job.definition;
  const CopyDirectory directory(output_directory);
  std::filesystem::perms permissions = ReadCopyPermissions(
      job.table_path.empty() ? "" : std::filesystem::path(job.working_directory) / job.table_path,
      output_directory);
  for (const auto* files :
       {&definition.templates, &definition.shared_inputs, &definition.command_files.staged}) {
    for (const InputFile& file : *files) {
      if (!file.contents.empty() && file.metadata.mode != 0)
        permissions &= GetCopyPermissions(file.metadata, directory);
    }
  }
  return permissions;
}

// Version 1 has the contents of every file, and ends MemberDefinition and TableJob earlier.
TableJob ParseVersion1Job(const SharedBytes& bytes) {
  ByteReader reader(bytes);
  const auto read = [&](auto&... fields) { (ReadValue(reader, bytes, fields), ...); };
  TableJob job;
  MemberDefinition& definition = job.definition;
  definition.counts_empty_footer_lines = false;
  definition.reader_version = kFirstReaderVersion;
  read(job.table_path, job.table_sha256, job.working_directory, definition.column_names, definition.command,
       definition.site_programs, definition.output_abis);
  for (std::vector<InputFile>* files : {&definition.templates, &definition.shared_inputs}) {
    for (uint64_t count = reader.ReadVarint(); count > 0; --count) {
      InputFile& file = files->emplace_back();
      read(file.target, file.is_executable, file.sha256, file.contents);
      file.size = file.contents.size();
    }
  }
  read(definition.outputs, definition.failure_files, definition.check_command, definition.timeout,
       definition.requires_finite_values, definition.discards_standard_output, definition.scratch_directory,
       job.members);
  return job;
}

// The contents of table.bin. It refers to the rows of tables, which must outlive it, and copies the rest.
class TableFileWriter {
 public:
  ByteWriter& writer() { return writer_; }

  template <typename T>
  void WriteField(const T& value) {
    WriteValue(writer_, value);
  }
  void WriteField(const MemberTable& table) {
    table.WriteHeader(writer_);
    parts_.emplace_back(std::exchange(writer_, {}).TakeBytes());
    parts_.emplace_back(nullptr, AsBytes(table.GetPackedRows()));
  }

  std::vector<ByteView> ListParts() {
    std::vector<ByteView> parts(parts_.begin(), parts_.end());
    parts.emplace_back(writer_.bytes());
    return parts;
  }

 private:
  std::vector<SharedBytes> parts_;
  ByteWriter writer_;  // Of the last part.
};

void WriteJob(TableFileWriter& file, const TableJob& job) {
  std::apply([&](const auto&... fields) { (file.WriteField(fields), ...); }, job.GetFields());
  ByteWriter& writer = file.writer();
  WriteValue(writer, job.members.text_columns());
  VisitMetadata(job.definition, [&](const auto& field) { WriteValue(writer, field); });
  WriteValue(writer, job.cell_content_checksums);
  WriteValue(writer, job.has_time_stamps);
  WriteValue(writer, job.keeps_input_links);
  WriteValue(writer, job.resources);
  VisitAudiences(job.definition, [&](const Audience& audience) { WriteValue(writer, audience); });
  WriteReaderSettings(writer, job.definition);
}

void ReadTextColumns(ByteReader& reader, MemberTable& table) {
  std::set<uint64_t> text_columns;
  ReadValue(reader, {}, text_columns);
  for (const uint64_t column : text_columns) table.DeclareTextColumn(column);
}

TableJob ReadJob(ByteReader& reader, const SharedBytes& body, std::string_view signature) {
  const auto read = [&]<typename T>(T& field) {
    if constexpr (std::is_same_v<T, MemberTable>) {
      field = MemberTable::ReadInPlace(reader, body);
    } else {
      ReadValue(reader, body, field);
    }
  };
  TableJob job{.has_time_stamps = true};
  std::apply([&](auto&... fields) { (read(fields), ...); }, job.GetFields());
  job.definition.counts_empty_footer_lines = false;
  job.definition.reader_version = kFirstReaderVersion;
  if (signature == kVersion2Signature) return job;
  ReadTextColumns(reader, job.members);
  if (signature == kVersion3Signature) return job;
  VisitMetadata(job.definition, read);
  read(job.cell_content_checksums);
  read(job.has_time_stamps);
  read(job.keeps_input_links);
  // The file of release 0.4.0 ends here.
  if (!reader.remaining().empty()) read(job.resources);
  ReadAudiences(reader, job.definition);
  ReadReaderSettings(reader, job.definition);
  job.definition.counts_empty_footer_lines = job.keeps_input_links;
  return job;
}

StoredJobs ParseStudyJobs(const SharedBytes& body) {
  ByteReader reader(body);
  StoredJobs stored{.study = body.Slice(reader.ReadBlob())};
  std::vector<MemberTable> tables;
  const auto read_table = [&] {
    if (const uint64_t index = reader.ReadVarint(tables.size()); index < tables.size()) return tables[index];
    ReadTextColumns(reader, tables.emplace_back(MemberTable::ReadInPlace(reader, body)));
    return tables.back();
  };
  while (!reader.remaining().empty()) {
    const SharedBytes part = body.Slice(reader.ReadBlob());
    ByteReader job_reader(part);
    stored.jobs.push_back(ReadJob(job_reader, part, kSignature));
    stored.jobs.back().members = read_table();
    stored.tables.push_back(read_table());
  }
  return stored;
}

void WriteTableFile(TableFileWriter& file, std::filesystem::perms permissions,
                    const std::string& output_directory) {
  namespace fs = std::filesystem;
  XXH3_state_t checksum;
  XXH3_64bits_reset(&checksum);
  for (const ByteView part : file.ListParts()) XXH3_64bits_update(&checksum, part.data(), part.size());
  file.writer().WriteFixed<uint64_t>(XXH3_64bits_digest(&checksum));
  const std::string path = GetTableJobPath(output_directory);
  const bool is_private = (permissions & fs::perms::others_read) == fs::perms::none;
  ReplaceFileWithParts(path, file.ListParts(), {.is_private = is_private});
  if (std::error_code error; is_private)
    fs::permissions(path, permissions & fs::perms::group_read, fs::perm_options::add, error);
}

Json ListDigests(const std::vector<InputFile>& files) {
  std::map<std::string, std::string> digests;
  for (const InputFile& file : files) digests[EscapeUnprintable(file.target)] = file.sha256;
  return digests;
}

Json BuildAttributes(const TableJob& job, uint64_t row_count) {
  const MemberDefinition& definition = job.definition;
  Json command = Json::array();
  for (const std::string& argument : definition.command) command.push_back(EscapeUnprintable(argument));
  Json outputs = Json::array();
  if (!definition.discards_standard_output) outputs.push_back(kStandardOutputField);
  for (const OutputOption& output : definition.outputs) {
    constexpr const char* kKindNames[] = {"file ", "array ", "column "};
    outputs.push_back(kKindNames[static_cast<size_t>(output.kind)] + EscapeUnprintable(output.text));
  }
  Json attributes = {{"table_version", 1},
                     {"columns", job.members.column_names()},
                     {"row_count", row_count},
                     {"row_checksum", fmt::format("{:016x}", job.members.ComputeRowChecksum(row_count))},
                     {"command", command},
                     {"templates", ListDigests(definition.templates)},
                     {"shared_inputs", ListDigests(definition.shared_inputs)},
                     {"outputs", outputs}};
  for (const MemberInputOption& input : definition.member_inputs)
    attributes["inputs"].push_back(EscapeUnprintable(input.source + ':' + input.target));
  return attributes;
}

[[noreturn]] void RefuseResume(const std::string& difference) {
  throw Error(ErrorCode::kInvalidArgument,
              "the output directory holds a different run: " + difference + "; use another --output");
}

}  // namespace

FileMetadata ReadFileMetadata(const std::string& path) {
  struct stat status{};
  if (stat(path.c_str(), &status) != 0) ThrowSystemError("read " + path);
  return {status.st_mode & ACCESSPERMS, GetFileVersion(status).modification_time, ReadAudience(path)};
}

std::string RemoveOpenShape(std::string text) {
  constexpr std::string_view kSetting = ",shape=N";
  const size_t offset = (text + ',').find(std::string(kSetting) + ',');
  if (offset != std::string::npos) text.erase(offset, kSetting.size());
  return text;
}

const InputFile* MemberDefinition::FindInputFile(const std::string& path) const {
  const std::string target = std::filesystem::path(path).lexically_normal();
  for (const auto* files : {&templates, &shared_inputs}) {
    if (const auto file = std::ranges::find(*files, target, &InputFile::target); file != files->end())
      return &*file;
  }
  return nullptr;
}

template <typename T>
Bytes SerializeWithMetadata(const T& value) {
  ByteWriter writer;
  WriteValue(writer, value);
  VisitMetadata(value, [&](const auto& field) { WriteValue(writer, field); });
  if constexpr (std::is_same_v<T, MemberDefinition>) WriteValue(writer, value.counts_empty_footer_lines);
  VisitAudiences(value, [&](const Audience& audience) { WriteValue(writer, audience); });
  if constexpr (std::is_same_v<T, MemberDefinition>) WriteReaderSettings(writer, value);
  return writer.TakeBytes();
}

template <typename T>
T DeserializeWithMetadata(const SharedBytes& bytes) {
  ByteReader reader(bytes);
  T value;
  ReadValue(reader, bytes, value);
  VisitMetadata(value, [&](auto& field) { ReadValue(reader, bytes, field); });
  if constexpr (std::is_same_v<T, MemberDefinition>)
    ReadValue(reader, bytes, value.counts_empty_footer_lines);
  ReadAudiences(reader, value);
  if constexpr (std::is_same_v<T, MemberDefinition>) ReadReaderSettings(reader, value);
  return value;
}

template Bytes SerializeWithMetadata(const MemberDefinition&);
template Bytes SerializeWithMetadata(const CommandFiles&);
template MemberDefinition DeserializeWithMetadata(const SharedBytes&);
template CommandFiles DeserializeWithMetadata(const SharedBytes&);

void StoreTableJob(const TableJob& job, const std::string& output_directory) {
  TableFileWriter file;
  file.writer().WriteRaw(AsBytes(kSignature));
  WriteJob(file, job);
  WriteTableFile(file, IntersectPermissions(job, output_directory), output_directory);
}

void StoreStudyJobs(const StoredJobs& stored, const std::string& study_path,
                    const std::string& output_directory) {
  TableFileWriter file;
  ByteWriter& writer = file.writer();
  writer.WriteRaw(AsBytes(kStudySignature));
  writer.WriteBlob(stored.study);
  std::vector<MemberTable> tables;
  const auto write_table = [&](const MemberTable& table) {
    const auto known = std::ranges::find_if(tables, std::bind_front(&MemberTable::IsSharedWith, &table));
    writer.WriteVarint(known - tables.begin());
    if (known != tables.end()) return;
    file.WriteField(tables.emplace_back(table));
    WriteValue(writer, table.text_columns());
  };
  std::filesystem::perms permissions = ReadCopyPermissions(study_path, output_directory);
  for (size_t index = 0; index < stored.jobs.size(); ++index) {
    TableJob job = stored.jobs[index];
    const MemberTable members = std::exchange(job.members, {});
    TableFileWriter job_file;
    WriteJob(job_file, job);
    ByteWriter job_writer;
    for (const ByteView part : job_file.ListParts()) job_writer.WriteRaw(part);
    writer.WriteBlob(job_writer.bytes());
    write_table(members);
    write_table(stored.tables[index]);
    permissions &= IntersectPermissions(job, output_directory);
  }
  WriteTableFile(file, permissions, output_directory);
}

bool HasTableJob(const std::string& directory) {
  return HasTableFilePrefix(directory, kSignature.substr(0, kSignature.rfind(' ')));
}

bool HasStoredStudy(const std::string& directory) { return HasTableFilePrefix(directory, kStudySignature); }

std::optional<TableJob> LoadTableJob(const std::string& output_directory) {
  std::optional<StoredJobs> stored = LoadTableJobs(output_directory);
  if (!stored || !stored->study.empty()) return std::nullopt;
  return std::move(stored->jobs[0]);
}

std::optional<StoredJobs> LoadTableJobs(const std::string& output_directory) {
  const std::string path = GetTableJobPath(output_directory);
  std::optional<std::string> contents = ReadFileIfExists(path);
  if (!contents) return std::nullopt;
  const auto owner = std::make_shared<const std::string>(std::move(*contents));
  const ByteView bytes = AsBytes(*owner);
  const size_t checksum_offset = bytes.size() - sizeof(uint64_t);
  const bool is_version_1 = owner->starts_with(kVersion1Signature);
  if (bytes.size() < kSignature.size() + sizeof(uint64_t) ||
      !(is_version_1 || owner->starts_with(kVersion2Signature) || owner->starts_with(kVersion3Signature) ||
        owner->starts_with(kSignature) || owner->starts_with(kStudySignature)) ||
      ComputeChecksum(bytes.first(checksum_offset)) != LoadBigEndian<uint64_t>(&bytes[checksum_offset])) {
    throw Error(
        ErrorCode::kCorruption,
        path + " is damaged or of another format version; repeat the `metacomm run` command to rewrite it");
  }
  const SharedBytes body(owner, bytes.first(checksum_offset).subspan(kSignature.size()));
  if (owner->starts_with(kStudySignature)) return ParseStudyJobs(body);
  ByteReader reader(body);
  StoredJobs stored;
  stored.jobs.push_back(is_version_1 ? ParseVersion1Job(body)
                                     : ReadJob(reader, body, AsText(bytes.first(kSignature.size()))));
  return stored;
}

std::string FormatJobAttributes(const TableJob& job, std::optional<uint64_t> row_count) {
  return BuildAttributes(job, row_count.value_or(job.members.row_count())).dump();
}

bool AreTableJobAttributes(const std::string& attributes) { return attributes.starts_with(kAttributePrefix); }

uint32_t ReadReaderVersion(const std::string& attributes) {
  if (!AreTableJobAttributes(attributes) && !AreStudyAttributes(attributes)) return kReaderVersion;
  return nlohmann::json::parse(attributes).value(kReaderVersionKey, kFirstReaderVersion);
}

void CompareReaderVersions(uint32_t version, const std::string& stored_attributes,
                           std::vector<std::string>& differences) {
  if (const uint32_t stored_version = ReadReaderVersion(stored_attributes); version != stored_version)
    differences.push_back(
        fmt::format("the readers of outputs (version {} instead of {})", version, stored_version));
}

AttributeComparison CompareJobAttributes(const TableJob& job, const std::string& stored_attributes) {
  if (!AreTableJobAttributes(stored_attributes)) RefuseResume("it was started without --table");
  // An ordered_json takes linear time to find each of the shared inputs.
  nlohmann::json stored = nlohmann::json::parse(stored_attributes);
  const uint64_t row_count = stored.at("row_count");
  if (job.members.row_count() < row_count) {
    RefuseResume(fmt::format("its table has {} rows, but {} has {}", row_count, job.table_path,
                             job.members.row_count()));
  }
  Json current = BuildAttributes(job, row_count);
  stored.emplace("inputs", nlohmann::json::array());
  current.emplace("inputs", Json::array());
  const auto normalize_output = [](const std::string& output) {
    const OutputKind kind = output.starts_with("column ")  ? OutputKind::kColumn
                            : output.starts_with("array ") ? OutputKind::kArray
                                                           : OutputKind::kFile;
    return MayBeSeries(kind, output) ? RemoveOpenShape(output) : output;
  };
  for (auto& output : stored.at("outputs")) output = normalize_output(output);
  for (auto& output : current.at("outputs")) output = normalize_output(output);
  AttributeComparison comparison{row_count};
  CompareReaderVersions(job.definition.reader_version, stored_attributes, comparison.differences);
  for (const auto& [key, ordered_value] : current.items()) {
    const nlohmann::json value(ordered_value);
    const nlohmann::json& stored_value = stored.at(key);
    if (stored_value == value) continue;
    if (key == "columns" || key == "outputs") {
      RefuseResume(fmt::format("it has {} {}, not {}", key, stored_value.dump(), value.dump()));
    } else if (key == "row_checksum") {
      comparison.stored_row_checksum = stored_value;
      comparison.differences.push_back(
          fmt::format("rows (the {} rows of its table differ from those of {})", row_count, job.table_path));
    } else if (value.is_object()) {
      nlohmann::json files = stored_value;
      files.update(value);
      for (const auto& [target, digest] : files.items()) {
        if (stored_value.value(target, "") == value.value(target, "")) continue;
        // The table may lie in a shared directory. Its rows are compared on their own.
        if (stored_value.contains(target) && value.value(target, "none") == job.table_sha256) continue;
        (key == "templates" ? comparison.differences : comparison.shared_input_differences)
            .push_back(fmt::format("{} {}{}", key == "templates" ? "template" : "shared input", target,
                                   !value.contains(target)         ? " (removed)"
                                   : stored_value.contains(target) ? ""
                                                                   : " (added)"));
      }
    } else {
      comparison.differences.push_back(
          fmt::format("{} ({} instead of {})", key, value.dump(), stored_value.dump()));
    }
  }
  return comparison;
}

void CheckJobAttributes(const TableJob& job, const std::string& stored_attributes) {
  const std::vector<std::string> differences = CompareJobAttributes(job, stored_attributes).differences;
  if (!differences.empty()) RefuseResume("table.bin differs from the log in its " + differences.front());
}

}  // namespace metacomm
