// The stores of a run as a command reaches them, whether or not the job is running.
#pragma once

#include "launcher/config/config.h"
#include "launcher/config/host.h"
#include "store/run_blob_reader.h"

namespace metacomm {

class StoreSession;

// A directory that may be a site's store. The gateways' hosts may share one, or have one each.
struct StoreLocation {
  std::string host;  // Empty for this host.
  std::string path;  // May be relative to the directory in which MakeCommand starts.
};

class RunStores {
 public:
  explicit RunStores(const Path& output_directory);

  const JobDescription& job() const { return job_; }
  const LocalStores& local_stores() const { return local_stores_; }
  // Those beyond local_stores(). Throws kSystem, with the remedy, if a site has some that no command reaches.
  std::vector<StoreLocation> ListLocations(SiteIndex site);
  // Returns the command that runs `metacomm <arguments>` where the location is. Start it through an
  // SshWrapper.
  CommandLine MakeCommand(SiteIndex site, const StoreLocation& location, const CommandLine& arguments);

 private:
  const Path job_directory_;
  const JobDescription job_;
  const LocalStores local_stores_;
  std::mutex mutex_;
  std::map<SiteIndex, SiteConfig> sites_;
};

// Calls `use_session` for the site's locations in turn, until it returns true. Returns the error of the first
// location that has failed, or an empty string.
std::string VisitLocations(RunStores& stores, SiteIndex site,
                           const std::function<bool(StoreSession&)>& use_session);

// The work of `metacomm fetch-blobs`.
std::vector<FetchFailure> AnswerFetchRequest(RunStores& stores, const FetchRequest& request);

struct CleanReport {
  uint64_t removed_size = 0;
  std::vector<std::string> errors;  // One for each site that may keep some.
};
// Removes every store of the run, and what readers have fetched.
CleanReport CleanStores(RunStores& stores);

}  // namespace metacomm
