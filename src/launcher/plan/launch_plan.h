// Which processes run where: derived from the configuration, and divided among node agents.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/range_set.h"
#include "launcher/batch/allocation_plan.h"
#include "launcher/config/config.h"
#include "launcher/config/host.h"

namespace metacomm {

enum class ProcessRole : uint8_t {
  kMaster,
  kWorker,
  kGateway,
  kReplica,
  kLinkEmulator,
  kFaultSchedule,
  kAllocation,  // Keeps one batch allocation, which runs some or all of a site's workers.
};

const char* GetRoleName(ProcessRole role);
inline bool IsService(ProcessRole role) {
  return role == ProcessRole::kGateway || role == ProcessRole::kReplica;
}
inline bool IsRank(ProcessRole role) { return role == ProcessRole::kMaster || role == ProcessRole::kWorker; }

// As the first word of a command, stands for the metacomm executable of the agent that runs the command.
constexpr const char* kMetacommCommand = "metacomm";

// Processes that differ only in their rank, or their index as a gateway or replica.
struct ProcessRange {
  ProcessRole role = ProcessRole::kWorker;
  uint32_t first_index = 0;
  uint32_t count = 1;
  CommandLine command;  // Empty for workers that the allocation of the same agent starts.
  AllocationPlan allocation;
  bool has_additional_workers = false;  // See automatic_workers.h.
  METACOMM_FIELDS(role, first_index, count, command, allocation, has_additional_workers)
};

enum class AgentPlacement : uint8_t {
  kFixedHost,
  kOrigin,          // On the host of the output directory, and so not reached with ssh.
  kSupervisorHost,  // The same at first, but it moves with the master. It keeps an allocation.
};

struct AgentPlan {
  std::string name;  // Unique in the job, and valid as a file name.
  std::string site;  // Empty for the testbed's agent.
  std::string host;
  bool is_remote = false;         // Its directory is not the output directory, so it is sent the job's files.
  CommandLine connector_command;  // Starts the agent if needed and connects to it; empty if started manually.
  std::string working_directory;
  std::vector<ProcessRange> ranges;
  AgentPlacement placement = AgentPlacement::kFixedHost;
  CommandLine master_command;  // For a replica that takes over; empty for the command of the first master.
  CommandLine site_connector_command;  // For another host of its site; empty if that is not to start it.
  // Processes of `ranges` that a smaller configuration has removed. Their ranks are not used again.
  RangeSet removed_workers, removed_allocations;
  METACOMM_FIELDS(site_connector_command, removed_workers, removed_allocations, name, site, host, is_remote,
                  connector_command, working_directory, ranges, placement, master_command)
};

bool HasRole(const AgentPlan& agent, ProcessRole role);
// The planned workers that it starts itself, without the removed ones.
RangeSet ListWorkers(const AgentPlan& agent);
// Also counts those of its allocations.
bool HasWorkers(const AgentPlan& agent);
// Whether a smaller configuration has removed all of its processes.
bool IsRemovedAgent(const AgentPlan& agent);

struct LaunchRequest {
  Config config;
  Path output_directory;  // Absolute.
  CommandLine program;
  RunIdentity run;
  Path fault_schedule;  // Optional.
  // Nobody resumes the job, so it ends with its launcher, and its directories are removed.
  bool is_temporary = false;
};

// The command of a rank at `site`.
CommandLine GetRankCommand(const SiteConfig& site, const CommandLine& program);
// The range of one gateway or replica.
ProcessRange MakeServiceRange(ProcessRole role, uint32_t index);
// Returns share `part_index` of the site's workers, divided as evenly as possible.
ProcessRange DivideWorkers(const SiteDescription& site, uint32_t part_count, uint32_t part_index,
                           const CommandLine& command);
// Of a remote agent. `remote_id` is the run's id, XOR the directory_salt of the job.
Path GetAgentDirectory(const SiteConfig& site, uint64_t remote_id);

std::vector<AgentPlan> PlanAgents(const LaunchRequest& request, const JobDescription& job);
std::vector<AgentPlan> PlanSiteAgents(const LaunchRequest& request, const JobDescription& job,
                                      SiteIndex site);
// It has no ranges if the request needs neither a link emulator nor a fault schedule.
AgentPlan PlanTestbedAgent(const LaunchRequest& request, const std::string& name);

// Workers that join a running site, with agents of their own. At a batch site they share its nodes.
struct AddedWorkers {
  uint32_t extension_number = 0;  // From 1.
  Rank first_rank = 0;
  std::map<std::string, uint32_t> counts_by_host;  // The host is empty at a local or batch site.
};
std::vector<AgentPlan> PlanAddedWorkers(const LaunchRequest& request, const JobDescription& job,
                                        SiteIndex site, const AddedWorkers& workers);

CommandLine MakeOriginConnectorCommand(const LaunchRequest& request);

// What `metacomm run` hands to the supervisor, in DIR/run/launch_plan.
struct LaunchPlan {
  uint64_t session = 0;  // The Unix time of the launch in microseconds. An agent serves one session.
  RunIdentity run;
  uint64_t program_checksum = 0;
  std::string config_text;
  uint32_t extension_count = 0;   // How often sites or workers were added.
  std::string extended_job_text;  // The job description after the latest of those.
  bool is_mpiexec = false;
  bool is_temporary = false;
  bool has_manual_sites = false;
  std::vector<uint16_t> reserved_ports;
  std::vector<AgentPlan> agents;         // Without those that are started manually.
  CommandLine origin_connector_command;  // That of the master's agent, for another host of its site.
  METACOMM_FIELDS(session, run, program_checksum, config_text, extension_count, extended_job_text, is_mpiexec,
                  is_temporary, has_manual_sites, reserved_ports, agents, origin_connector_command)
};

void WriteLaunchPlan(const Path& output_directory, const LaunchPlan& plan);
// Returns nullopt if the file is missing or has another version.
std::optional<LaunchPlan> ReadLaunchPlan(const Path& output_directory);
std::optional<LaunchPlan> ParseLaunchPlan(const std::string& text);

}  // namespace metacomm
