#include "cli/launch/table_options.h"

#include <fcntl.h>
#include <fmt/format.h>

#include "base/quantity.h"
#include "base/system/executable.h"
#include "cli/launch/saved_result_check.h"
#include "launcher/supervisor/control.h"
#include "launcher/supervisor/row_append.h"
#include "launcher/supervisor/supervisor.h"
#include "launcher/takeover/holder_directory.h"
#include "launcher/takeover/input_mirror.h"
#include "table/member/live_files.h"
#include "table/member/staging/mirrored_inputs.h"
#include "table/member/staging/named_files.h"
#include "table/member/staging/stored_inputs.h"
#include "table/member/table_rank.h"
#include "table/member/table_resume.h"
#include "table/member/table_setup.h"
#include "table/output/output_declaration.h"
#include "wire/directory_layout.h"

namespace metacomm {
namespace {

constexpr const char* kRankCommand = "table-rank";
constexpr const char* kProgramFile = "table_program";

struct TableArguments {
  TableRequest request;
  std::string delimiter, decimal_mark, timeout;
  std::array<std::vector<std::string>, 3> outputs;  // By OutputKind.
  std::vector<std::string> output_abis, checkpoint_patterns;
  std::string checkpoint_commit, checkpoint_signal;
  bool may_append = false;
};

const std::map<std::string, char> kDelimiters = {
    {"comma", ','}, {"semicolon", ';'}, {"tab", '\t'}, {"space", ' '}, {"bar", '|'}};

[[noreturn]] void RefuseUsage(const std::string& message) {
  throw Error(ErrorCode::kInvalidArgument, message);
}

void AssignOutputAbis(const std::vector<std::string>& assignments, const Config& config,
                      MemberDefinition& definition) {
  for (const std::string& assignment : assignments) {
    const size_t equals = assignment.find('=');
    const std::string site_name = assignment.substr(0, equals);
    if (equals == std::string::npos || std::ranges::count(config.sites, site_name, &SiteConfig::name) == 0) {
      RefuseUsage(
          fmt::format("--output-abi {}: expected SITE=ABI with a site of the configuration", assignment));
    }
    definition.output_abis[site_name] = assignment.substr(equals + 1);
  }
  const auto may_be_raw = [](const OutputDeclaration& output) {
    return output.kind == OutputKind::kArray && output.has_declared_type &&
           output.format.value_or(ArrayFormat::kRaw) == ArrayFormat::kRaw;
  };
  if (std::ranges::none_of(ParseOutputDeclarations(definition.outputs), may_be_raw)) return;
  // Such a site may run a native program that writes another format, which its ELF header would not show.
  for (const SiteConfig& site : config.sites) {
    if (site.program.empty() || ParseAbi(site.abi) == GetNativeAbi() ||
        definition.output_abis.contains(site.name))
      continue;
    RefuseUsage(
        fmt::format("site {0} has its own program and the ABI {1}; state the format of its arrays with "
                    "--output-abi {0}={1} or --output-abi {0}=native",
                    site.name, site.abi));
  }
}

void CheckLocalExecutables(const TableJob& job, const Config& config) {
  for (const SiteConfig& site : config.sites) {
    if (site.launcher != LauncherKind::kLocal || !site.command_prefix.empty() || site.worker_count == 0)
      continue;
    const std::string& name = site.program.empty() ? job.definition.command[0] : site.program[0];
    const InputFile* file = job.definition.FindInputFile(name);
    const auto directory =
        std::filesystem::absolute(site.working_directory.empty() ? "." : site.working_directory);
    if (file ? !file->is_executable : !FindExecutable(name, directory)) {
      RefuseUsage(fmt::format("cannot execute {} at site {}: no such executable file", name, site.name));
    }
  }
}

CommandLine MakeRankProgram(const TableJob& job, const CheckpointOptions& checkpoint) {
  return {"metacomm", kRankCommand, FormatTableRankArgument(job, checkpoint)};
}

// A running job cannot become a new revision.
void RefuseChangedRows(const TableJob& job, const TableJob& stored, const Path& directory) {
  const auto differs = [](const auto& left, const auto& right, uint64_t row) {
    return row < std::min(left.size(), right.size()) && left[row] != right[row];
  };
  for (uint64_t row = 0; row < stored.members.row_count(); ++row) {
    const char* change = row >= job.members.row_count() ? "is missing"
                         : job.members.GetPackedRow(row) != stored.members.GetPackedRow(row)
                             ? "has other values"
                         : differs(job.input_stamps, stored.input_stamps, row) ||
                                 differs(job.cell_file_checksums, stored.cell_file_checksums, row)
                             ? "names a file that has changed"
                             : nullptr;
    if (change == nullptr) continue;
    RefuseUsage(
        fmt::format("{0} differs from the table of the job that is running in {1}: the row of unit {2} "
                    "{3}. Restore it, or end the job with `metacomm cancel {1}` and add --accept-changes",
                    job.table_path, directory.string(), row, change));
  }
}

// A running job keeps its files, so a new one in a staged directory does not make the command another.
void IgnoreAddedFiles(TableJob& job, const TableJob& stored) {
  MemberDefinition definition = job.definition;
  const std::vector<std::string> targets = RemoveAddedFiles(job.definition, stored.definition);
  if (!IsExtendedTableJob(job, stored)) {
    job.definition = std::move(definition);
  } else if (!targets.empty()) {
    fmt::print(stderr, "metacomm: warning: members of the running job do not get new files, such as {}\n",
               targets.front());
  }
}

// Leaves any difference other than in the rows to RunJob.
void JoinLiveTableRun(const std::shared_ptr<TableJob>& job, const CheckpointOptions& checkpoint,
                      bool may_append, RunOptions& options) {
  const Path directory = ResolveRunDirectory(options.output_directory);
  const std::optional<LaunchPlan> live_plan = FindLivePlan(directory);
  const std::optional<TableJob> stored = live_plan ? LoadTableJob(directory) : std::nullopt;
  if (!stored) return;
  if (job->definition.command == stored->definition.command) RefuseChangedRows(*job, *stored, directory);
  if (job->members.row_count() == stored->members.row_count() && !options.accepts_changes) {
    IgnoreAddedFiles(*job, *stored);
    options.program = MakeRankProgram(*job, checkpoint);
  } else if (job->members.row_count() > stored->members.row_count()) {
    // The added rows may need any other new file.
    RemoveAddedTableBackups(*job, *stored);
    options.program = MakeRankProgram(*job, checkpoint);
  }
  const uint64_t checksum = ComputeProgramChecksum(options.program), row_count = job->members.row_count();
  if (!IsExtendedTableJob(*job, *stored) ||
      (row_count > stored->members.row_count() && HasReadOtherVersion(*job, directory)) ||
      (live_plan->program_checksum != checksum &&
       live_plan->program_checksum != ComputeProgramChecksum(MakeRankProgram(*stored, checkpoint)))) {
    if (!may_append || row_count <= stored->members.row_count()) return;
    const std::optional<std::string> target = FindChangedStagedFile(*job, *stored);
    RefuseUsage(fmt::format(
        "--append: the job that is running in {0} has another command, other options or other versions of "
        "its files{1}; restore them, or end the job with `metacomm cancel {0}` and repeat this command",
        directory.string(), target ? fmt::format(" ({} is new or has changed)", *target) : ""));
  }
  // An earlier command may have been killed after it had stored the rows.
  if (row_count == stored->members.row_count() && (!may_append || HasRows(directory, row_count))) return;
  if (!may_append) RefuseAddedRows(*job, directory, stored->members.row_count());
  if (!job->definition.member_inputs.empty()) {
    CopyAppendedInputs(directory, [&] {
      StoreInputFiles(job->definition, directory);
      StoreTableJob(*job, (directory / kAppendedTableFile).parent_path());
    });
  }
  AppendRows(options, kTableFile, row_count, [&](LaunchPlan plan) {
    // From now on, the command with these rows reattaches or rejoins.
    plan.program_checksum = checksum;
    WriteLaunchPlan(directory, plan);
    StoreInputFiles(job->definition, directory);
    StoreTableJob(*job, directory);
  });
}

// Members keep getting what those of the previous start have got.
void ApplyEarlierJob(const RunOptions& options, TableRequest& request) {
  try {
    if (std::optional<TableJob> job = LoadTableJob(options.output_directory)) {
      request.definition.command_files = std::move(job->definition.command_files);
      request.keeps_input_links = job->keeps_input_links;
      if (!options.recomputes) request.earlier_job = std::move(job);
    }
  } catch (const Error&) {
    return;  // The start repairs a damaged table.bin.
  }
}

void ConfigureTableRun(const TableArguments& arguments, RunOptions& options) {
  TableRequest request = arguments.request;
  MemberDefinition& definition = request.definition;
  if (!arguments.delimiter.empty()) request.format.delimiter = kDelimiters.at(arguments.delimiter);
  if (!arguments.decimal_mark.empty())
    request.format.decimal_mark = arguments.decimal_mark == "comma" ? ',' : '.';
  if (!arguments.timeout.empty()) definition.timeout = ParseDuration(arguments.timeout);
  for (size_t kind = 0; kind < arguments.outputs.size(); ++kind) {
    for (const std::string& text : arguments.outputs[kind])
      definition.outputs.push_back({static_cast<OutputKind>(kind), text});
  }
  const CheckpointOptions checkpoint = ParseCheckpointOptions(
      arguments.checkpoint_patterns, arguments.checkpoint_commit, arguments.checkpoint_signal);
  definition.command = options.program;
  for (const SiteConfig& site : options.config.sites) {
    if (!site.program.empty()) definition.site_programs[site.name] = site.program;
    if (!site.sent_program.empty()) definition.site_programs[site.name] = site.sent_program;
  }
  AssignOutputAbis(arguments.output_abis, options.config, definition);
  ApplyEarlierJob(options, request);
  auto job = std::make_shared<TableJob>(BuildTableJob(request));
  CheckLocalExecutables(*job, options.config);
  // No member gets the standard input, and a calling script may need the rest of it.
  dup2(OpenFile("/dev/null", O_RDONLY).get(), STDIN_FILENO);

  for (SiteConfig& site : options.config.sites) site.program = site.sent_program = {};
  options.program = MakeRankProgram(*job, checkpoint);
  options.prepare = [job, checkpoint, may_append = arguments.may_append,
                     accepts_changes = options.accepts_changes,
                     recomputes = options.recomputes](const Path& directory) {
    InstallTableJob(*job, directory,
                    {may_append, accepts_changes, recomputes,
                     std::bind_front(CheckSavedResults, std::cref(job->definition), directory.string(),
                                     !accepts_changes)});
    StoreInputFiles(job->definition, directory);
    // For workers that are started by hand.
    ReplaceFile(directory / kProgramFile,
                fmt::format("{}\n", fmt::join(MakeRankProgram(*job, checkpoint), " ")));
  };
  options.match_live_program = [job, checkpoint](const Path& directory) {
    if (const std::optional<TableJob> stored = LoadTableJob(directory)) IgnoreAddedFiles(*job, *stored);
    return MakeRankProgram(*job, checkpoint);
  };
  options.join_live_run = std::bind_front(JoinLiveTableRun, job, checkpoint, arguments.may_append);
}

CommandAction DefineTableRank(CLI::App& command) {
  command.group("");
  const auto argument = std::make_shared<std::string>();
  command.add_option("argument", *argument)->required();
  return [argument] { return RunTableRank(*argument); };
}

const InputMirror::Registration kInputMirror(MirrorInputFiles, MirrorAppendedInputFiles, MakeInputServer);
const CommandRegistration kTableRank(kRankCommand, "Run the master or a worker of a table run",
                                     DefineTableRank);

}  // namespace

std::function<void(RunOptions& options)> AddTableOptions(CLI::App& command) {
  const auto arguments = std::make_shared<TableArguments>();
  TableRequest& request = arguments->request;
  MemberDefinition& definition = request.definition;
  const std::string group = "Table runs";
  CLI::Option* table = command
                           .add_option("--table", request.table_path,
                                       "Run the program once per row; {column} in its arguments is replaced")
                           ->type_name("FILE")
                           ->group(group);
  const auto add_option = [&](const char* name, auto& value, const char* type_name, const char* description) {
    return command.add_option(name, value, description)
        ->type_name(type_name)
        ->allow_extra_args(false)
        ->needs(table)
        ->group(group);
  };
  const auto add_flag = [&](const char* name, bool& value, const char* description) {
    command.add_flag(name, value, description)->needs(table)->group(group);
  };
  add_option("--template", request.templates, "FILE[:TARGET]",
             "An input file with {column} placeholders, or a PEST template");
  add_option("--shared-input", request.shared_inputs, "PATH[:TARGET]",
             "A file or directory that every member reads");
  add_option("--input", request.member_inputs, "SOURCE[:TARGET]",
             "One member's file or directory on this host, such as rain/{unit_id}.txt:rain.txt");
  add_option("--output-file", arguments->outputs[0], "[NAME=]PATH[,size=BYTES]",
             DescribeOutputOption(OutputKind::kFile).c_str());
  add_option("--output-array", arguments->outputs[1], "[NAME=]FILE[,...]",
             DescribeOutputOption(OutputKind::kArray).c_str());
  add_option("--output-column", arguments->outputs[2], "[NAME=]FILE[,...]",
             DescribeOutputOption(OutputKind::kColumn).c_str());
  add_option("--output-abi", arguments->output_abis, "SITE=ABI",
             "The ABI of a site's binary arrays; default: native");
  add_flag("--discard-stdout", definition.discards_standard_output, "Do not save the standard output");
  add_flag("--require-finite", definition.requires_finite_values,
           "Fail a member whose numbers include NaN or infinity");
  add_option("--check", definition.check_command, "SCRIPT",
             "A shell command that must succeed before a member is saved");
  add_option("--timeout", arguments->timeout, "DURATION",
             "Kill an attempt after this time, such as 90s or 2h");
  CLI::Option* checkpoint =
      add_option("--checkpoint", arguments->checkpoint_patterns, "PATH",
                 "The model's restart file, or a glob; the next attempt finds its latest version");
  add_option("--checkpoint-commit", arguments->checkpoint_commit, "PATH",
             "Of several restart files, the one that the model writes last, or a glob")
      ->needs(checkpoint);
  add_option("--checkpoint-signal", arguments->checkpoint_signal, "NAME",
             "Sent to a member before its host ends, such as USR1")
      ->needs(checkpoint);
  add_option("--failure-file", definition.failure_files, "FILE",
             "Include the end of this file in a failure's message");
  add_option("--scratch-directory", definition.scratch_directory, "DIR",
             "Where members run on each host, such as /dev/shm");
  add_flag("--append", arguments->may_append, "Accept rows that were added to the end of the table");
  add_option("--delimiter", arguments->delimiter, "", "Of the table; default: detected")
      ->check(CLI::IsMember({"comma", "semicolon", "tab", "space", "bar"}));
  add_option("--decimal-mark", arguments->decimal_mark, "", "Of the table; default: detected")
      ->check(CLI::IsMember({"point", "comma"}));
  add_option("--header-line", request.format.header_line, "NUMBER",
             "The line with the column names; default: detected")
      ->check(CLI::Range(1, INT32_MAX).description(""));
  add_flag("--round-to-field", request.format.rounds_to_field,
           "Round a number that is too wide for its field in a template");
  add_option("--text-column", request.format.text_columns, "NAME",
             "Pass this column on as written, even if it looks like numbers");
  add_option("--table-encoding", request.format.encoding, "NAME", "Such as windows-1252; default: UTF-8");
  return [arguments, table](RunOptions& options) {
    if (!table->empty()) ConfigureTableRun(*arguments, options);
  };
}

}  // namespace metacomm
