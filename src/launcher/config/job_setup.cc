#include "launcher/config/job_setup.h"

#include <fmt/format.h>

#include "base/system/processor_count.h"
#include "launcher/config/job_directory.h"
#include "launcher/config/placement.h"
#include "wire/directory_layout.h"

namespace metacomm {

std::string FormatConfigTemplate(uint32_t worker_count) {
  return fmt::format(
      R"(# A metacomm job. Lines that start with '#' and no space are settings that you can enable.

master_site = "local"
#reissue_timeout = "30s"   # bound from a worker's death, silent or not, to the re-issue of its units
#site_autonomy = "12h"     # how long a site that is cut off can keep computing
#unit_timeout = "10m"      # ends an attempt, and counts it as failed; default: none
#checkpoint_interval = "2m" # how often a member's checkpoint leaves its host
#max_attempts = 3          # failed executions after which a unit is recorded as failed
#log_replicas = 2          # 0 or 2; default: 2 if the master's site lists enough hosts
#spool_size = "16GiB"      # limits each gateway's disk space for unacknowledged results

[[site]]
name = "local"
workers = {}
#cores_per_worker = 1      # threads of each worker
#gateways = 2
#transport = "tcp"         # tcp, shm or ofi

# Hosts that are reached with ssh, without a password. metacomm and the program must be installed there.
#[[site]]
#name = "legacy"
#launcher = "ssh"
#hosts = ["n[001-300]"]
#workers = 9600            # divided among the hosts
#gateway_hosts = ["head1", "head2"]
#first_port = 7400         # gateway G listens for other sites on first_port + G
#metacomm_path = "/opt/metacomm/bin/metacomm"
#program = ["/home/lab/bin/flood_ensemble"]
#directory = "/scratch/lab/metacomm"

# A Slurm cluster. The allocation is renewed whenever it ends.
#[[site]]
#name = "arm"
#launcher = "slurm"
#workers = 5440
#slurm = {{ submit_host = "login.arm.example", nodes = 170, options = ["--partition=batch", "--time=12:00:00"] }}

# The other batch systems have the same keys. Each job is renewed before its time_limit.
#[[site]]
#name = "campus"
#launcher = "pbs"
#workers = 128
#pbs = {{ submit_host = "login.campus.example", nodes = 4, time_limit = "12h", options = ["-q", "workq"] }}

#[[site]]
#name = "institute"
#launcher = "gridengine"
#workers = 64
#gridengine = {{ submit_host = "login.institute.example", nodes = 8, time_limit = "12h", parallel_environment = "smp" }}

#[[site]]
#name = "pool"
#launcher = "htcondor"
#workers = 200
#htcondor = {{ submit_host = "submit.pool.example", nodes = 50, shared_file_system = false, transfer_files = ["model"] }}

#[[site]]
#name = "agency"
#launcher = "lsf"
#workers = 256
#lsf = {{ submit_host = "login.agency.example", nodes = 8, time_limit = "12h", memory = "120GiB", gpus = 2 }}

# Without any [[link]], every pair of sites is linked. `emulate` shapes a link for tests.
#[[link]]
#sites = ["local", "legacy"]
#emulate = {{ bandwidth = "20Mbit/s", delay = "80ms", queue = "500ms" }}
#[[link]]
#sites = ["local", "arm"]
#[[link]]
#sites = ["local", "campus"]
#[[link]]
#sites = ["local", "institute"]
#[[link]]
#sites = ["local", "pool"]
#[[link]]
#sites = ["local", "agency"]
)",
      worker_count);
}

std::string InitializeJob(const Path& config_path, const Path& job_directory) {
  std::error_code is_missing;
  if (!std::filesystem::exists(job_directory / kJobFile)) {
    for (const Path& path : std::filesystem::directory_iterator(job_directory, is_missing)) {
      if (std::filesystem::equivalent(path, config_path, is_missing)) continue;
      throw Error(
          ErrorCode::kInvalidArgument,
          fmt::format("--job {} has other files, such as {}; expected a job directory or a new directory",
                      job_directory.string(), path.filename().string()));
    }
  }
  std::string report;
  if (!std::filesystem::exists(config_path)) {
    ReplaceFile(config_path, FormatConfigTemplate(GetProcessorCount()));
    report = fmt::format("Wrote the configuration {}. After editing it, repeat this command.\n",
                         config_path.string());
  }
  PortReservation reservation;
  Config config = LoadConfig(config_path);
  if (std::filesystem::exists(job_directory / kJobFile))
    KeepStoredIndices(ReadJobDescription(job_directory), config);
  const JobDescription job = PrepareJobDirectory(job_directory, config, reservation).job;
  report += fmt::format("Wrote the job directory {}. It has the job's secret and key; keep copies private.\n",
                        job_directory.string());
  for (const SiteDescription& site : job.sites) {
    if (site.IsRetired()) continue;
    report += fmt::format("  site {}: {} workers from rank {}, {} gateways\n", site.name, site.worker_count,
                          site.first_rank, site.GetRegularGatewayCount());
    for (size_t index = 0; index < site.gateway_hosts.size(); ++index)
      report += fmt::format("    gateway {} on {}\n", index, site.gateway_hosts[index]);
  }
  for (size_t index = 0; index < job.replica_hosts.size(); ++index) {
    if (!job.replica_hosts[index].empty())
      report += fmt::format("  replica {} on {}\n", index, job.replica_hosts[index]);
  }
  for (const RemoteReplica& replica : job.remote_replicas)
    report +=
        fmt::format("  replica {} on {}, at site {}\n", replica.holder_index - 1, replica.host, replica.site);
  return report + fmt::format("Start it with: metacomm run --job {} --output DIR -- PROGRAM\n",
                              job_directory.string());
}

}  // namespace metacomm
