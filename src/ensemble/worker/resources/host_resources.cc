#include "ensemble/worker/resources/host_resources.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <bit>
#include <charconv>
#include <fstream>
#include <utility>

#include "base/checksum.h"
#include "base/system/process_status.h"
#include "base/system/processor_count.h"

namespace metacomm {
namespace {

namespace fs = std::filesystem;

// The limit of each ancestor applies too. A container sees its own control group at the mount point.
std::vector<fs::path> ListControlGroups(const fs::path& root, const std::string& controller) {
  std::vector<fs::path> directories;
  std::ifstream lines(root / "proc/self/cgroup");
  for (std::string id, controllers, path;
       std::getline(lines, id, ':') && std::getline(lines, controllers, ':') && std::getline(lines, path);) {
    if (!controllers.empty() && ("," + controllers + ",").find("," + controller + ",") == std::string::npos)
      continue;
    fs::path directory = root / "sys/fs/cgroup" / (controllers.empty() ? "" : controller);
    for (const fs::path& name : fs::path(path)) directories.push_back(directory /= name.relative_path());
  }
  return directories;
}

// Returns the whole processors that one control group may use, or UINT32_MAX without a quota.
uint32_t ReadProcessorQuota(const fs::path& directory) {
  int64_t quota = 0;
  int64_t period = 0;
  // Without a quota, cgroup v2 has "max" and v1 has -1.
  if (!(std::ifstream(directory / "cpu.max") >> quota >> period)) {
    std::ifstream(directory / "cpu.cfs_quota_us") >> quota;
    std::ifstream(directory / "cpu.cfs_period_us") >> period;
  }
  return quota > 0 && period > 0 ? static_cast<uint32_t>(quota / period) : UINT32_MAX;
}

// Returns 0 if the variable is unset or no number.
uint64_t GetNumberVariable(const Variables& variables, const std::string& name) {
  const auto entry = variables.find(name);
  return entry != variables.end() ? ParseNumber<uint64_t>(entry->second).value_or(0) : 0;
}

uint32_t DetectCoreCount(const Variables& variables, const fs::path& root) {
  if (const uint64_t count = GetNumberVariable(variables, "METACOMM_EMULATED_CORES")) return count;
  uint64_t count = GetProcessorCount();
  // A cluster need not bind a job to the processors that it has allocated.
  for (const char* name : {"SLURM_CPUS_ON_NODE", "METACOMM_ALLOCATED_CORES"}) {
    if (const uint64_t limit = GetNumberVariable(variables, name)) count = std::min(count, limit);
  }
  for (const fs::path& directory : ListControlGroups(root, "cpu"))
    count = std::min<uint64_t>(count, ReadProcessorQuota(directory));
  return std::max<uint64_t>(count, 1);
}

void DetectMemory(const Variables& variables, const fs::path& root, HostResources& host) {
  std::string key;
  std::ifstream(root / "proc/meminfo") >> key >> host.memory_size;  // MemTotal, in KiB.
  host.memory_size <<= 10;
  const auto requestable = variables.find("METACOMM_REQUESTABLE_MEMORY");
  if (requestable != variables.end())
    host.requestable_memory_size = ParseNumber<uint64_t>(requestable->second).value_or(host.memory_size);
  const auto apply_limit = [&](uint64_t size) {
    if (size == 0 || size >= host.memory_size) return;
    host.memory_size = size;
    host.is_memory_limited = true;
  };
  if (const uint64_t size = GetNumberVariable(variables, "METACOMM_EMULATED_MEMORY")) {
    host.memory_size = UINT64_MAX;
    return apply_limit(size);
  }
  apply_limit(GetNumberVariable(variables, "METACOMM_ALLOCATED_MEMORY"));
  apply_limit(GetNumberVariable(variables, "METACOMM_ALLOCATED_MEMORY_PER_CPU") *
              GetNumberVariable(variables, "SLURM_CPUS_ON_NODE"));
  apply_limit(GetNumberVariable(variables, "SLURM_MEM_PER_NODE") << 20);
  apply_limit(
      GetNumberVariable(variables, "SLURM_MEM_PER_CPU") * GetNumberVariable(variables, "SLURM_CPUS_ON_NODE")
      << 20);
  for (const fs::path& directory : ListControlGroups(root, "memory")) {
    for (const char* name : {"memory.max", "memory.limit_in_bytes"}) {
      if (uint64_t size = 0; std::ifstream(directory / name) >> size) apply_limit(size);
    }
  }
}

// CUDA numbers the devices that a process can open from 0, whatever their minor numbers are.
uint64_t CountGpuDevices(const fs::path& root) {
  std::error_code error;
  return std::ranges::count_if(fs::directory_iterator(root / "dev", error),
                               [](const fs::directory_entry& entry) {
                                 const std::string name = entry.path().filename();
                                 return name.starts_with("nvidia") && ParseNumber<uint32_t>(name.substr(6)) &&
                                        access(entry.path().c_str(), W_OK) == 0;
                               });
}

// Returns the mask of the job's GPUs on a node whose other GPUs are visible too. Grid Engine may name them,
// as "0 1" or "gpu0 gpu1". Otherwise the site's agent divides them among its jobs.
uint64_t FindAllocatedGpuMask(const Variables& variables) {
  const auto variable = variables.find("METACOMM_GPU_VARIABLE");
  const auto names = variable != variables.end() ? variables.find(variable->second) : variables.end();
  uint64_t mask = 0;
  for (const std::string_view name :
       SplitText(names != variables.end() ? std::string_view(names->second) : "", ' ')) {
    const auto index = ParseNumber<uint32_t>(name.substr(name.find_last_not_of("0123456789") + 1));
    if (index && *index < kMaxGpuCount) mask |= uint64_t{1} << *index;
  }
  return mask != 0 ? mask : GetNumberVariable(variables, "METACOMM_ALLOCATED_GPU_MASK");
}

std::vector<std::string> DetectGpus(const Variables& variables, const fs::path& root) {
  std::vector<std::string> names;
  const uint64_t limit = GetNumberVariable(variables, "METACOMM_ALLOCATED_GPUS");
  if (const auto visible = variables.find("CUDA_VISIBLE_DEVICES"); visible != variables.end()) {
    // CUDA stops at the first invalid entry, such as -1, Slurm's NoDevFiles or HTCondor's 10000.
    for (const std::string_view entry : SplitText(visible->second, ',')) {
      const std::string_view name = TrimWhitespace(entry);
      if (ParseNumber<uint32_t>(name).value_or(UINT32_MAX) >= kMaxGpuCount && !name.starts_with("GPU-") &&
          !name.starts_with("MIG-"))
        break;
      names.emplace_back(name);
    }
  } else if (!variables.contains("SLURM_JOB_ID")) {  // Slurm sets the variable for a job with GPUs.
    const uint64_t device_count = std::min<uint64_t>(CountGpuDevices(root), kMaxGpuCount);
    const uint64_t mask = FindAllocatedGpuMask(variables);
    // A control group hides the other jobs' devices.
    const bool has_all = mask == 0 || std::cmp_less_equal(device_count, std::popcount(mask));
    for (uint64_t index = 0; index < device_count; ++index) {
      if (has_all || (mask >> index & 1) != 0) names.push_back(std::to_string(index));
    }
  }
  names.resize(std::min<uint64_t>({names.size(), limit > 0 ? limit : UINT64_MAX, kMaxGpuCount}));
  return names;
}

}  // namespace

HostDescription HostResources::Describe(const std::string& host_name) const {
  return {ComputeChecksum(Serialize(std::pair(host_name, allocation_id))) | 1,
          {core_count, memory_size, gpu_names.size()},
          allocation_id.starts_with("SLURM") ? ComputeChecksum(AsBytes(allocation_id)) : 0,
          {core_count, requestable_memory_size, requestable_gpu_count},
          allocation_id.empty() ? 0 : ComputeChecksum(AsBytes(allocation_id))};
}

HostResources DetectHostResources(const Variables& variables, const fs::path& root) {
  HostResources host{.core_count = DetectCoreCount(variables, root),
                     .gpu_names = DetectGpus(variables, root),
                     .agent_pid = static_cast<uint32_t>(getpid()),
                     .metacomm_path = ReadProcessLink(getpid(), "exe")};
  DetectMemory(variables, root, host);
  host.requestable_gpu_count = GetNumberVariable(variables, "METACOMM_REQUESTABLE_GPUS");
  for (const char* name : {"SLURM_JOB_ID", "PBS_JOBID", "LSB_JOBID", "JOB_ID", "_CONDOR_SCRATCH_DIR",
                           "METACOMM_EMULATED_JOB_ID"}) {
    if (host.allocation_id.empty() && variables.contains(name))
      host.allocation_id = name + ("=" + variables.at(name));
  }
  return host;
}

std::string FormatHostResourcesVariable(const HostResources& host) {
  return fmt::format("{}={:02x}", kHostResourcesVariable, fmt::join(Serialize(host), ""));
}

HostResources LoadHostResources() {
  const std::string text(GetEnvironmentVariable(kHostResourcesVariable));
  if (text.empty()) return DetectHostResources();
  Bytes bytes(text.size() / 2);
  for (size_t index = 0; index < bytes.size(); ++index)
    std::from_chars(&text[2 * index], &text[2 * index] + 2, bytes[index], 16);
  return Deserialize<HostResources>(std::move(bytes));
}

}  // namespace metacomm
