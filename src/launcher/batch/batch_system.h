// A batch system that runs pilot jobs, as pure functions: they make its commands, and parse their output.
#pragma once

#include "base/system/variables.h"
#include "launcher/batch/request_sizer.h"

namespace metacomm {

constexpr Duration kDefaultListLag = 10s;

struct PilotJob {
  const BatchConfig& config;
  std::string name;  // Unique to this request.
  uint32_t node_count = 1;
  uint32_t cores_per_node = 1;  // 0 for whole nodes.
  NodeResources resources;
  std::set<std::string> excluded_nodes;
  std::string script;  // For /bin/sh.
  // A directory of the submit host. It has the script, under GetScriptName, and gets the job's output.
  std::string directory;
  std::vector<std::string> input_files;  // In that directory; for nodes that do not see it.
};
inline std::string GetScriptName(const std::string& job_name) { return job_name + ".sh"; }
inline std::string GetOutputName(const std::string& job_name) { return job_name + ".out"; }

struct BatchCommand {
  CommandLine words;
  std::string input;
};

enum class BatchJobState : uint8_t {
  kPending,
  kHeld,        // By a person.
  kImpossible,  // It stays pending, but no node can satisfy it.
  kFailed,      // The batch system could not start it, and does not try again.
  kRunning,     // Also while it is suspended or ending.
};

struct ListedJob {
  std::string id, name;
  BatchJobState state = BatchJobState::kPending;
  std::string reason;         // Why it does not run, in the system's words; may be empty.
  bool was_requeued = false;  // False if the system does not tell.
  bool operator==(const ListedJob&) const = default;
};

struct JobHost {
  std::string name;
  uint32_t slot_count = 1;
  uint32_t first_line = 0;  // In the system's list of hosts.
  bool operator==(const JobHost&) const = default;
};

// What a pilot learns on the first node of its job.
struct JobPlacement {
  std::vector<JobHost> hosts;  // This node is the first. Empty if the system names none.
  bool slots_are_cores = true;
  uint64_t memory_size = 0;  // Of each host's share, if the system names it.
};

// Returns the contents of a file, or an empty string.
using TextReader = std::function<std::string(const std::string& path)>;

class BatchSystem {
 public:
  virtual ~BatchSystem() = default;

  virtual BatchCommand MakeSubmitCommand(const PilotJob& job) const = 0;
  // Returns an empty string unless the output of that command has an id.
  virtual std::string ParseJobId(const std::string& output) const = 0;
  // Lists this user's jobs that have not ended. Its answer is complete at least for `job_ids`.
  virtual CommandLine MakeListCommand(const std::vector<std::string>& job_ids) const = 0;
  // How long a list may lack a new job, or show an earlier state.
  virtual Duration GetListLag() const { return kDefaultListLag; }
  // Returns nullopt unless the command has given a complete answer. `errors` is its standard error.
  virtual std::optional<std::vector<ListedJob>> ParseJobList(bool is_success, const std::string& output,
                                                             const std::string& errors) const = 0;
  // For a system whose list lacks the reasons; otherwise empty. ParseReason completes `job`.
  virtual CommandLine MakeReasonQuery(const std::string& /*job_id*/) const { return {}; }
  virtual void ParseReason(const std::string& /*output*/, ListedJob& /*job*/) const {}
  virtual CommandLine MakeCancelCommand(const std::vector<std::string>& job_ids) const = 0;
  virtual bool DoOptionsSetMemory(const CommandLine& options) const = 0;

  // These run inside a job.
  virtual JobPlacement ReadPlacement(const Variables& variables, const TextReader& read_text) const = 0;
  // Precedes a command that is to run on another of the job's hosts.
  virtual CommandLine MakeRemotePrefix(const JobHost& host) const = 0;
  // Whether SIGUSR1 or SIGUSR2 announces the job's end, as SIGTERM does.
  virtual bool AnnouncesEnd(int /*signal_number*/) const { return false; }
};

// `system` must use pilot jobs.
const BatchSystem& GetBatchSystem(BatchSystemKind system);
// False if the user's options or a whole node determine the memory of an allocation.
bool RequestsMemory(const AllocationPlan& plan);
// Tell the workers' hosts, and so the master, what another allocation can have.
std::vector<std::string> ListRequestableVariables(const AllocationPlan& plan);

// For the implementations.
const BatchSystem& GetPbs();
const BatchSystem& GetGridEngine();
const BatchSystem& GetHtCondor();
const BatchSystem& GetLsf();
// The lines that are not blank, without surrounding whitespace.
std::vector<std::string> ListLines(std::string_view text);
// The first group of the first line that matches `pattern`, or an empty string.
std::string MatchLine(std::string_view text, const char* pattern);
bool HasMatchingOption(const CommandLine& options, const char* pattern);
std::string GetVariable(const Variables& variables, const std::string& name);
// For a job whose output path the submit command would refuse. Returns its script, which then opens that
// file.
std::string RedirectScriptOutput(const PilotJob& job);
// Adds slots to the host of that name, or appends the host.
void AddJobHost(std::vector<JobHost>& hosts, JobHost host);
inline uint64_t RoundUpToMebibytes(uint64_t size) { return (size + (1 << 20) - 1) >> 20; }

}  // namespace metacomm
