// The stores of a run as a command reaches them, whether or not the job is running.
#pragma once

#include "launcher/config/config.h"
#include "launcher/config/host.h"
#include "store/run_blob_reader.h"

namespace metacomm {

class StoreSession;

// A directory that may have a site's blobs. The gateways' hosts may share one, or have one each.
struct StoreEndpoint {
  std::string host;   // Empty for this host.
  std::string path;   // May be relative to the login directory. Empty if no command reaches the store.
  std::string error;  // If not empty, why a blob that `path` lacks may still exist.
  bool is_owned = true;
  bool is_in_output_directory = false;
  std::string setting_path;  // The `store_directory` or `directory` that has it, if any.
  std::string twin_path;     // Of a foreign store, if the run has one of its own beside it.
  bool operator==(const StoreEndpoint&) const = default;
};

class RunStores {
 public:
  explicit RunStores(const Path& output_directory);

  const JobDescription& job() const { return local_stores_.job; }
  const LocalStores& local_stores() const { return local_stores_; }
  const std::string& GetSiteName(SiteIndex site) const { return local_stores_.site_names.at(site); }
  // Returns every store that the site has had, the latest first.
  std::vector<StoreEndpoint> ListEndpoints(SiteIndex site);
  // Returns the command that serves the store. Start it through an SshWrapper.
  CommandLine MakeCommand(SiteIndex site, const StoreEndpoint& endpoint);

 private:
  std::vector<StoreEndpoint> ListLocalEndpoints(const StoreLocation& location) const;
  std::vector<StoreEndpoint> ListLocationEndpoints(const StoreLocation& location);
  StoreEndpoint FindRemoteEndpoint(StoreLocation location);

  const Path output_directory_;
  const LocalStores local_stores_;
  std::mutex mutex_;
  std::map<std::string, SiteConfig> sites_;
};

enum class StoreSelection : uint8_t { kAll, kOwned, kForeign };

// Calls `use_session` for the site's stores in turn, until it returns true. Otherwise returns the error of
// the first store that has not answered, or an empty string.
std::string VisitStores(RunStores& stores, SiteIndex site,
                        const std::function<bool(StoreSession&)>& use_session,
                        StoreSelection selection = StoreSelection::kAll);
// Links the blobs of the site's foreign stores into their twins. Returns false if there is none.
bool LinkForeignStores(RunStores& stores, SiteIndex site);

struct CleanReport {
  uint64_t removed_size = 0;
  std::vector<std::string> errors;  // One for each site that may keep some.
  bool has_shared_stores = false;   // They were left.
};
// Removes the stores that the run owns, and what readers have fetched. With `removes_shared_stores`, also
// those of any other output directory of the run.
CleanReport CleanStores(RunStores& stores, bool removes_shared_stores = false);

}  // namespace metacomm
