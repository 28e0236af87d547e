// Everything that defines a table run, and its stored form (docs/tables.md).
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/serialization.h"
#include "ensemble/context/value_sample.h"
#include "table/input/file_audience.h"
#include "table/input/member_table.h"

namespace metacomm {

// What a copy keeps of its source besides the contents. It is no part of a job's identity, since `cp -r`
// changes it, and so only the functions named ...WithMetadata serialize it.
struct FileMetadata {
  uint32_t mode = 0;             // The permission bits, or 0 if they are unknown.
  Duration modification_time{};  // Since the Unix epoch.
  METACOMM_FIELDS(mode, modification_time)
  Audience audience;  // Of the source. It is serialized last, since release 0.5.0 lacks it.
};

// Throws kSystem.
FileMetadata ReadFileMetadata(const std::string& path);

// A symbolic link among the staged files. What it leads to is also listed as files at or below its target,
// which are staged if the link is not.
struct InputLink {
  std::string destination;   // Absolute, or relative to the scratch directory.
  bool is_internal = false;  // The destination is in the same source directory.
  METACOMM_FIELDS(destination, is_internal)
};
using InputLinks = std::map<std::string, InputLink>;  // By target. They are serialized as metadata.

// A template, or a file that every member gets.
struct InputFile {
  std::string target;  // Relative to the scratch directory.
  bool is_executable = false;
  std::string sha256;
  SharedBytes contents;  // Empty for a large file.
  uint64_t size = 0;
  std::string source_path;  // Where a large file was found.
  METACOMM_FIELDS(target, is_executable, sha256, contents, size, source_path)
  FileMetadata metadata;

  bool is_inline() const { return contents.size() == size; }
};

// The value of one --input option. Both parts may have placeholders.
struct MemberInputOption {
  std::string source;
  std::string target;  // If empty, it is derived from the source.
  METACOMM_FIELDS(source, target)
};

// A file of --input that many rows name. It travels as a shared file for the units from `first_unit_id` on.
struct RepeatedInput {
  uint64_t first_unit_id = 0;
  InputFile file;
  METACOMM_FIELDS(first_unit_id, file)
};

// The executable, if members run it where it is installed, which is the source_path of `file`.
struct InstalledFile {
  std::string name;  // In a fingerprint.
  InputFile file;
  // Only release 0.2.0 has set these, and stored other code besides the executable.
  std::string search_variable, search_directory;
  bool selects_version = false;
  METACOMM_FIELDS(name, file, search_variable, search_directory, selects_version)
};

// The files that the command names, as one host had them at one time.
struct CommandFiles {
  std::string directory_identity;  // Equal on all hosts that see the same working directory.
  std::vector<std::string> program;
  std::vector<InputFile> staged;
  std::set<std::string> directories;
  std::map<std::string, std::string> replaced_words;  // From a word of the command to its staged path.
  std::string executable;                             // Relative to the scratch directory if it is staged.
  bool is_executable_found = false;
  std::vector<InstalledFile> installed;
  METACOMM_FIELDS(directory_identity, program, staged, directories, replaced_words, executable,
                  is_executable_found, installed)
  InputLinks links;
};

enum class OutputKind : uint8_t { kFile, kArray, kColumn };

// The value of one --output-file, --output-array or --output-column option.
struct OutputOption {
  OutputKind kind = OutputKind::kFile;
  std::string text;
  METACOMM_FIELDS(kind, text)
};

// Returns `text` of an OutputOption without "shape=N", which only states that the members' lengths may
// differ.
std::string RemoveOpenShape(std::string text);

// Of the readers of outputs. It rises when they save other values for the same file. Releases up to 0.5.0
// have the first one.
constexpr uint32_t kFirstReaderVersion = 1, kReaderVersion = 2;

// What a worker needs apart from a row. It is the ensemble's shared input.
struct MemberDefinition {
  std::vector<std::string> column_names;
  std::vector<std::string> command;
  std::map<std::string, std::vector<std::string>> site_programs;  // By site name; replaces command[0].
  std::map<std::string, std::string> output_abis;                 // By site name; native if absent.
  std::vector<InputFile> templates;
  std::vector<InputFile> shared_inputs;
  std::vector<OutputOption> outputs;
  std::vector<std::string> failure_files;
  std::string check_command;
  Duration timeout{};  // Zero is unlimited.
  bool requires_finite_values = false;
  bool discards_standard_output = false;
  std::string scratch_directory;             // Empty for the worker's data directory.
  std::set<std::string> shared_directories;  // Those in the shared inputs, which may be empty.
  std::vector<MemberInputOption> member_inputs;
  CommandFiles command_files;  // On the host of `metacomm run`, for the command without a site's program.
  std::map<std::string, RepeatedInput> repeated_inputs;  // By source path. Workers do not get it.
  METACOMM_FIELDS(column_names, command, site_programs, output_abis, templates, shared_inputs, outputs,
                  failure_files, check_command, timeout, requires_finite_values, discards_standard_output,
                  scratch_directory, shared_directories, member_inputs, command_files, repeated_inputs)
  InputLinks shared_links;
  // See OutputDeclaration. LoadTableJob derives it from TableJob::keeps_input_links.
  bool counts_empty_footer_lines = true;
  uint32_t reader_version = kReaderVersion;  // Of the run's first results. Only --recompute raises it.
  bool is_stage = false;                     // Of a study.

