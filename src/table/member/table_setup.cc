#include "table/member/table_setup.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/quantity.h"
#include "table/input/parser/parameter_table.h"
#include "table/input/sha256_digest.h"
#include "table/member/input_options.h"
#include "table/member/pinning/pinned_files.h"
#include "table/member/staging/cell_files.h"
#include "table/member/staging/member_inputs.h"
#include "table/output/output_collector.h"
#include "wire/result_batch.h"

namespace metacomm {
namespace {

namespace fs = std::filesystem;

constexpr size_t kMaxFailureFileCount = 16;

[[noreturn]] void RefuseRequest(const std::string& message) {
  throw Error(ErrorCode::kInvalidArgument, message);
}

void CheckOutputs(MemberDefinition& definition) {
  for (const auto& [site_name, abi] : definition.output_abis) ParseAbi(abi);
  if (const uint64_t size = MakeResultType(definition)->size(); size > kMaxResultSize) {
    RefuseRequest(fmt::format("the declared outputs have {}; the limit is {}", FormatSize(size),
                              FormatSize(kMaxResultSize)));
  }
  if (definition.failure_files.size() > kMaxFailureFileCount) {
    RefuseRequest(fmt::format("--failure-file: at most {} files", kMaxFailureFileCount));
  }
  for (std::string& file : definition.failure_files) file = NormalizeScratchPath(file, "--failure-file");
}

std::vector<ParameterUses::Text> ListLiteralOptions(const MemberDefinition& definition) {
  std::vector<ParameterUses::Text> texts = {{"--check", definition.check_command},
                                            {"--scratch-directory", definition.scratch_directory}};
  for (const std::string& file : definition.failure_files) texts.push_back({"--failure-file", file});
  for (const InputFile& file : definition.templates)
    texts.push_back({"the target of --template", file.target});
  for (const InputFile& file : definition.shared_inputs)
    texts.push_back({"the target of --shared-input", file.target});
  for (const auto& [site_name, program] : definition.site_programs) {
    for (const std::string& word : program) texts.push_back({"the program of site " + site_name, word});
  }
  return texts;
}

// A run that an earlier release has begun keeps the rows which that release read from the same file.
ParsedTable ReadTable(std::string contents, const TableRequest& request, const ParameterUses& uses,
                      const TableJob& job) {
  const TableFormat& format = request.format;
  const std::optional<TableJob>& earlier = request.earlier_job;
  if (!earlier || earlier->definition.command != job.definition.command ||
      !std::ranges::equal(earlier->definition.templates, job.definition.templates, {}, &InputFile::sha256,
                          &InputFile::sha256))
    return ReadParameterTable(std::move(contents), request.table_path, format, uses);
  const bool keeps_rows = !earlier->keeps_input_links && earlier->table_sha256 == job.table_sha256;
  std::string reason = "this release reads other rows from it";
  try {
    ParsedTable table =
        ReadParameterTable(std::move(contents), request.table_path, format, uses, &earlier->members);
    // Such an option may be the user's correction of the stored rows.
    const bool has_format_option = format.delimiter || format.header_line || format.decimal_mark ||
                                   !format.encoding.empty() || !format.text_columns.empty();
    if (!keeps_rows || has_format_option || Serialize(table.members) == Serialize(earlier->members))
      return table;
  } catch (const Error& error) {
    if (!keeps_rows) throw;
    reason = error.what();
  }
  return {.members = earlier->members,
          .warnings = {fmt::format(
              "the run keeps the rows that an earlier release read from {}, but {}. Check them in an "
              "export; --recompute reads the file again",
              request.table_path, reason)}};
}

}  // namespace

TableJob BuildTableJob(const TableRequest& request) {
  TableJob job = ReadTableJob(request);
  DescribeJobFiles(job);
  return job;
}

TableJob ReadTableJob(const TableRequest& request) {
  TableJob job{.table_path = request.table_path,
               .working_directory = fs::current_path(),
               .definition = request.definition,
               .keeps_input_links = request.keeps_input_links};
  MemberDefinition& definition = job.definition;
  for (const std::string& text : request.member_inputs)
    definition.member_inputs.push_back(ParseMemberInputOption(text));
  ReadInputOptions(request.templates, request.shared_inputs, definition);
  CheckOutputs(definition);

  std::string contents = ReadUserFile(request.table_path, "--table");
  job.table_sha256 = Sha256Digest(AsBytes(contents)).FormatDigest();
  ParameterUses uses{definition.command};
  for (size_t index = 0; index < request.templates.size(); ++index)
    uses.templates.push_back({request.templates[index], AsText(definition.templates[index].contents),
                              definition.templates[index].target});
  const std::vector<OutputDeclaration> outputs = ParseOutputDeclarations(definition.outputs);
  for (const OutputDeclaration& output : outputs)
    uses.paths.push_back({"output " + output.name, output.file});
  for (const MemberInputOption& input : definition.member_inputs) {
    for (const std::string* path : {&input.source, &input.target})
      uses.paths.push_back({"--input " + *path, *path});
  }
  for (const std::string& path : request.other_paths) uses.paths.push_back({"--input " + path, path});
  for (const auto& [name, text] : request.resources) {
    if (!text.empty()) uses.paths.push_back({"--" + name, job.resources[name] = text});
  }
  if (job.resources.contains("nodes") && !definition.scratch_directory.empty())
    RefuseRequest(
        "with --nodes, members run below the site's shared `directory`; remove --scratch-directory");
  uses.field_names = request.field_names;
  uses.literals = ListLiteralOptions(definition);
  ParsedTable table = ReadTable(std::move(contents), request, uses, job);
  definition.column_names = table.members.column_names();
  std::vector<std::string> names = definition.column_names;
  names.insert(names.end(), request.field_names.begin(), request.field_names.end());
  ResourceOptions(job.resources, names).CheckRows(table);
  for (const std::string& warning : table.warnings) fmt::print(stderr, "metacomm: warning: {}\n", warning);
  job.members = std::move(table.members);
  return job;
}

void DescribeJobFiles(TableJob& job) {
  MemberDefinition& definition = job.definition;
  definition.command_files = DescribeCommandFiles(definition, "", job.working_directory);
  if (!definition.member_inputs.empty()) {
    const MemberInputReader reader(job);
    job.input_stamps = reader.ComputeAllStamps();
    definition.repeated_inputs = reader.FindRepeatedInputs();
  }
  ComputeCellFileChecksums(job);
}

}  // namespace metacomm
