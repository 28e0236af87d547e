// A job directory has what every process of a job needs: the description, the secret and the credentials.
#pragma once

#include <vector>

#include "launcher/config.h"
#include "launcher/host.h"
#include "testbed/emulator_configuration.h"

namespace metacomm {

// Keeps ports from being given to other programs, also while the process that listens on one restarts. Each
// is held by a socket that is bound but does not listen, so a listener with SO_REUSEADDR can still bind it.
class PortReservation {
 public:
  uint16_t ReserveFreePort();
  // Has no effect on a port that is being listened on.
  void ReservePort(uint16_t port);
  const std::vector<uint16_t>& ports() const { return ports_; }

 private:
  std::vector<FileDescriptor> sockets_;
  std::vector<uint16_t> ports_;
};

struct PreparedJob {
  JobDescription job;
  std::vector<EmulatedLink> emulated_links;
};

// Assigns ranks and addresses. Sites without first_port get ports from `reservation`.
PreparedJob DescribeJob(const Config& config, uint64_t job_id, PortReservation& reservation);

// Creates or updates a job directory. An existing job id, secret and credentials are kept.
PreparedJob PrepareJobDirectory(const Path& job_directory, const Config& config,
                                PortReservation& reservation);

// Returns `path` if it is a job directory, or the job directory of the output directory `path`, as an
// absolute path. Throws kInvalidArgument if it is neither.
Path FindJobDirectory(const Path& path);
JobDescription ReadJobDescription(const Path& job_directory);

// Maps file names to contents.
using JobFiles = std::map<std::string, std::string>;
// Includes the TLS credentials and the configuration only if `is_complete`.
JobFiles ReadJobFiles(const Path& job_directory, bool is_complete);
// Throws kInvalidArgument if `job_directory` has the files of a job with another id.
void WriteJobFiles(const Path& job_directory, const JobFiles& files);

}  // namespace metacomm
