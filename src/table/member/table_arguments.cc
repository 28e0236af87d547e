#include "table/member/table_arguments.h"

#include <fmt/format.h>

#include "base/quantity.h"
#include "table/output/output_declaration.h"

namespace metacomm {

std::vector<TableOption> ListTableOptions(TableArguments& arguments) {
  TableRequest& request = arguments.request;
  MemberDefinition& definition = request.definition;
  return {
      {"table", &request.table_path, "FILE",
       "Run the program once per row; {column} in its arguments is replaced"},
      {"template", &request.templates, "FILE[:TARGET]",
       "An input file with {column} placeholders, or a PEST template"},
      {"shared-input", &request.shared_inputs, "PATH[:TARGET]",
       "A file or directory that every member reads"},
      {"input", &request.member_inputs, "SOURCE[:TARGET]",
       "One member's file or directory on this host, such as rain/{unit_id}.txt:rain.txt"},
      {"output-file", &arguments.outputs[0], "[NAME=]PATH[,size=BYTES]",
       DescribeOutputOption(OutputKind::kFile)},
      {"output-array", &arguments.outputs[1], "[NAME=]FILE[,...]", DescribeOutputOption(OutputKind::kArray)},
      {"output-column", &arguments.outputs[2], "[NAME=]FILE[,...]",
       DescribeOutputOption(OutputKind::kColumn)},
      {"output-abi", &arguments.output_abis, "SITE=ABI",
       "The ABI of a site's binary arrays; default: native"},
      {"discard-stdout", &definition.discards_standard_output, "", "Do not save the standard output"},
      {"require-finite", &definition.requires_finite_values, "",
       "Fail a member whose numbers include NaN or infinity"},
      {"check", &definition.check_command, "SCRIPT",
       "A shell command that must succeed before a member is saved"},
      {"timeout", &arguments.timeout, "DURATION", "Kill an attempt after this time, such as 90s or 2h"},
      {"cores", &request.resources["cores"], "COUNT",
       "A member's cores, such as 4 or {threads}; default: cores_per_worker"},
      {"memory", &request.resources["memory"], "SIZE",
       "A member's memory, such as 14GiB; one that needs more is repeated"},
      {"gpus", &request.resources["gpus"], "COUNT", "A member's own GPUs, in CUDA_VISIBLE_DEVICES"},
      {"nodes", &request.resources["nodes"], "COUNT",
       "A member's hosts, each with those resources, in $METACOMM_HOST_FILE"},
      {"priority", &request.resources["priority"], "NUMBER",
       "Members with a higher one start first; default: 0"},
      {"checkpoint", &arguments.checkpoint_patterns, "PATH",
       "The model's restart file, or a glob; the next attempt finds its latest version"},
      {"checkpoint-commit",
       &arguments.checkpoint_commit,
       "PATH",
       "Of several restart files, the one that the model writes last, or a glob",
       {},
       "checkpoint"},
      {"checkpoint-signal",
       &arguments.checkpoint_signal,
       "NAME",
       "Sent to a member before its host ends, such as USR1",
       {},
       "checkpoint"},
      {"failure-file", &definition.failure_files, "FILE",
       "Include the end of this file in a failure's message"},
      {"scratch-directory", &definition.scratch_directory, "DIR",
       "Where members run on each host, such as /dev/shm"},
      {"delimiter",
       &arguments.delimiter,
       "",
       "Of the table; default: detected",
       {"comma", "semicolon", "tab", "space", "bar"}},
      {"decimal-mark", &arguments.decimal_mark, "", "Of the table; default: detected", {"point", "comma"}},
      {"header-line", &request.format.header_line, "NUMBER",
       "The line with the column names; default: detected"},
      {"round-to-field", &request.format.rounds_to_field, "",
       "Round a number that is too wide for its field in a template"},
      {"text-column", &request.format.text_columns, "NAME",
       "Pass this column on as written, even if it looks like numbers"},
      {"table-encoding", &request.format.encoding, "NAME", "Such as windows-1252; default: UTF-8"}};
}

TableRequest MakeTableRequest(const TableArguments& arguments) {
  const std::map<std::string, char> delimiters = {
      {"comma", ','}, {"semicolon", ';'}, {"tab", '\t'}, {"space", ' '}, {"bar", '|'}};
  TableRequest request = arguments.request;
  MemberDefinition& definition = request.definition;
  if (!arguments.delimiter.empty()) request.format.delimiter = delimiters.at(arguments.delimiter);
  if (!arguments.decimal_mark.empty())
    request.format.decimal_mark = arguments.decimal_mark == "comma" ? ',' : '.';
  if (!arguments.timeout.empty()) definition.timeout = ParseDuration(arguments.timeout);
  for (size_t kind = 0; kind < arguments.outputs.size(); ++kind) {
    for (const std::string& text : arguments.outputs[kind])
      definition.outputs.push_back({static_cast<OutputKind>(kind), text});
  }
  for (const std::string& assignment : arguments.output_abis) {
    const size_t equals = assignment.find('=');
    if (equals == std::string::npos) {
      throw Error(
          ErrorCode::kInvalidArgument,
          fmt::format("--output-abi {}: expected SITE=ABI with a site of the configuration", assignment));
    }
    definition.output_abis[assignment.substr(0, equals)] = assignment.substr(equals + 1);
  }
  return request;
}

CheckpointOptions MakeCheckpointOptions(const TableArguments& arguments) {
  return ParseCheckpointOptions(arguments.checkpoint_patterns, arguments.checkpoint_commit,
                                arguments.checkpoint_signal);
}

}  // namespace metacomm
