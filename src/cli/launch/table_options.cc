#include "cli/launch/table_options.h"

#include <fcntl.h>
#include <fmt/format.h>

#include "base/system/executable.h"
#include "cli/launch/saved_result_check.h"
#include "launcher/ownership/copy_confirmation.h"
#include "launcher/supervisor/control.h"
#include "launcher/supervisor/row_append.h"
#include "launcher/supervisor/supervisor.h"
#include "launcher/takeover/holder_directory.h"
#include "launcher/takeover/input_mirror.h"
#include "table/member/live_files.h"
#include "table/member/staging/mirrored_inputs.h"
#include "table/member/staging/named_files.h"
#include "table/member/staging/stored_inputs.h"
#include "table/member/table_arguments.h"
#include "table/member/table_rank.h"
#include "table/member/table_resume.h"
#include "table/output/output_declaration.h"
#include "wire/directory_layout.h"

namespace metacomm {
namespace {

constexpr const char* kRankCommand = "table-rank";
constexpr const char* kProgramFile = "table_program";

[[noreturn]] void RefuseUsage(const std::string& message) {
  throw Error(ErrorCode::kInvalidArgument, message);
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
  job->definition.reader_version = stored->definition.reader_version;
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

void ConfigureTableRun(const TableArguments& arguments, bool may_append, RunOptions& options) {
  TableRequest request = MakeTableRequest(arguments);
  MemberDefinition& definition = request.definition;
  const CheckpointOptions checkpoint = MakeCheckpointOptions(arguments);
  definition.command = options.program;
  for (const SiteConfig& site : options.config.sites) {
    if (!site.program.empty()) definition.site_programs[site.name] = site.program;
    if (!site.sent_program.empty()) definition.site_programs[site.name] = site.sent_program;
  }
  CheckOutputAbis(definition, options.config);
  ApplyEarlierJob(options, request);
  auto job = std::make_shared<TableJob>(BuildTableJob(request));
  CheckLocalExecutables(*job, options.config);
  // No member gets the standard input, and a calling script may need the rest of it.
  dup2(OpenFile("/dev/null", O_RDONLY).get(), STDIN_FILENO);

  for (SiteConfig& site : options.config.sites) site.program = site.sent_program = {};
  options.program = MakeRankProgram(*job, checkpoint);
  options.prepare = [job, checkpoint, may_append, accepts_changes = options.accepts_changes,
                     recomputes = options.recomputes,
                     adopts_run = options.adopts_run](const Path& directory) {
    InstallTableJob(
        *job, directory,
        {may_append, accepts_changes, recomputes,
         std::bind_front(CheckSavedResults, std::cref(job->definition), directory.string(), !accepts_changes),
         adopts_run ? FindAdoptedLineage(directory) : std::nullopt});
    StoreInputFiles(job->definition, directory);
    StoreRankProgram(MakeRankProgram(*job, checkpoint), directory);
  };
  options.match_live_program = [job, checkpoint](const Path& directory) {
    if (const std::optional<TableJob> stored = LoadTableJob(directory)) IgnoreAddedFiles(*job, *stored);
    return MakeRankProgram(*job, checkpoint);
  };
  options.join_live_run = std::bind_front(JoinLiveTableRun, job, checkpoint, may_append);
}

CLI::Option* AddTableOption(CLI::App& command, const TableOption& option) {
  const std::string name = "--" + option.name;
  const auto add_option = [&]<typename Value>(Value* value) {
    if constexpr (std::is_same_v<Value, bool>) {
      return command.add_flag(name, *value, option.description);
    } else {
      return command.add_option(name, *value, option.description)
          ->type_name(option.type_name)
          ->allow_extra_args(false);
    }
  };
  CLI::Option* added = std::visit(add_option, option.value);
  if (std::holds_alternative<std::optional<size_t>*>(option.value))
    added->check(CLI::Range(1, INT32_MAX).description(""));
  if (!option.choices.empty()) added->check(CLI::IsMember(option.choices));
  if (option.name != "table") added->needs("--table");
  if (!option.required_name.empty()) added->needs("--" + option.required_name);
  return added;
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

void CheckOutputAbis(const MemberDefinition& definition, const Config& config) {
  for (const auto& [site_name, abi] : definition.output_abis) {
    if (std::ranges::count(config.sites, site_name, &SiteConfig::name) > 0) continue;
    RefuseUsage(fmt::format("--output-abi {}={}: expected SITE=ABI with a site of the configuration",
                            site_name, abi));
  }
  const auto may_be_raw = [](const OutputDeclaration& output) {
    return output.kind == OutputKind::kArray && output.has_declared_type &&
           output.format.value_or(ArrayFormat::kRaw) == ArrayFormat::kRaw;
  };
  if (std::ranges::none_of(ParseOutputDeclarations(definition.outputs), may_be_raw)) return;
  // Such a site may run a native program that writes another format, which its ELF header would not show.
  for (const SiteConfig& site : config.sites) {
    const bool has_stage_program = !site.sends_program && definition.site_programs.contains(site.name);
    if ((site.program.empty() && !has_stage_program) || ParseAbi(site.abi) == GetNativeAbi() ||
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
    const auto program = job.definition.site_programs.find(site.name);
    const std::string& name =
        program == job.definition.site_programs.end() ? job.definition.command[0] : program->second[0];
    const InputFile* file = job.definition.FindInputFile(name);
    const auto directory =
        std::filesystem::absolute(site.working_directory.empty() ? "." : site.working_directory);
    if (file ? !file->is_executable : !FindExecutable(name, directory)) {
      RefuseUsage(fmt::format("cannot execute {} at site {}: no such executable file", name, site.name));
    }
  }
}

void StoreRankProgram(const CommandLine& program, const Path& output_directory) {
  ReplaceFile(output_directory / kProgramFile, fmt::format("{}\n", fmt::join(program, " ")));
}

std::function<void(RunOptions& options)> AddTableOptions(CLI::App& command) {
  const auto arguments = std::make_shared<TableArguments>();
  const auto may_append = std::make_shared<bool>(false);
  const std::string group = "Table runs";
  for (const TableOption& option : ListTableOptions(*arguments))
    AddTableOption(command, option)->group(group);
  CLI::Option* table = command.get_option("--table");
  command.add_flag("--append", *may_append, "Accept rows that were added to the end of the table")
      ->needs(table)
      ->group(group);
  return [arguments, may_append, table](RunOptions& options) {
    if (!table->empty()) ConfigureTableRun(*arguments, *may_append, options);
  };
}

}  // namespace metacomm
