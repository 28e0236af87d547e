#include "wire/job_description.h"

#include <unistd.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/files/file_system.h"
#include "base/text.h"
#include "wire/command_tracing.h"
#include "wire/directory_layout.h"

namespace metacomm {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SocketAddress, host, port)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(GatewayDescription, site_address, link_address)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(UnobservedFiles, is_declared, inputs, has_side_effects)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(SiteDescription, name, cores_per_worker, program_word_count,
                                                first_rank, worker_count, transport, abi, address, gateways,
                                                spare_gateway_count, starts_at_launch, gateway_hosts,
                                                unobserved, store_directory, store_size)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(StoreLocation, site, access, host, parent, directory, directory_salt,
                                   store_salt)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RemoteReplica, holder_index, site, host, address, metacomm_path)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LinkDescription, dialing_site, listening_site, dial_addresses)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(MpiReissueRules, task_tags, result_tags, stop_tags,
                                                persistent_tags, has_persistent_broadcasts,
                                                task_message_count, result_message_count,
                                                prologue_message_count, has_stateless_collectives,
                                                has_stateless_workers, is_statelessness_declared,
                                                varying_value_indices, is_trial)

namespace {

constexpr int kJobFileVersion = 1;

[[noreturn]] void ThrowInvalidJob(const std::string& reason) {
  throw Error(ErrorCode::kInvalidArgument, "invalid job description: " + reason);
}

void CheckSiteIndexes(const JobDescription& job) {
  if (job.origin_site >= job.sites.size()) ThrowInvalidJob("master_site is not a site index");
  for (const SiteDescription& site : job.sites) {
    if (site.spare_gateway_count >= std::max<size_t>(site.gateways.size(), 1))
      ThrowInvalidJob("spare_gateway_count of site " + site.name + " leaves no regular gateway");
  }
  for (const LinkDescription& link : job.links) {
    if (link.dialing_site >= job.sites.size() || link.listening_site >= job.sites.size() ||
        link.dial_addresses.size() != job.sites[link.listening_site].gateways.size()) {
      ThrowInvalidJob("a link does not match the sites");
    }
  }
}

std::string GetRequiredVariable(const char* name) {
  std::string value = GetEnvironmentVariable(name);
  if (value.empty()) {
    throw Error(
        ErrorCode::kInvalidArgument,
        std::string(name) + " is not set; start this program with `metacomm run --output DIR -- PROGRAM`");
  }
  return value;
}

template <typename Unsigned>
Unsigned GetIntegerVariable(const char* name) {
  const std::string text = GetRequiredVariable(name);
  if (const std::optional<Unsigned> value = ParseNumber<Unsigned>(text)) return *value;
  throw Error(ErrorCode::kInvalidArgument, std::string(name) + " is not a valid integer: " + text);
}

}  // namespace

uint32_t JobDescription::GetWorldSize() const {
  uint32_t size = 1;
  for (const SiteDescription& site : sites) size += site.worker_count;
  return size;
}

size_t JobDescription::CountActiveSites() const {
  return sites.size() - std::ranges::count_if(sites, &SiteDescription::IsRetired);
}

std::set<std::string> JobDescription::ListOriginLocations() const {
  std::set<std::string> locations = earlier_origins;
  locations.insert({"", GetOriginLocation()});
  return locations;
}

size_t JobDescription::CountActiveReplicas() const {
  return replicas.size() - std::ranges::count(replicas, "", &SocketAddress::host);
}

uint32_t JobDescription::GetHolderCount() const {
  auto count = static_cast<uint32_t>(replicas.size() + 1);
  for (const RemoteReplica& replica : remote_replicas) count = std::max(count, replica.holder_index + 1);
  return count;
}

const RemoteReplica* JobDescription::FindRemoteReplica(size_t holder_index) const {
  const auto replica = std::ranges::find(remote_replicas, holder_index, &RemoteReplica::holder_index);
  return replica != remote_replicas.end() ? &*replica : nullptr;
}

SiteIndex JobDescription::GetHolderSite(size_t index) const {
  const RemoteReplica* replica = FindRemoteReplica(index);
  return replica != nullptr ? GetSiteIndex(replica->site) : origin_site;
}

const SocketAddress& JobDescription::GetHolderAddress(size_t index) const {
  if (const RemoteReplica* replica = FindRemoteReplica(index)) return replica->address;
  if (index > 0 && index <= replicas.size()) return replicas[index - 1];
  throw Error(ErrorCode::kInvalidArgument, "replica index " + std::to_string(index - 1) +
                                               " is invalid: the job has " + std::to_string(replicas.size()) +
                                               " replicas");
}

