// The command lines of Slurm, and its environment variables.
#pragma once

#include <set>

#include "launcher/batch/request_sizer.h"
#include "launcher/config/config.h"
#include "launcher/config/host.h"

namespace metacomm {

std::string MakeJobName(const SiteConfig& site, uint64_t run_id, Rank first_rank);

// For the environment of srun. With the cluster's OOMKillStep, one member that exhausts its memory would end
// every worker of the allocation. Versions before 24.11 refuse the equivalent option, and ignore this.
constexpr const char* kNoStepKillAssignment = "SLURM_OOM_KILL_STEP=0";

// The srun that requests a job for `share` and runs `rank_command` there.
CommandLine MakeAllocationCommand(const SiteConfig& site, const AllocationShare& share,
                                  const CommandLine& rank_command);
// The part of that command that runs on each node.
CommandLine MakeTaskCommand(const SiteConfig& site, const AllocationShare& share,
                            const CommandLine& rank_command);
// Adds the names of `assignments` to an --export of slurm.options in a result of MakeAllocationCommand.
void ExportTaskVariables(CommandLine& allocation_command, const std::vector<std::string>& assignments);
// Adds `nodes` to the --exclude of such a command, which may name a file relative to `working_directory`.
void ExcludeNodes(CommandLine& allocation_command, const std::set<std::string>& nodes,
                  const Path& working_directory);
// Adds the options for `resources` to such a command.
void RequestResources(CommandLine& allocation_command, const NodeResources& resources);
// Returns "NAME=VALUE" for the variables that tell a task of such a command its node's memory. Unlike salloc
// and sbatch, srun does not set them.
std::vector<std::string> ListMemoryVariables(CommandLine allocation_command);
// Releases the running and pending jobs of `share`.
CommandLine MakeReleaseCommand(const SiteConfig& site, const AllocationShare& share);
// ParsePendingReason returns why a job of `share` is pending, in Slurm's words, or an empty string.
CommandLine MakePendingReasonQuery(const SiteConfig& site, const AllocationShare& share);
std::string ParsePendingReason(const std::string& output);
// Whether waiting does not help. squeue(1) lists the reasons under JOB REASON CODES.
bool IsBlockingReason(const std::string& reason);
// ParseTimeLeft returns a lower bound, Duration::max() for an unlimited job, or nullopt without an answer.
CommandLine MakeTimeLeftQuery(const std::string& job_id);
std::optional<Duration> ParseTimeLeft(const std::string& output, const std::string& job_id);
// Restores `rank_command` from the arguments that a task receives.
CommandLine UnescapeRankCommand(CommandLine command);

// Returns the parent for the output directory of a temporary run. Compute nodes have their own $TMPDIR, so if
// they read that directory, this is the nearest existing directory of `shared_path`.
Path SelectTemporaryRunParent(const Config& config, const Path& shared_path);

// If this process is in a job step, removes the variables that describe the step and its nodes. An MPI
// library would take them to mean that srun started the model, or that mpirun may use the whole allocation.
// Later steps may then share this step's processors, instead of waiting for them for ever.
void RemoveJobStepVariables();
// After RemoveJobStepVariables in a job step, returns the variables with which a member's srun starts up to
// `task_count` tasks on this node. It writes a file in `directory`.
std::vector<std::string> BindStepsToNode(const Path& directory, uint32_t task_count);

}  // namespace metacomm