  // Whether results have the empty directories of an --output-file, and the order of its files' times.
  bool SavesDirectoryDetails() const { return is_stage && reader_version > kFirstReaderVersion; }

  // Returns the template or shared input whose target is `path`, or null.
  const InputFile* FindInputFile(const std::string& path) const;
};

struct TableJob {
  std::string table_path;
  std::string table_sha256;
  std::string working_directory;  // Of `metacomm run`.
  MemberDefinition definition;
  MemberTable members;
  std::vector<uint64_t> input_stamps;  // With member inputs, one per row; see MemberInputReader.
  // Of the rows in the log, if they differ and `metacomm run` has requested a retry of those that do.
  std::string replaced_row_checksum;
  std::vector<uint64_t> cell_file_checksums;  // See ComputeCellFileChecksums.
  METACOMM_FIELDS(table_path, table_sha256, working_directory, definition, members, input_stamps,
                  replaced_row_checksum, cell_file_checksums)
  // Since version 4.
  std::vector<uint64_t> cell_content_checksums;
  bool has_time_stamps =
      false;  // `input_stamps` are from an earlier version, and cover only sizes and times.
  // Not in a run that an earlier version began, whose log has the hashes of inputs without links. Such a run
  // also keeps its rows, and its meaning of `footer`.
  bool keeps_input_links = false;
  std::map<std::string, std::string> resources;  // See ResourceTexts. They are no part of the job's identity.
};

// T is MemberDefinition or CommandFiles.
template <typename T>
Bytes SerializeWithMetadata(const T& value);
template <typename T>
T DeserializeWithMetadata(const SharedBytes& bytes);

// Replaces `output_directory`/table.bin durably.
void StoreTableJob(const TableJob& job, const std::string& output_directory);
// Whether `directory` has a table.bin of any version. A model may have a file of that name too.
bool HasTableJob(const std::string& directory);
bool HasStoredStudy(const std::string& directory);
// Returns nullopt if the file does not exist, or has a study. Throws kCorruption if it is damaged or of a
// later version.
std::optional<TableJob> LoadTableJob(const std::string& output_directory);

// The table.bin of a table run has one job. That of a study has one for each stage.
struct StoredJobs {
  std::vector<TableJob> jobs;
  // Only a study has these: the table from which each job has its rows, and the rest of its definition.
  std::vector<MemberTable> tables;
  SharedBytes study;
};
// They are like StoreTableJob and LoadTableJob. Tables that share their rows are stored once.
void StoreStudyJobs(const StoredJobs& stored, const std::string& study_path,
                    const std::string& output_directory);
std::optional<StoredJobs> LoadTableJobs(const std::string& output_directory);

// The job attributes for the result log: JSON with everything that determines the results.
// With `row_count`, those of the job before the later rows were appended.
std::string FormatJobAttributes(const TableJob& job, std::optional<uint64_t> row_count = std::nullopt);
bool AreTableJobAttributes(const std::string& attributes);
bool AreStudyAttributes(const std::string& attributes);
// The attributes of a table run or a study have this key, unless it is kFirstReaderVersion.
constexpr const char* kReaderVersionKey = "reader_version";
uint32_t ReadReaderVersion(const std::string& attributes);
// Adds a difference unless `stored_attributes` have that version.
void CompareReaderVersions(uint32_t version, const std::string& stored_attributes,
                           std::vector<std::string>& differences);

struct AttributeComparison {
  uint64_t stored_row_count = 0;
  std::string stored_row_checksum;  // Set if those rows differ.
  std::vector<std::string> differences;
  std::vector<std::string> shared_input_differences;  // They matter only if a member has read the file.
};
// Lists what a new revision may change; added rows are no difference. Throws kInvalidArgument for other
// differences.
AttributeComparison CompareJobAttributes(const TableJob& job, const std::string& stored_attributes);
// Throws kInvalidArgument unless `job` is the job of `stored_attributes`, apart from more rows and shared
// inputs.
void CheckJobAttributes(const TableJob& job, const std::string& stored_attributes);

}  // namespace metacomm
