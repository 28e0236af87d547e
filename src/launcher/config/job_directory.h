// A job directory has what every process of a job needs: the description, the secret and the credentials.
#pragma once

#include <span>
#include <vector>

#include "launcher/config/config.h"
#include "launcher/config/job_files.h"
#include "launcher/config/port_reservation.h"
#include "testbed/emulator_configuration.h"

namespace metacomm {

struct PreparedJob {
  JobDescription job;
  std::vector<EmulatedLink> emulated_links;
};

// Assigns ranks and addresses. Sites without first_port get ports from `reservation`. Their gateways keep
// the ports of `given_sites`, which manually started processes read from their own job directory.
PreparedJob DescribeJob(const Config& config, uint64_t job_id, PortReservation& reservation,
                        std::span<const SiteDescription> given_sites = {});

// Adds the sites of `config` that `prepared` lacks or has retired, and their links.
void DescribeNewSites(const Config& config, PortReservation& reservation, PreparedJob& prepared,
                      std::span<const SiteDescription> given_sites = {});

// Creates or updates a job directory. An existing secret and credentials are kept. The job gets a new id
// unless `config` has one from KeepStoredIndices.
PreparedJob PrepareJobDirectory(const Path& job_directory, const Config& config, PortReservation& reservation,
                                std::span<const SiteDescription> given_sites = {});

}  // namespace metacomm