bool JobDescription::IsRetiredHolder(size_t index) const {
  if (index > replicas.size()) return FindRemoteReplica(index) == nullptr;
  return index > 0 && replicas[index - 1].host.empty();
}

SiteIndex JobDescription::GetSiteOfRank(Rank rank) const {
  for (size_t index = 0; index < sites.size(); ++index) {
    const SiteDescription& site = sites[index];
    if (rank >= site.first_rank && rank - site.first_rank < site.worker_count) return index;
  }
  return master_site;
}

std::string FormatJobDescription(const JobDescription& job) {
  std::vector<Bytes> variables;  // A JSON string holds only UTF-8.
  variables.reserve(job.variables.size());
  for (const std::string& text : job.variables) variables.emplace_back(text.begin(), text.end());
  const nlohmann::json document = {{"version", kJobFileVersion},
                                   {"job_id", job.job_id},
                                   {"master_site", job.origin_site},
                                   {"reissue_timeout_ns", job.reissue_timeout.count()},
                                   {"site_autonomy_ns", job.site_autonomy.count()},
                                   {"stall_timeout_ns", job.stall_timeout.count()},
                                   {"keeps_id_order", job.keeps_id_order},
                                   {"unit_timeout_ns", job.unit_timeout.value_or(0s).count()},
                                   {"checkpoint_interval_ns", job.checkpoint_interval.count()},
                                   {"max_attempts", job.max_attempts},
                                   {"live_variables", job.live_variables},
                                   {"result_tolerance", job.result_tolerance},
                                   {"site_files", job.site_files},
                                   {"ignored_paths", job.ignored_paths},
                                   {"spool_size_limit", job.spool_size_limit},
                                   {"compression", job.compression},
                                   {"measures_links", job.measures_links},
                                   {"portable_bytes", job.has_portable_bytes},
                                   {"observe", job.observes_units},
                                   {"mpi_reissue", job.mpi_reissue},
                                   {"variables", variables},
                                   {"sites", job.sites},
                                   {"links", job.links},
                                   {"replicas", job.replicas},
                                   {"replica_hosts", job.replica_hosts},
                                   {"remote_replicas", job.remote_replicas},
                                   {"site_takeover_timeout_ns", job.site_takeover_timeout.count()},
                                   {"master_host", job.master_host},
                                   {"origin_host", job.origin_host},
                                   {"origin_directory", job.origin_directory},
                                   {"origin_alias", job.origin_alias},
                                   {"earlier_origins", job.earlier_origins},
                                   {"is_origin_unchecked", job.is_origin_unchecked},
                                   {"origin_inode", job.origin_inode},
                                   {"origin_birth_time", job.origin_birth_time},
                                   {"metacomm_path", job.metacomm_path},
                                   {"stores", job.stores},
                                   {"store_salt", job.store_salt},
                                   {"directory_salt", job.directory_salt}};
  return document.dump(1, ' ', false, nlohmann::json::error_handler_t::replace) + "\n";
}

