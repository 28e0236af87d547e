// Keeps the processes of a job with [mpi_reissue] on one version of their code. The record is at rank 0,
// because a restarted rank may run on a host that has no copy of the earlier code.
#pragma once

#include <optional>

#include "base/serialization.h"
#include "ensemble/identity/fingerprint.h"
#include "wire/job_description.h"

namespace metacomm::mpi {

struct RankCode {
  SiteIndex site = 0;   // Where the process runs. Each site has its own build.
  std::string command;  // With the working directory. The ranks of `mpiexec a : b` have different programs.
  Fingerprint components;
  METACOMM_FIELDS(site, command, components)
};

// Pins and returns the code that this process has gained since the previous call. It is cheap if nothing was
// loaded. Not thread-safe.
std::optional<RankCode> PinLoadedCode(SiteIndex site);

class RankCodeRecord {
 public:
  // Records new components. Returns a phrase for each that differs at the same site: a library from that of
  // any process, and a program from that of a process with the same rank or the same command.
  std::vector<std::string> Add(Rank rank, const RankCode& code);

 private:
  struct Site {
    Fingerprint libraries;
    std::map<Rank, Fingerprint> programs_by_rank;
    std::map<std::string, Fingerprint> programs_by_command;
  };

  std::map<SiteIndex, Site> sites_;
};

}  // namespace metacomm::mpi
