#include "store/server/chunk_router.h"

namespace metacomm {
namespace {

// While a gateway that may have the original is out of reach.
constexpr Duration kSearchRetryDelay = 500ms;
// The chunks on their way to one other gateway. They fill 800 Mb/s at a round trip of 80 ms.
constexpr size_t kGatewayReadSize = size_t{8} << 20;
// Those to all ranks of this site. A silent host of 32 readers keeps at most two thirds of it.
constexpr size_t kSiteReadSize = size_t{96} << 20;

}  // namespace

void ChunkRouter::HandleRequest(const StorePeer& peer, const ChunkRequest& request) {
  if (request.scope > ChunkScope::kAllSites || request.reference.site >= context_.job.sites.size())
    throw Error(ErrorCode::kProtocol, "a request for a chunk has an unknown scope or site");
  const Key key{request.reference.id, request.index, request.scope};
  const auto [search, is_new] = searches_.try_emplace(key, Search{request, {}, environment_.GetTime()});
  const bool is_new_waiter = search->second.waiters.insert(peer).second;
  if (is_new_waiter && search->second.is_queued) GetReadQueue(peer).keys.push_back(key);
  if (is_new) ReadDisk(key);
  StartReads();
}

void ChunkRouter::ReadDisk(const Key& key) {
  Search& search = searches_.at(key);
  if (search.waiters.empty()) {
    searches_.erase(key);
    return;
  }
  search = {search.request, std::move(search.waiters), search.start_time};
  if (store_.IsHung()) return HandleDiskMiss(key, true);
  search.is_queued = true;
  for (const StorePeer& waiter : search.waiters) GetReadQueue(waiter).keys.push_back(key);
}

ChunkRouter::ReadQueue& ChunkRouter::GetReadQueue(const StorePeer& peer) {
  const auto* gateway = std::get_if<GatewayId>(&peer);
  return read_queues_[gateway != nullptr ? std::optional(*gateway) : std::nullopt];
}

void ChunkRouter::StartReads() {
  for (auto& [gateway, queue] : read_queues_) {
    const size_t max_size = gateway ? kGatewayReadSize : kSiteReadSize;
    for (; !queue.keys.empty() && queue.budget.GetUsedSize() < max_size; queue.keys.pop_front()) {
      const auto search = searches_.find(queue.keys.front());
      if (search != searches_.end() && search->second.is_queued) StartRead(search->first, queue);
    }
  }
}

void ChunkRouter::StartRead(const Key& key, ReadQueue& queue) {
  Search& search = searches_.at(key);
  const ChunkRequest& request = search.request;
  search.is_queued = false;
  search.read_id = ++read_count_;
  const auto chunk = std::make_shared<std::optional<BlobChunk>>();
  store_.RunTask(
      [chunk, request](const BlobDirectory& directory) {
        *chunk = directory.ReadChunk(request.reference.id, request.index);
      },
      [this, chunk, key, &queue, read_id = search.read_id,
       reservation = queue.budget.Reserve(request.reference.id.GetChunkSize(request.index))](
          const std::optional<Error>& failure) {
        if (!searches_.contains(key) || searches_.at(key).read_id != read_id) return;
        if (const std::optional<BlobChunk>& found = *chunk) {
          AnswerQueue(key, queue,
                      {found->checksum, ReadBudget::Reservation::Attach(reservation, found->contents)});
        } else {
          if (failure) store_.SetReadError(true);
          HandleDiskMiss(key, failure.has_value());
        }
        StartReads();
      });
}

// The chunk counts in one budget, which the waiters of another queue must not keep.
void ChunkRouter::AnswerQueue(const Key& key, const ReadQueue& queue, const BlobChunk& chunk) {
  Search& search = searches_.at(key);
  const ChunkRequest& request = search.request;
  std::erase_if(search.waiters, [&](const StorePeer& waiter) {
    if (&GetReadQueue(waiter) != &queue) return false;
    environment_.SendStoreMessage(waiter, ChunkReply{request.reference.id, request.index, request.scope,
                                                     ChunkReply::kFound, chunk.checksum, chunk.contents});
    return true;
  });
  ReadDisk(key);
}

void ChunkRouter::HandleDiskMiss(const Key& key, bool has_failed) {
  Search& search = searches_.at(key);
  search.read_id = 0;
  search.has_unread_store =
      search.request.reference.site == context_.site && (has_failed || store_.HasUnservedStores());
  ListCandidates(search);
  AskNextCandidate(key);
}

void ChunkRouter::ListCandidates(Search& search) {
  if (search.request.scope == ChunkScope::kDisk) return;
  const std::vector<SiteDescription>& sites = context_.job.sites;
  const SiteIndex home_site = search.request.reference.site;
  for (size_t index = 0; index < sites[context_.site].gateways.size(); ++index) {
    const GatewayId sibling{context_.site, static_cast<uint16_t>(index)};
    if (index == context_.rank || store_.IsSharedWith(sibling.index)) continue;
    if (environment_.IsReachable(sibling)) {
      search.candidates.push_back(sibling);
    } else if (home_site == context_.site &&
               (!sites[home_site].IsSpareGateway(index) || started_spares_.contains(sibling.index) ||
                environment_.GetTime() < spare_deadline_)) {
      search.has_skipped_sibling = true;
    }
  }
  if (search.request.scope == ChunkScope::kSite) return;
  for (size_t offset = 0; offset < sites.size(); ++offset) {
    const auto site = static_cast<SiteIndex>((home_site + offset) % sites.size());
    if (site == context_.site) continue;
    GatewayId gateway{site, 0};
    while (gateway.index < sites[site].gateways.size() && !environment_.IsReachable(gateway)) ++gateway.index;
    if (gateway.index < sites[site].gateways.size()) {
      search.candidates.push_back(gateway);
    } else if (site == home_site && !sites[site].IsRetired()) {
      search.has_skipped_site = true;
    }
  }
}

void ChunkRouter::AskNextCandidate(const Key& key) {
  Search& search = searches_.at(key);
  search.is_asking = !search.candidates.empty();
  if (search.is_asking) {
    ChunkRequest request = search.request;
    const GatewayId gateway = search.candidates.front();
    request.scope = gateway.site == context_.site ? ChunkScope::kDisk : ChunkScope::kSite;
    return environment_.SendStoreMessage(gateway, request);
  }
  const TimePoint now = environment_.GetTime();
  if ((search.has_skipped_sibling || search.has_skipped_site) &&
      now < search.start_time + context_.job.reissue_timeout) {
    search.retry_time = now + kSearchRetryDelay;
    return;
  }
  const bool may_exist = search.has_skipped_site || search.has_skipped_sibling || search.has_unread_store;
  Finish(key, may_exist ? ChunkReply::kUnreachable : ChunkReply::kMissing);
}

void ChunkRouter::HandleReply(GatewayId gateway, const ChunkReply& reply) {
  const BlobChunk chunk{reply.checksum, reply.tail};
  const bool is_found = reply.status == ChunkReply::kFound && IsValidChunk(reply.id, reply.index, chunk);
  for (const ChunkScope scope : {ChunkScope::kSite, ChunkScope::kAllSites}) {
    const auto entry = searches_.find({reply.id, reply.index, scope});
    if (entry == searches_.end() || !entry->second.is_asking) continue;
    const Key key = entry->first;
    if (is_found) {
      if (gateway.site != context_.site) store_.WriteCopyChunk(reply.id, reply.index, chunk);
      Finish(key, ChunkReply::kFound, chunk);
    } else if (entry->second.candidates.front() == gateway) {
      entry->second.candidates.pop_front();
      entry->second.has_unread_store |=
          reply.status != ChunkReply::kMissing && gateway.site == entry->second.request.reference.site;
      AskNextCandidate(key);
    }
  }
}

void ChunkRouter::Finish(const Key& key, ChunkReply::Status status, const BlobChunk& chunk) {
  const Search search = std::move(searches_.extract(key).mapped());
  const ChunkRequest& request = search.request;
  // The master judges a silent site by itself.
  if (status != ChunkReply::kFound && request.scope == ChunkScope::kAllSites && !search.has_skipped_site)
    (status == ChunkReply::kMissing ? lost_blobs_ : unavailable_blobs_).insert(request.reference);
  for (const StorePeer& waiter : search.waiters) {
    environment_.SendStoreMessage(waiter, ChunkReply{request.reference.id, request.index, request.scope,
                                                     status, chunk.checksum, chunk.contents});
  }
}

std::vector<ChunkRouter::Key> ChunkRouter::SelectSearches(
    const std::function<bool(const Search&)>& is_selected) const {
  std::vector<Key> keys;
  for (const auto& [key, search] : searches_) {
    if (is_selected(search)) keys.push_back(key);
  }
  return keys;
}

void ChunkRouter::HandlePeerReset(const StorePeer& peer) {
  for (auto& [key, search] : searches_) search.waiters.erase(peer);
  const auto awaits_peer = [&](const Search& search) {
    return (search.is_asking && peer == StorePeer(search.candidates.front())) ||
           (search.is_queued && search.waiters.empty());
  };
  for (const Key& key : SelectSearches(awaits_peer)) ReadDisk(key);
  StartReads();
}

void ChunkRouter::Tick() {
  const SiteDescription& site = context_.job.sites[context_.site];
  for (GatewayId spare{context_.site, static_cast<uint16_t>(site.GetRegularGatewayCount())};
       store_.is_open() && spare.index < site.gateways.size(); ++spare.index) {
    if (environment_.IsReachable(spare)) started_spares_.insert(spare.index);
  }
  const auto must_restart = [&](const Search& search) {
    return (search.is_asking && !environment_.IsReachable(search.candidates.front())) ||
           (search.retry_time && environment_.GetTime() >= *search.retry_time) ||
           ((search.is_queued || search.read_id != 0) && store_.IsHung());
  };
  for (const Key& key : SelectSearches(must_restart)) ReadDisk(key);
  StartReads();
}

}  // namespace metacomm
