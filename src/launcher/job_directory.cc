#include "launcher/job_directory.h"

#include <fmt/format.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include "gateway/credentials.h"
#include "launcher/layout.h"

namespace metacomm {
namespace {

constexpr const char* kLoopbackAddress = "127.0.0.1";

// Returns an invalid descriptor if the port is in use.
FileDescriptor BindLoopbackPort(uint16_t port) {
  FileDescriptor descriptor(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const int enabled = 1;
  setsockopt(descriptor.get(), SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof enabled);
  const sockaddr_in address{AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}};
  if (bind(descriptor.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0) return {};
  return descriptor;
}

// The address of a gateway or replica, whose host is hosts[index] unless the site is local.
SocketAddress AssignAddress(const SiteConfig& site, const std::vector<std::string>& hosts, uint32_t index,
                            uint16_t port_offset, PortReservation& reservation) {
  const std::string host = !site.address.empty() ? site.address
                           : hosts.empty()       ? kLoopbackAddress
                                                 : hosts[index];
  if (site.first_port == 0) return {host, reservation.ReserveFreePort()};
  return {host, static_cast<uint16_t>(site.first_port + port_offset + index)};
}

SiteDescription DescribeSite(const SiteConfig& site, Rank first_rank, PortReservation& reservation) {
  SiteDescription description{site.name,      first_rank, site.worker_count,
                              site.transport, site.abi,   site.address};
  for (uint32_t index = 0; index < site.gateway_count; ++index) {
    GatewayDescription gateway{AssignAddress(site, site.gateway_hosts, index, kSitePortOffset, reservation),
                               AssignAddress(site, site.gateway_hosts, index, kLinkPortOffset, reservation)};
    if (!site.link_listen_address.empty()) gateway.link_address.host = site.link_listen_address;
    description.gateways.push_back(gateway);
  }
  return description;
}

void DescribeLink(const Config& config, const LinkConfig& link, PortReservation& reservation,
                  PreparedJob& prepared) {
  const SiteConfig& site = config.sites[link.listening_site];
  LinkDescription description{link.dialing_site, link.listening_site};
  for (uint32_t index = 0; index < site.gateway_count; ++index) {
    const GatewayDescription& gateway = prepared.job.sites[link.listening_site].gateways[index];
    description.dial_addresses.push_back(
        {site.public_addresses.empty() ? gateway.site_address.host : site.public_addresses[index],
         gateway.link_address.port});
  }
  if (link.emulation) {
    EmulatedLink emulated{config.sites[link.dialing_site].name,
                          site.name,
                          {link.emulation->bits_per_second, link.emulation->delay, link.emulation->queue}};
    for (SocketAddress& address : description.dial_addresses) {
      emulated.routes.push_back({{kLoopbackAddress, reservation.ReserveFreePort()}, address});
      address = emulated.routes.back().listen_address;
    }
    prepared.emulated_links.push_back(std::move(emulated));
  }
  prepared.job.links.push_back(std::move(description));
}

}  // namespace

uint16_t PortReservation::ReserveFreePort() {
  FileDescriptor descriptor = BindLoopbackPort(0);
  sockaddr_in address{};
  socklen_t size = sizeof address;
  if (!descriptor || getsockname(descriptor.get(), reinterpret_cast<sockaddr*>(&address), &size) != 0) {
    ThrowSystemError("cannot reserve a port on the loopback interface");
  }
  sockets_.push_back(std::move(descriptor));
  return ports_.emplace_back(ntohs(address.sin_port));
}

void PortReservation::ReservePort(uint16_t port) {
  sockets_.push_back(BindLoopbackPort(port));
  ports_.push_back(port);
}

PreparedJob DescribeJob(const Config& config, uint64_t job_id, PortReservation& reservation) {
  PreparedJob prepared{.job = {.job_id = job_id,
                               .master_site = config.master_site,
                               .reissue_timeout = config.reissue_timeout,
                               .site_autonomy = config.site_autonomy,
                               .max_attempts = config.max_attempts,
                               .spool_size_limit = config.spool_size_limit,
                               .compression = config.compression}};
  JobDescription& job = prepared.job;
  for (const SiteConfig& site : config.sites) {
    job.sites.push_back(DescribeSite(site, job.GetWorldSize(), reservation));
  }
  for (const LinkConfig& link : config.links) DescribeLink(config, link, reservation, prepared);
  for (uint32_t index = 0; index < config.replica_count; ++index) {
    job.replicas.push_back(AssignAddress(config.sites[config.master_site], config.replica_hosts, index,
                                         kReplicaPortOffset, reservation));
  }
  return prepared;
}

PreparedJob PrepareJobDirectory(const Path& job_directory, const Config& config,
                                PortReservation& reservation) {
  CreatePrivateDirectory(job_directory);
  const bool is_new = !std::filesystem::exists(job_directory / kJobFile);
  PreparedJob prepared = DescribeJob(
      config, is_new ? GenerateRandomNumber() : ReadJobDescription(job_directory).job_id, reservation);
  if (!std::filesystem::exists(job_directory / kSecretFile)) {
    std::string secret;
    while (secret.size() < 64) secret += fmt::format("{:016x}", GenerateRandomNumber());
    ReplaceFile(job_directory / kSecretFile, secret, {.is_private = true});
  }
  GenerateCredentials(job_directory);
  ReplaceFile(job_directory / kConfigFile, config.text, {.is_durable = false, .is_private = true});
  ReplaceFile(job_directory / kJobFile, FormatJobDescription(prepared.job), {.is_private = true});
  return prepared;
}

Path FindJobDirectory(const Path& path) {
  for (const Path& candidate : {path, path / kJobDirectory}) {
    if (access((candidate / kJobFile).c_str(), R_OK) == 0) return std::filesystem::canonical(candidate);
  }
  throw Error(ErrorCode::kInvalidArgument,
              fmt::format("{} has no readable {}: expected the output directory of `metacomm run`, or a job "
                          "directory from `metacomm init`",
                          path.string(), kJobFile));
}

JobDescription ReadJobDescription(const Path& job_directory) {
  return ParseJobDescription(ReadFile(job_directory / kJobFile));
}

JobFiles ReadJobFiles(const Path& job_directory, bool is_complete) {
  std::vector names = {kJobFile, kSecretFile};
  if (is_complete) {
    names.insert(names.end(),
                 {kAuthorityCertificateFile, kGatewayCertificateFile, kGatewayKeyFile, kConfigFile});
  }
  JobFiles files;
  for (const char* name : names) files[name] = ReadFile(job_directory / name);
  return files;
}

void WriteJobFiles(const Path& job_directory, const JobFiles& files) {
  if (std::filesystem::exists(job_directory / kJobFile) &&
      ReadJobDescription(job_directory).job_id != ParseJobDescription(files.at(kJobFile)).job_id) {
    throw Error(ErrorCode::kInvalidArgument,
                job_directory.parent_path().string() + " belongs to another job; use an empty directory");
  }
  CreatePrivateDirectory(job_directory);
  for (const auto& [name, content] : files) {
    const Path path = job_directory / Path(name).filename();
    if (!std::filesystem::exists(path) || ReadFile(path) != content)
      ReplaceFile(path, content, {.is_private = true});
  }
}

}  // namespace metacomm
