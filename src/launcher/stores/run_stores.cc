#include "launcher/stores/run_stores.h"

#include <fmt/format.h>

#include <atomic>
#include <deque>
#include <future>

#include "base/quantity.h"
#include "base/range_set.h"
#include "launcher/config/job_files.h"
#include "launcher/config/placement.h"
#include "launcher/plan/launch_plan.h"
#include "launcher/ssh/deployment.h"
#include "launcher/stores/store_session.h"
#include "wire/directory_layout.h"

namespace metacomm {
namespace {

// Gets the chunks of some blobs that this host lacks, or verifies the blobs, from one site after another.
class BlobTransfer {
 public:
  BlobTransfer(RunStores& stores, bool only_verifies, std::atomic<uint64_t>& finished_size)
      : stores_(stores), only_verifies_(only_verifies), finished_size_(finished_size) {}

  void AddBlob(const BlobReference& reference) {
    const BlobId& id = reference.id;
    RangeSet missing_chunks;
    for (uint64_t index = 0; index < id.CountChunks(); ++index) {
      if (stores_.local_stores().ReadChunk(reference, index)) {
        finished_size_ += id.GetChunkSize(index);
      } else {
        missing_chunks.Insert(index);
      }
    }
    if (!missing_chunks.empty()) missing_chunks_[reference] = std::move(missing_chunks);
  }

  // Returns the error of a location that has not answered, if blobs remain.
  std::string AskSite(SiteIndex site) {
    if (missing_chunks_.empty()) return "";
    return VisitLocations(stores_, site, [&](StoreSession& session) {
      for (const auto& [reference, chunks] : std::map(missing_chunks_)) {
        (only_verifies_ ? RangeSet::Of(0) : chunks).ForEach([&, &blob = reference](uint64_t index) {
          if (pending_queries_.size() == StoreSession::kMaxPendingCount) ReceiveAnswer(session);
          session.SendQuery(
              {only_verifies_ ? StoreQuery::kVerifyBlob : StoreQuery::kReadChunk, blob.id, index});
          pending_queries_.emplace_back(blob, index);
        });
      }
      while (!pending_queries_.empty()) ReceiveAnswer(session);
      return missing_chunks_.empty();
    });
  }

  const std::map<BlobReference, RangeSet>& missing_chunks() const { return missing_chunks_; }

 private:
  void ReceiveAnswer(StoreSession& session) {
    // If this throws, the next session starts without pending queries.
    auto queries = std::exchange(pending_queries_, {});
    const auto [reference, index] = queries.front();
    const StoreAnswer answer = session.ReceiveAnswer();
    const BlobChunk chunk{answer.checksum, answer.contents};
    if (answer.is_found && (only_verifies_ || IsValidChunk(reference.id, index, chunk))) {
      if (!only_verifies_) stores_.local_stores().fetched.WriteCopyChunk(reference.id, index, chunk);
      finished_size_ += only_verifies_ ? reference.id.size : chunk.contents.size();
      RangeSet& chunks = missing_chunks_.at(reference);
      chunks.Erase(index);
      if (chunks.empty() || only_verifies_) missing_chunks_.erase(reference);
    }
    queries.pop_front();
    pending_queries_ = std::move(queries);
  }

