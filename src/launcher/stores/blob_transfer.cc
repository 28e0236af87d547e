#include "launcher/stores/blob_transfer.h"

#include <fmt/format.h>

#include <atomic>
#include <deque>
#include <future>

#include "base/quantity.h"
#include "base/range_set.h"
#include "launcher/stores/store_session.h"

namespace metacomm {
namespace {

// Asks one store after another for the blobs that are still missing.
class BlobTransfer {
 public:
  BlobTransfer(RunStores& stores, FetchRequest::Mode mode, std::atomic<uint64_t>& finished_size)
      : stores_(stores), mode_(mode), finished_size_(finished_size) {}

  void AddBlob(const BlobReference& reference) {
    // A fetched copy says nothing about the original.
    if (mode_ != FetchRequest::kCopy) return missing_chunks_[reference].Insert(0);
    for (uint64_t index = 0; index < reference.id.CountChunks(); ++index) {
      if (stores_.local_stores().ReadChunk(reference, index)) {
        finished_size_ += reference.id.GetChunkSize(index);
      } else {
        missing_chunks_[reference].Insert(index);
      }
    }
  }

  // Returns the error of a store that has not answered, if blobs remain.
  std::string AskSite(SiteIndex site, StoreSelection selection = StoreSelection::kAll) {
    if (missing_chunks_.empty()) return "";
    return VisitStores(
        stores_, site,
        [&](StoreSession& session) {
          if (mode_ == FetchRequest::kFind) {
            FindBlobs(session);
          } else {
            ReadBlobs(session);
          }
          return missing_chunks_.empty();
        },
        selection);
  }

  const std::map<BlobReference, RangeSet>& missing_chunks() const { return missing_chunks_; }
  const std::map<BlobReference, std::string>& read_errors() const { return read_errors_; }

 private:
  void FindBlobs(StoreSession& session) {
    for (auto next = missing_chunks_.begin(); next != missing_chunks_.end();) {
      std::vector<BlobReference> references;
      std::vector<uint64_t> keys;
      for (; next != missing_chunks_.end() && keys.size() < StoreSession::kMaxKeyCount; ++next)
        keys.push_back(ComputeBlobKey(references.emplace_back(next->first).id));
      session.SendQuery({.kind = StoreQuery::kFindBlobs, .request_part = Serialize(keys)});
      const StoreAnswer answer = session.ReceiveAnswer();
      if (!answer.error.empty()) throw Error(ErrorCode::kSystem, answer.error);
      answer.found_indices.ForEach([&](uint64_t index) {
        finished_size_ += references.at(index).id.size;
        missing_chunks_.erase(references.at(index));
      });
    }
  }

  void ReadBlobs(StoreSession& session) {
    const auto kind = mode_ == FetchRequest::kVerify ? StoreQuery::kVerifyBlob : StoreQuery::kReadChunk;
    std::deque<std::pair<BlobReference, uint64_t>> pending_queries;
    const auto receive_answer = [&] {
      HandleAnswer(pending_queries.front().first, pending_queries.front().second, session.ReceiveAnswer());
      pending_queries.pop_front();
    };
    for (const auto& [reference, chunks] : std::map(missing_chunks_)) {
      chunks.ForEach([&, &blob = reference](uint64_t index) {
        if (pending_queries.size() == StoreSession::kMaxPendingCount) receive_answer();
        session.SendQuery({kind, blob.id, index});
        pending_queries.emplace_back(blob, index);
      });
    }
    while (!pending_queries.empty()) receive_answer();
  }

  void HandleAnswer(const BlobReference& reference, uint64_t index, const StoreAnswer& answer) {
    if (!answer.error.empty()) read_errors_.emplace(reference, answer.error);
    if (!answer.is_found) return;
    if (mode_ == FetchRequest::kCopy) {
      const BlobChunk chunk{answer.checksum, answer.contents};
      if (!IsValidChunk(reference.id, index, chunk))
        throw Error(ErrorCode::kSystem, "a chunk has a wrong checksum after its transfer");
      stores_.local_stores().GetFetchedStore().WriteCopyChunk(reference.id, index, chunk);
    }
    finished_size_ += mode_ == FetchRequest::kCopy ? answer.contents.size() : reference.id.size;
    RangeSet& chunks = missing_chunks_.at(reference);
    chunks.Erase(index);
    if (chunks.empty()) missing_chunks_.erase(reference);
  }

  RunStores& stores_;
  const FetchRequest::Mode mode_;
  std::atomic<uint64_t>& finished_size_;
  std::map<BlobReference, RangeSet> missing_chunks_;
  std::map<BlobReference, std::string> read_errors_;
};

std::vector<FetchFailure> TransferSiteBlobs(RunStores& stores, const FetchRequest& request, SiteIndex site,
                                            std::atomic<uint64_t>& finished_size) {
  BlobTransfer transfer(stores, request.mode, finished_size);
  for (const BlobReference& reference : request.references) {
    if (reference.site == site) transfer.AddBlob(reference);
  }
  std::string error;
  std::map<BlobReference, RangeSet> unowned_blobs;
  if (request.mode == FetchRequest::kFind) {
    error = transfer.AskSite(site, StoreSelection::kOwned);
    if (!transfer.missing_chunks().empty() && LinkForeignStores(stores, site))
      error = transfer.AskSite(site, StoreSelection::kOwned);
    unowned_blobs = transfer.missing_chunks();
    if (std::string foreign_error = transfer.AskSite(site, StoreSelection::kForeign); error.empty())
      error = std::move(foreign_error);
  } else {
    error = transfer.AskSite(site);
  }
  const std::map<BlobReference, std::string> read_errors = transfer.read_errors();
  // A unit at another site may have read it.
  for (size_t other = 0; other < stores.job().sites.size() && request.mode == FetchRequest::kCopy; ++other) {
    if (other != site) transfer.AskSite(other);
  }
  const std::string& name = stores.GetSiteName(site);
  std::vector<FetchFailure> failures;
  for (const auto& [reference, chunks] : transfer.missing_chunks()) {
    if (const auto read_error = read_errors.find(reference); read_error != read_errors.end()) {
      failures.push_back(
          {reference, false, fmt::format("site {} cannot read its store ({})", name, read_error->second)});
    } else if (!error.empty()) {
      failures.push_back({reference, false, fmt::format("site {} is out of reach ({})", name, error)});
    } else {
      failures.push_back({reference, true, fmt::format("it is missing or damaged at site {}", name)});
    }
  }
  for (const auto& [reference, chunks] : unowned_blobs) {
    if (transfer.missing_chunks().contains(reference)) continue;
    failures.push_back({reference, false,
                        fmt::format("site {} has them only for an earlier output directory of this run; "
                                    "neither clean nor remove that",
                                    name)});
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

std::vector<FetchFailure> AnswerFetchRequest(RunStores& stores, const FetchRequest& request) {
  std::set<SiteIndex> sites;
  uint64_t total_size = 0;
  for (const BlobReference& reference : request.references) {
    sites.insert(reference.site);
    total_size += reference.id.size;
  }
  // A directory that cannot be written must not pass for the failure of a site.
  if (request.mode == FetchRequest::kCopy)
    GetPosixFileSystem().CreateDirectories(stores.local_stores().fetched_path);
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
        PrintProgress(request.mode == FetchRequest::kCopy ? "fetching" : "verifying", finished_size,
                      total_size, GetMonotonicTime() - start_time);
    }
    std::ranges::move(transfer.get(), std::back_inserter(failures));
  }
  if (has_progress_bar) fmt::print(stderr, "\r\033[K");
  return failures;
}

}  // namespace metacomm
