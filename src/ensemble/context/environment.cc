#include "ensemble/context/environment.h"

#include <fmt/format.h>
#include <fnmatch.h>

#include <algorithm>
#include <fstream>
#include <sstream>

#include "base/checksum.h"
#include "base/serialization.h"

namespace metacomm {
namespace {

// clang-format off
constexpr const char* kIgnoredVariablePatterns[] = {
    // metacomm. A fingerprint has the libraries that LD_LIBRARY_PATH selects.
    "METACOMM_*", "*_NUM_THREADS", "LD_LIBRARY_PATH",
    // Slurm, and the batch systems under which `metacomm node` may run.
    "SLURM*", "SBATCH_*", "SRUN_*", "SALLOC_*", "PMI_*", "PMIX_*", "ENVIRONMENT", "*_VISIBLE_DEVICES",
    "GPU_DEVICE_ORDINAL", "ZE_AFFINITY_MASK", "PBS_*", "LSB_*", "LSF_*", "LS_JOBPID", "LS_SUBCWD",
    "LS_EXEC_T", "LS_LICENSE_SERVER_*", "BSUB_*",
    "JOB_ID", "SGE_*", "_CONDOR_*", "OAR_*", "FLUX_JOB_*", "FLUX_URI",
    // Slurm's plugins switch/hpe_slingshot and mpi/cray_shasta.
    "SLINGSHOT_*", "PALS_APID", "PALS_APINFO", "PALS_*RANKID", "PALS_NODEID", "PALS_SPOOL_DIR",
    // ssh, a login session, its terminal and its shell.
    "SSH_*", "XDG_*", "DBUS_*", "KRB5CCNAME", "HOME", "USER", "LOGNAME", "MAIL", "MOTD_SHOWN", "HOST",
    "HOSTNAME", "TMPDIR", "TMP", "TEMP", "DISPLAY", "XAUTHORITY", "TERM", "TERM_*", "TERMCAP", "COLORTERM",
    "COLUMNS", "LINES", "LS_COLORS", "TMUX*", "STY", "WINDOW", "WINDOWID", "SHELL", "SHLVL", "PWD", "OLDPWD",
    "PS1", "_"};
// These names could be a user's, so they are ignored only in a job that has the first variable.
constexpr std::pair<const char*, std::string_view> kJobVariablePatterns[] = {
    {"SGE_JOB_SPOOL_DIR", "ARC JOB_NAME JOB_SCRIPT NHOSTS NQUEUES NSLOTS PE PE_HOSTFILE QUEUE QRSH_* REQNAME "
                          "REQUEST RESTARTED TASK_ID"},
    {"PBS_JOBID", "NCPUS"},
    {"LSB_JOBID", "__LSF_* BINARY_TYPE_HPC HOSTTYPE JOB_TERMINATE_INTERVAL LSFUSER RM_*TASK* "
                  "CUDA_VISIBLE_DEVICES*"},
    {"_CONDOR_MACHINE_AD", "_CHIRP_* APPTAINER_CACHEDIR BATCH_SYSTEM CUBACORES GOMAXPROCS OMP_THREAD_LIMIT "
                           "PYTHON_CPU_COUNT ROOT_MAX_THREADS SINGULARITY_CACHEDIR TF_LOOP_PARALLEL_ITERATIONS"}};
// clang-format on

// A shorter job id is also part of many ordinary values.
constexpr size_t kMinJobIdLength = 4;

// Clusters give each allocation a directory of its own, such as LOCAL_SCRATCH=/scratch/JOB_ID.
bool IsPathOfAllocation(const std::string& value, const std::string& job_id) {
  return job_id.size() >= kMinJobIdLength && value.starts_with('/') &&
         value.find(job_id) != std::string::npos;
}

std::string ReadInitialVariables() {
  std::ostringstream entries;
  entries << std::ifstream("/proc/self/environ").rdbuf();
  return entries.str();
}

}  // namespace

bool MatchesVariable(const std::vector<std::string>& patterns, const std::string& name) {
  return std::ranges::any_of(
      patterns, [&](const std::string& pattern) { return fnmatch(pattern.c_str(), name.c_str(), 0) == 0; });
}

Variables SelectSettings(Variables variables, const std::string& host) {
  std::vector<std::string> patterns(std::begin(kIgnoredVariablePatterns), std::end(kIgnoredVariablePatterns));
  for (const auto& [name, job_patterns] : kJobVariablePatterns) {
    if (!variables.contains(name)) continue;
    for (const std::string_view pattern : SplitText(job_patterns, ' ')) patterns.emplace_back(pattern);
  }
  std::string job_id;
  for (const char* name : {"SLURM_JOB_ID", "PBS_JOBID", "LSB_JOBID", "JOB_ID", "OAR_JOB_ID"}) {
    if (job_id.empty()) job_id = variables[name];
  }
  std::erase_if(variables, [&](const auto& entry) {
    const auto& [name, value] = entry;
    return MatchesVariable(patterns, name) || value == host || IsPathOfAllocation(value, job_id);
  });
  return variables;
}

std::string ComputeVariableDigest(const std::string& name, const std::string& value) {
  return ComputeDigest(AsBytes(fmt::format("{}={}", name, value))).substr(0, 8);
}

Fingerprint DescribeVariables(std::string_view entries, const std::string& host) {
  Fingerprint environment;
  for (const auto& [name, value] : SelectSettings(ParseVariables(entries), host))
    environment['$' + name] = ComputeVariableDigest(name, value);
  return environment;
}

Fingerprint DescribeEnvironment(const std::string& host) {
  Fingerprint environment = DescribeVariables(ReadInitialVariables(), host);
  environment[kOperatingSystemComponent] = ComputeFileDigest("/etc/os-release");
  return environment;
}

Fingerprint DescribeWorkerEnvironment(const std::string& host) {
  Fingerprint environment = DescribeEnvironment(host);
  Variables variables = ParseVariables(ReadInitialVariables());
  // The other libraries follow it.
  const std::string default_count = variables.try_emplace("OMP_NUM_THREADS", "1").first->second;
  for (const auto& [name, value] : variables) {
    if (name.ends_with("_NUM_THREADS") && value != (name == "OMP_NUM_THREADS" ? "1" : default_count))
      environment['$' + name] = ComputeVariableDigest(name, value);
  }
  return environment;
}

uint32_t ComputeContextId(const std::string& site_name, const Fingerprint& environment) {
  return static_cast<uint32_t>(ComputeChecksum(Serialize(std::pair(site_name, environment)))) | 1;
}

}  // namespace metacomm