  RunStores& stores_;
  const bool only_verifies_;
  std::atomic<uint64_t>& finished_size_;
  std::map<BlobReference, RangeSet> missing_chunks_;
  std::deque<std::pair<BlobReference, uint64_t>> pending_queries_;
};

std::vector<FetchFailure> TransferSiteBlobs(RunStores& stores, const FetchRequest& request, SiteIndex site,
                                            std::atomic<uint64_t>& finished_size) {
  BlobTransfer transfer(stores, request.only_verifies, finished_size);
  for (const BlobReference& reference : request.references) {
    if (reference.site == site) transfer.AddBlob(reference);
  }
  const std::string error = transfer.AskSite(site);
  // A unit at another site may have read it.
  for (size_t other = 0; other < stores.job().sites.size() && !request.only_verifies; ++other) {
    if (other != site) transfer.AskSite(other);
  }
  const std::string& name = stores.job().sites[site].name;
  std::vector<FetchFailure> failures;
  for (const auto& [reference, chunks] : transfer.missing_chunks()) {
    failures.push_back({reference, error.empty(),
                        error.empty() ? fmt::format("it is missing or damaged at site {}", name)
                                      : fmt::format("site {} is out of reach ({})", name, error)});
  }
  return failures;
}

void PrintProgress(const char* verb, uint64_t finished_size, uint64_t total_size, Duration elapsed_time) {
  constexpr uint64_t kBarWidth = 30;
  finished_size = std::min(finished_size, total_size);
  const auto size = static_cast<double>(finished_size);
  fmt::print(stderr, "\r\033[K{} [{:<{}}] {} of {}, {}/s", verb,
             std::string(finished_size * kBarWidth / total_size, '#'), kBarWidth, FormatSize(size),
             FormatSize(static_cast<double>(total_size)), FormatSize(size / ToSeconds(elapsed_time)));
}

}  // namespace

std::string VisitLocations(RunStores& stores, SiteIndex site,
                           const std::function<bool(StoreSession&)>& use_session) {
  std::string first_error;
  try {
    for (const StoreLocation& location : stores.ListLocations(site)) {
      StoreSession session(stores.MakeCommand(site, location, {kServeStoreCommand, "--", location.path}));
      try {
        if (use_session(session)) return "";
      } catch (const Error& error) {
        if (error.code() == ErrorCode::kDiskFull) throw;
        if (first_error.empty()) first_error = fmt::format("host {}: {}", location.host, error.what());
        if (session.is_rejected()) break;
      }
    }
  } catch (const Error& error) {
    if (error.code() == ErrorCode::kDiskFull) throw;
    return error.what();
  }
  return first_error;
}

RunStores::RunStores(const Path& output_directory)
    : job_directory_(output_directory / kJobDirectory),
      job_(ReadJobDescription(job_directory_)),
      local_stores_(output_directory, job_) {}

std::vector<StoreLocation> RunStores::ListLocations(SiteIndex index) {
  const SiteDescription& description = job_.sites.at(index);
  if (description.gateway_hosts.empty() && !description.IsRetired()) return {};
  if (description.IsRetired())
    throw Error(ErrorCode::kSystem, "the configuration no longer has it; add it, and repeat `metacomm run`");
  const std::lock_guard lock(mutex_);
  if (!sites_.contains(index)) {
    // It finds the portable build of metacomm that a launch has copied there.
    Config config{.sites = {LoadStoredConfig(job_directory_).sites.at(index)}};
    config.sites.front().sends_program = false;
    DeployToSites(config, {});
    sites_[index] = std::move(config.sites.front());
  }
  const SiteConfig& site = sites_.at(index);
  if (site.launcher == LauncherKind::kManual) {
    if (std::ranges::any_of(local_stores_.sites[index],
                            [](const BlobDirectory& store) { return std::filesystem::exists(store.path()); }))
      return {};
    throw Error(ErrorCode::kSystem, fmt::format("it is started manually, so copy its store to {}",
                                                local_stores_.sites[index].front().path()));
  }
  const std::string path = GetStoreDirectory(
      job_, index, local_stores_.run_id, GetAgentDirectory(site, local_stores_.run_id ^ job_.directory_salt));
  std::vector<StoreLocation> locations;
  for (std::string host : description.gateway_hosts) {
    if (site.launcher == LauncherKind::kBatch && host == GetHostName()) host.clear();
    if (std::ranges::count(locations, host, &StoreLocation::host) == 0) locations.push_back({host, path});
  }
  return locations;
}

CommandLine RunStores::MakeCommand(SiteIndex site, const StoreLocation& location,
                                   const CommandLine& arguments) {
  const std::lock_guard lock(mutex_);
  return MakeHostCommand(sites_.at(site), location.host, arguments);
}

std::vector<FetchFailure> AnswerFetchRequest(RunStores& stores, const FetchRequest& request) {
  std::set<SiteIndex> sites;
  uint64_t total_size = 0;
  for (const BlobReference& reference : request.references) {
    sites.insert(reference.site);
    total_size += reference.id.size;
  }
  // A directory that cannot be written must not pass for the failure of a site.
  if (!request.only_verifies) GetPosixFileSystem().CreateDirectories(stores.local_stores().fetched.path());
  const TimePoint start_time = GetMonotonicTime();
  std::atomic<uint64_t> finished_size = 0;
  std::vector<std::future<std::vector<FetchFailure>>> transfers;
  transfers.reserve(sites.size());
  for (const SiteIndex site : sites) {
    transfers.push_back(std::async(
        std::launch::async, [&, site] { return TransferSiteBlobs(stores, request, site, finished_size); }));
  }
  std::vector<FetchFailure> failures;
  bool has_progress_bar = false;
  for (auto& transfer : transfers) {
    while (transfer.wait_for(500ms) != std::future_status::ready) {
      has_progress_bar = isatty(STDERR_FILENO) != 0;
      if (has_progress_bar)
        PrintProgress(request.only_verifies ? "verifying" : "fetching", finished_size, total_size,
                      GetMonotonicTime() - start_time);
    }
    std::ranges::move(transfer.get(), std::back_inserter(failures));
  }
  if (has_progress_bar) fmt::print(stderr, "\r\033[K");
  return failures;
}

CleanReport CleanStores(RunStores& stores) {
  CleanReport report{RemoveStore(stores.local_stores().fetched)};
  for (size_t site = 0; site < stores.job().sites.size(); ++site) {
    const std::string error = VisitLocations(stores, site, [&](StoreSession& session) {
      session.SendQuery({StoreQuery::kRemoveStore});
      report.removed_size += session.ReceiveAnswer().size;
      return false;
    });
    if (!error.empty())
      report.errors.push_back(
          fmt::format("site {} is out of reach ({})", stores.job().sites[site].name, error));
    report.removed_size += RemoveStore(stores.local_stores().sites[site].front());
  }
  return report;
}

}  // namespace metacomm