JobDescription ParseJobDescription(std::string_view text) {
  JobDescription job;
  try {
    const auto document = nlohmann::json::parse(text);
    if (document.at("version") != kJobFileVersion) {
      ThrowInvalidJob("version is " + document.at("version").dump() + ", expected " +
                      std::to_string(kJobFileVersion));
    }
    document.at("job_id").get_to(job.job_id);
    document.at("master_site").get_to(job.origin_site);
    job.master_site = job.origin_site;
    job.reissue_timeout = Duration(document.at("reissue_timeout_ns").get<int64_t>());
    job.site_autonomy = Duration(document.at("site_autonomy_ns").get<int64_t>());
    job.stall_timeout = Duration(document.value("stall_timeout_ns", job.stall_timeout.count()));
    job.keeps_id_order = document.value("keeps_id_order", false);
    if (const Duration timeout(document.value("unit_timeout_ns", int64_t{0})); timeout > 0s)
      job.unit_timeout = timeout;
    job.checkpoint_interval =
        Duration(document.value("checkpoint_interval_ns", job.checkpoint_interval.count()));
    document.at("max_attempts").get_to(job.max_attempts);
    // JSON has null for an infinity.
    if (const auto tolerance = document.find("result_tolerance"); tolerance != document.end())
      job.result_tolerance =
          tolerance->is_null() ? std::numeric_limits<double>::infinity() : tolerance->get<double>();
    job.site_files = document.value("site_files", job.site_files);
    job.ignored_paths = document.value("ignored_paths", job.ignored_paths);
    document.at("spool_size_limit").get_to(job.spool_size_limit);
    job.live_variables = document.value("live_variables", std::vector<std::string>());
    document.at("compression").get_to(job.compression);
    job.measures_links = document.value("measures_links", false);
    job.observes_units = document.value("observe", true);
    job.has_portable_bytes = document.value("portable_bytes", false);
    job.mpi_reissue = document.value("mpi_reissue", MpiReissueRules());
    for (const Bytes& bytes : document.value("variables", std::vector<Bytes>()))
      job.variables.emplace_back(AsText(bytes));
    document.at("sites").get_to(job.sites);
    document.at("links").get_to(job.links);
    document.at("replicas").get_to(job.replicas);
    job.replica_hosts = document.value("replica_hosts", job.replica_hosts);
    job.remote_replicas = document.value("remote_replicas", job.remote_replicas);
    job.site_takeover_timeout =
        Duration(document.value("site_takeover_timeout_ns", job.site_takeover_timeout.count()));
    job.origin_host = document.value("origin_host", "");
    job.master_host = document.value("master_host", job.origin_host);
    job.origin_directory = document.value("origin_directory", "");
    job.origin_alias = document.value("origin_alias", "");
    job.earlier_origins = document.value("earlier_origins", job.earlier_origins);
    job.is_origin_unchecked = document.value("is_origin_unchecked", false);
    job.origin_birth_time = document.value("origin_birth_time", uint64_t{0});
    job.origin_inode = document.value("origin_inode", uint64_t{0});
    job.metacomm_path = document.value("metacomm_path", "");
    job.stores = document.value("stores", job.stores);
    job.store_salt = document.value("store_salt", uint64_t{0});
    job.directory_salt = document.value("directory_salt", uint64_t{0});
  } catch (const nlohmann::json::exception& exception) {
    ThrowInvalidJob(exception.what());
  }
  CheckSiteIndexes(job);
  return job;
}

SiteIndex JobDescription::GetSiteIndex(std::string_view name) const {
  std::string names;
  for (size_t index = 0; index < sites.size(); ++index) {
    if (sites[index].IsRetired()) continue;
    if (sites[index].name == name) return index;
    names += (names.empty() ? "" : ", ") + sites[index].name;
  }
  throw Error(ErrorCode::kInvalidArgument,
              "the job has no site \"" + std::string(name) + "\"; its sites are " + names);
}

// It is in this file, since every rank has that, even with the static library.
[[gnu::constructor]] void LeaveCommandTracer() {
  if (std::getenv(kWrapperLogVariable) != nullptr) std::ignore = access(kCommandTracerExitPath, F_OK);
}

ProcessContext LoadProcessContext() {
  ProcessContext context;
  context.job_directory = GetRequiredVariable("METACOMM_JOB_DIRECTORY");
  if (const std::string run = GetEnvironmentVariable("METACOMM_RUN"); !run.empty())
    context.run = ParseRunIdentity(run);
  context.job = ParseJobDescription(ReadFile(context.job_directory + "/" + kJobFile));
  context.secret = ReadFile(context.job_directory + "/" + kSecretFile);
  if (context.secret.empty()) {
    throw Error(ErrorCode::kInvalidArgument,
                context.job_directory + "/secret is empty; copy the job directory again");
  }
  context.site = context.job.GetSiteIndex(GetRequiredVariable("METACOMM_SITE"));
  context.rank = GetIntegerVariable<Rank>(
      GetEnvironmentVariable("METACOMM_INDEX").empty() ? "METACOMM_RANK" : "METACOMM_INDEX");
  context.incarnation = GetIntegerVariable<Incarnation>("METACOMM_INCARNATION");
  context.launch_id = ParseNumber<uint64_t>(GetEnvironmentVariable("METACOMM_LAUNCH")).value_or(0);
  context.host = GetEnvironmentVariable("METACOMM_HOST");
  context.data_directory = GetEnvironmentVariable("METACOMM_DATA_DIRECTORY");
  context.output_directory = GetEnvironmentVariable("METACOMM_OUTPUT_DIRECTORY");
  if (context.output_directory.empty()) return context;
  PinOutputDirectory(context.output_directory, context.run.id);
  if (context.job.HasReplicaSites()) context.job.master_site = context.site;
  return context;
}

}  // namespace metacomm
