// The store's protocol on a seeded clock, network and disks.
#include <gtest/gtest.h>

#include <algorithm>
#include <deque>
#include <random>

#include "store/blob_disk_size.h"
#include "store/server/store_server.h"
#include "store/store_client.h"
#include "store/store_collector.h"
#include "testing/simulated_file_system.h"

namespace metacomm {
namespace {

constexpr SiteIndex kSiteCount = 3;
constexpr uint16_t kGatewayCount = 2;
constexpr size_t kWorkersPerSite = 2;
constexpr uint64_t kUnitCount = 24;
constexpr const char* kStorePath = "/store";

// A SimulatedFileSystem lists no subdirectories. All blobs are in the first one.
class StoreDisk : public SimulatedFileSystem {
 public:
  using SimulatedFileSystem::SimulatedFileSystem;

  std::vector<std::string> ListDirectory(const std::string& path) override {
    std::vector<std::string> names = SimulatedFileSystem::ListDirectory(path);
    if (path == kStorePath && !SimulatedFileSystem::ListDirectory(path + "/0").empty())
      names.insert(names.begin(), "0");
    return names;
  }
};

// How often the seeds have reached the rare cases.
struct Coverage {
  uint64_t direct_write_count = 0, upload_count = 0, refusal_count = 0, interrupted_write_count = 0;
  uint64_t losing_result_count = 0, late_result_count = 0, remote_chunk_count = 0, loss_count = 0;
  uint64_t unavailable_count = 0;
};

class StoreSimulation {
 public:
  StoreSimulation(uint64_t seed, Coverage& coverage)
      : random_(seed), has_faults_(seed % 4 != 0), has_following_site_(seed % 3 == 0), coverage_(coverage) {
    job_.reissue_timeout = 3s;
    for (SiteIndex site = 0; site < kSiteCount; ++site) {
      SiteDescription& description = job_.sites.emplace_back();
      description.gateways.resize(kGatewayCount);
      // The first site always has room, so that every unit can end.
      if (site > 0 && has_faults_ && Draw(2) == 0) description.store_size = 2 * kBlobChunkSize + 8 * 4096;
      const bool shares_disk = Draw(3) > 0;
      for (uint16_t index = 0; index < kGatewayCount; ++index) {
        if (index == 0 || !shares_disk) disks_.emplace_back(site, std::make_unique<StoreDisk>(random_()));
        gateways_[{site, index}].disk = disks_.back().second.get();
      }
      for (size_t index = 0; index < kWorkersPerSite; ++index)
        ranks_.push_back({.site = site, .disk = Draw(2) == 0 ? gateways_[{site, 0}].disk : nullptr});
    }
    ranks_.push_back({.is_master = true});
    for (auto& [id, gateway] : gateways_) StartGateway(id);
    for (RankProcess& rank : ranks_) StartRank(rank);
  }

  void Run() {
    RunFor(20s, true);
    cut_site_.reset();
    RunFor(20s, false);
    ASSERT_EQ(committed_.state.saved_units.size(), kUnitCount);
    // The listings find what dead workers and passive gateways have left.
    if (Draw(2) == 0) {
      RunFor(130s, false);
    } else {
      const TimePoint finish_time = now_;
      collector_->RequestFinalListings();
      while (!collector_->IsSettled(TimePoint(), finish_time)) {
        ASSERT_LT(now_, finish_time + 10s);
        RunFor(20ms, false);
      }
    }
    CheckFinalStores();
    for (const auto& [unit_id, reference] : committed_.references) {
      if (!committed_.released_units.Contains(unit_id))
        ReadBlob(ranks_[Draw(ranks_.size())], reference, true);
    }
    RunFor(10s, false);
    EXPECT_EQ(final_read_count_, 0U);
    for (const BlobId& id : unread_blobs_) EXPECT_TRUE(reported_losses_.contains(id));
  }

 private:
  class Environment : public StoreEnvironment {
   public:
    Environment(StoreSimulation& world, GatewayId id) : world_(world), id_(id) {}
    TimePoint GetTime() const override { return world_.now_; }
    void SendStoreMessage(const StorePeer& peer, const StoreMessage& message) override {
      world_.Send(id_, peer, message);
    }
    bool IsReachable(GatewayId gateway) override { return world_.AreConnected(id_, gateway); }
    void RunDiskTask(DiskTask task) override { tasks.push_back(std::move(task)); }
    void RunSyncTask(DiskTask task) override {
      tasks.insert(tasks.begin() + tasks.size() / 2, std::move(task));
    }
    uint64_t MeasureFreeSpace(const std::string& /*path*/) override { return uint64_t{1} << 40; }

    std::deque<DiskTask> tasks;
    std::deque<std::function<void()>> completions;

   private:
    StoreSimulation& world_;
    const GatewayId id_;
  };
  struct Gateway {
    SimulatedFileSystem* disk = nullptr;
    ProcessContext context;
    std::unique_ptr<Environment> environment;
    std::unique_ptr<StoreServer> server;
    TimePoint restart_time;
  };
  struct RankProcess {
    SiteIndex site = 0;
    bool is_master = false;
    SimulatedFileSystem* disk = nullptr;  // If it sees one.
    uint64_t connection = 0;
    std::unique_ptr<StoreClient> client;
    std::optional<BlobId> blob;                     // That it writes.
    std::unique_ptr<BlobDirectory::Writer> writer;  // With the chunks, and not yet synced.
  };
  struct Log {
    LogState state;
    std::map<uint64_t, BlobReference> references;
    RangeSet released_units;
  };
  struct SentResult {
    BlobReference reference;
    TimePoint send_time;
  };

  uint64_t Draw(uint64_t count) { return random_() % count; }

  bool AreConnected(GatewayId left, GatewayId right) {
    return gateways_.at(left).server && gateways_.at(right).server &&
           (left.site == right.site || (left.site != cut_site_ && right.site != cut_site_));
  }

  // Chunks are bulk traffic between gateways, which other messages overtake.
  void Send(const StorePeer& source, const StorePeer& destination, const StoreMessage& message) {
    StorePacket packet = EncodeStoreMessage(message);
    const bool is_bulk = source.index() == destination.index() && !packet.tail.empty();
    channels_[{source, destination, is_bulk}].push_back(std::move(packet));
  }

  void DropChannels(const StorePeer& peer) {
    std::erase_if(channels_, [&](const auto& entry) {
      return std::get<0>(entry.first) == peer || std::get<1>(entry.first) == peer;
    });
  }

  void DeliverMessages() {
    std::vector<std::tuple<StorePeer, StorePeer, bool>> keys;
    for (const auto& [key, packets] : channels_) {
      if (!packets.empty() && Draw(3) > 0) keys.push_back(key);
    }
    for (const auto& key : keys) {
      const auto& [source, destination, is_bulk] = key;
      const auto *from = std::get_if<GatewayId>(&source), *to = std::get_if<GatewayId>(&destination);
      if (from != nullptr && to != nullptr && !AreConnected(*from, *to)) continue;
      for (const StorePacket& packet : std::exchange(channels_[key], {})) {
        const StoreMessage message = DecodeStoreMessage(packet);
        if (to == nullptr) {
          DeliverToRank(std::get<uint64_t>(destination), *from, message);
        } else if (gateways_.at(*to).server) {
          if (from != nullptr && from->site != to->site && is_bulk)
            CountCrossing(to->site, std::get<ChunkReply>(message));
          gateways_.at(*to).server->HandleMessage(source, message);
        }
      }
    }
  }

  void CountCrossing(SiteIndex site, const ChunkReply& reply) {
    ++coverage_.remote_chunk_count;
    const bool is_first = crossed_chunks_.emplace(site, reply.id, reply.index).second;
    EXPECT_TRUE(is_first || has_faults_ || !IsLive(log_, reply.id)) << "a chunk has crossed a link twice";
  }

  void DeliverToRank(uint64_t connection, GatewayId gateway, const StoreMessage& message) {
    const auto rank = std::ranges::find(ranks_, connection, &RankProcess::connection);
    if (rank == ranks_.end()) return;
    const auto* report = std::get_if<StoreReport>(&message);
    if (report == nullptr) return rank->client->HandleMessage(gateway.index, message);
    if (has_following_site_) collector_->SetFollowingSiteProgress({followed_.state.end_position});
    Send(connection, gateway, collector_->HandleReport(*report, now_));
  }

  void StartGateway(GatewayId id) {
    Gateway& gateway = gateways_.at(id);
    gateway.context = {.job = job_, .site = id.site, .rank = id.index, .incarnation = 1 + (random_() >> 12)};
    gateway.environment = std::make_unique<Environment>(*this, id);
    gateway.server = std::make_unique<StoreServer>(gateway.context, kStorePath, *gateway.environment);
    DropChannels(id);
    for (auto& [other_id, other] : gateways_) {
      if (other_id != id && other.server) other.server->HandlePeerReset(id);
    }
    for (RankProcess& rank : ranks_) {
      if (rank.site == id.site && rank.client) Connect(rank, id);
    }
  }

  void Connect(RankProcess& rank, GatewayId id) {
    if (rank.is_master) gateways_.at(id).server->HandleMasterConnected(rank.connection);
    rank.client->HandleConnected(id.index);
  }

  // A dead process does not remove its temporary files.
  static void DestroyAsCrash(SimulatedFileSystem* disk, const std::function<void()>& destroy) {
    if (disk != nullptr) disk->ScheduleFailures(0);
    destroy();
    if (disk != nullptr) disk->ClearFailures();
  }

  void KillGateway(GatewayId id) {
    Gateway& gateway = gateways_.at(id);
    DestroyAsCrash(gateway.disk, [&] {
      gateway.server.reset();
      gateway.environment.reset();
    });
    gateway.restart_time = now_ + Draw(4000) * 1ms;
    DropChannels(id);
    for (RankProcess& rank : ranks_) {
      if (rank.site == id.site) rank.client->HandleDisconnected(id.index);
    }
  }

  // A new master has only the committed log.
  void StartRank(RankProcess& rank) {
    coverage_.interrupted_write_count += rank.writer != nullptr;
    DestroyAsCrash(rank.disk, [&] { rank.writer.reset(); });
    rank.blob.reset();
    DropChannels(rank.connection);
    for (auto& [id, gateway] : gateways_) {
      if (id.site == rank.site && gateway.server) gateway.server->HandlePeerReset(rank.connection);
    }
    rank.connection = ++connection_count_;
    rank.client = std::make_unique<StoreClient>([this, &rank](uint16_t index, const StoreMessage& message) {
      Send(rank.connection, GatewayId{rank.site, index}, message);
    });
    for (auto& [id, gateway] : gateways_) {
      if (id.site == rank.site && gateway.server) Connect(rank, id);
    }
    if (!rank.is_master) return;
    log_ = committed_;
    collector_.emplace(job_, log_.state, 1 + (random_() >> 12));
    collector_->SetLossHandler([this](const BlobReference& reference, bool is_lost) {
      coverage_.unavailable_count += is_lost ? 0 : 1;
      if (!is_lost) return;
      EXPECT_TRUE(damaged_blobs_.contains(reference.id)) << "an intact blob is reported as lost";
      reported_losses_.insert(reference.id);
    });
    collector_->ReleaseUnits(log_.released_units, std::nullopt);
    Commit();
  }

  void Commit() {
    committed_ = log_;
    collector_->HandleCommit(log_.state.end_position);
    for (const auto& [unit_id, reference] : log_.references)
      collector_->SetSavedBlobs(unit_id, reference.id.generation, {reference});
  }

  // Two executions of a unit may or may not have the same contents.
  SharedBytes MakeContents(uint64_t unit_id, uint64_t variant) {
    const uint64_t size = unit_id % 6 == 0 ? 2 * kBlobChunkSize + unit_id : 100 + unit_id;
    return Bytes(size, static_cast<uint8_t>(2 * unit_id + variant));
  }

  void StartExecution(RankProcess& worker) {
    const uint64_t unit_id = Draw(kUnitCount);
    const std::optional<uint16_t> gateway = worker.client->gateway();
    if (!gateway || (committed_.state.saved_units.Contains(unit_id) && (!is_faulty_phase_ || Draw(8) > 0)))
      return;
    const SharedBytes contents = MakeContents(unit_id, Draw(2));
    const BlobId id{unit_id, committed_.state.generations.GetGeneration(), 0, ComputeBlobDigest(contents),
                    contents.size()};
    worker.blob = id;
    const uint64_t token =
        worker.disk != nullptr ? BlobDirectory(*worker.disk, kStorePath).ReadToken(*gateway) : 0;
    worker.client->StartWrite(
        id, "depth", contents, token, [this, &worker, id, contents](const std::optional<WriteReply>& reply) {
          if (reply && reply->status == WriteReply::kWriteDirectly) {
            worker.writer = std::make_unique<BlobDirectory::Writer>(BlobDirectory(*worker.disk, kStorePath),
                                                                    id, worker.connection);
            for (uint64_t index = 0; index < id.CountChunks(); ++index)
              worker.writer->AppendChunk(
                  MakeBlobChunk(id, index, contents.Slice(index * kBlobChunkSize, id.GetChunkSize(index))));
            return;
          }
          coverage_.refusal_count += reply && reply->status == WriteReply::kFull;
          if (reply && reply->status == WriteReply::kStored) {
            ++coverage_.upload_count;
            SendResult({id, worker.site});
          }
          worker.blob.reset();
        });
  }

  void FinishDirectWrite(RankProcess& worker) {
    ++coverage_.direct_write_count;
    const BlobId id = std::exchange(worker.blob, std::nullopt).value();
    std::exchange(worker.writer, nullptr)->Commit();
    worker.client->EndDirectWrite(id, true);
    SendResult({id, worker.site});
  }

  // Some results wait in a spool for longer than the stores take to report their blobs.
  void SendResult(const BlobReference& reference) {
    results_.emplace(now_ + (Draw(4) == 0 ? Draw(6000) : Draw(100)) * 1ms, SentResult{reference, now_});
  }

  void ReceiveResult(const SentResult& result) {
    const BlobId& id = result.reference.id;
    if (log_.state.saved_units.Contains(id.unit_id) ||
        !log_.state.generations.SelectStaleUnits(RangeSet::Of(id.unit_id), id.generation).empty()) {
      ++coverage_.losing_result_count;
      return;
    }
    coverage_.late_result_count += now_ - result.send_time > 1s;
    log_.state.saved_units.Insert(id.unit_id);
    log_.references[id.unit_id] = result.reference;
    ++log_.state.end_position;
  }

  void DiscardUnit(uint64_t unit_id) {
    LogState& state = log_.state;
    state.generations.AddGeneration(
        {.id = state.generations.GetGeneration() + 1, .discarded_units = RangeSet::Of(unit_id)},
        ++state.end_position, state.saved_units, state.failed_units);
    state.saved_units.Erase(unit_id);
    log_.references.erase(unit_id);
    log_.released_units.Erase(unit_id);
  }

  static bool IsLive(const Log& log, const BlobId& id) {
    const auto reference = log.references.find(id.unit_id);
    return reference != log.references.end() && reference->second.id == id &&
           !log.released_units.Contains(id.unit_id);
  }

  void ReadBlob(RankProcess& rank, const BlobReference& reference, bool is_final) {
    final_read_count_ += is_final ? 1 : 0;
    rank.client->FetchBlob(
        reference, [this, id = reference.id, is_final](const std::optional<SharedBytes>& contents) {
          final_read_count_ -= is_final ? 1 : 0;
          if (contents) {
            EXPECT_TRUE(std::ranges::equal(contents->view(),
                                           MakeContents(id.unit_id, contents->data()[0] % 2).view()));
            EXPECT_EQ(ComputeBlobDigest(*contents), id.digest);
          } else if (is_final) {
            ++coverage_.loss_count;
            EXPECT_TRUE(damaged_blobs_.contains(id)) << "an intact blob is unreadable";
            unread_blobs_.insert(id);
          } else {
            EXPECT_TRUE(has_faults_ || !IsLive(log_, id)) << "a read has failed without a fault";
          }
        });
  }

  void LosePower(SiteIndex site) {
    for (uint16_t index = 0; index < kGatewayCount; ++index) KillGateway({site, index});
    for (RankProcess& rank : ranks_) {
      if (rank.site == site) StartRank(rank);
    }
    for (auto& [disk_site, disk] : disks_) {
      if (disk_site == site) disk->LosePower(Draw(2) == 0);
    }
  }

  void DamageBlob() {
    SimulatedFileSystem& disk = *disks_[Draw(disks_.size())].second;
    const std::vector<std::string> names = disk.ListDirectory(std::string(kStorePath) + "/0");
    const std::vector<BlobFile> files = BlobDirectory(disk, kStorePath).ListBlobs();
    if (files.empty()) return;
    const size_t index = Draw(files.size());
    const std::string path = std::string(kStorePath) + "/0/" + names.at(index);
    damaged_blobs_.insert(files[index].id);
    if (Draw(2) == 0) return disk.RemoveFile(path);
    disk.DamageFile(path, Draw(files[index].id.size), AsBytes("\xff\xfe"));
  }

  void ChangeJob() {
    const uint64_t unit_id = Draw(kUnitCount);
    if (Draw(40) == 0) DiscardUnit(unit_id);
    if (Draw(80) == 0 && log_.state.saved_units.Contains(unit_id)) {
      log_.released_units.Insert(unit_id);
      released_units_.Insert(unit_id);
      ++log_.state.end_position;
      collector_->ReleaseBlobs({log_.references.at(unit_id)});
    }
    if (const auto saved = committed_.references.find(unit_id);
        saved != committed_.references.end() && Draw(6) == 0)
      ReadBlob(ranks_[Draw(ranks_.size())], saved->second, false);
    if (!has_faults_) return;
    const auto site = static_cast<SiteIndex>(Draw(kSiteCount));
    if (Draw(150) == 0) KillGateway({site, static_cast<uint16_t>(Draw(kGatewayCount))});
    if (Draw(40) == 0) StartRank(ranks_[Draw(ranks_.size())]);
    if (Draw(200) == 0) LosePower(site);
    if (Draw(100) == 0) DamageBlob();
    if (Draw(100) == 0) cut_site_ = cut_site_ ? std::nullopt : std::optional(site);
  }

  void RunGateway(GatewayId id, Gateway& gateway) {
    if (!gateway.server && now_ >= gateway.restart_time) StartGateway(id);
    if (!gateway.server) return;
    Environment& environment = *gateway.environment;
    for (; !environment.completions.empty() && Draw(8) > 0; environment.completions.pop_front())
      environment.completions.front()();
    for (; !environment.tasks.empty() && Draw(8) > 0; environment.tasks.pop_front())
      environment.completions.push_back(environment.tasks.front()(*gateway.disk));
    gateway.server->Tick();
  }

  void RunFor(Duration duration, bool changes_job) {
    is_faulty_phase_ = changes_job;
    for (const TimePoint end = now_ + duration; now_ < end && !testing::Test::HasFailure(); now_ += 20ms) {
      if (changes_job) ChangeJob();
      for (auto& [id, gateway] : gateways_) RunGateway(id, gateway);
      for (RankProcess& rank : ranks_) {
        if (rank.writer && Draw(4) == 0) FinishDirectWrite(rank);
        if (!rank.is_master && !rank.blob && Draw(changes_job ? 10 : 2) == 0) StartExecution(rank);
      }
      DeliverMessages();
      while (!results_.empty() && results_.begin()->first <= now_)
        ReceiveResult(results_.extract(results_.begin()).mapped());
      // Some commits take longer than several reports.
      if (now_ >= commit_time_ && log_.state.end_position > committed_.state.end_position) {
        Commit();
        commit_time_ = now_ + (Draw(4) == 0 ? Draw(2000) : Draw(100)) * 1ms;
      }
      if (has_following_site_ && (!changes_job || (now_ - TimePoint()) % 4s == 0s)) followed_ = committed_;
      if (Draw(changes_job ? 25 : 500) == 0) CheckOriginals();
    }
  }

  // Any log may be the one that survives. A release does not wait for the following site.
  void CheckOriginals() {
    for (const Log* log : {&log_, &committed_, &followed_}) {
      for (const auto& [unit_id, reference] : log->references) {
        const BlobId& id = reference.id;
        if (!IsLive(*log, id) || damaged_blobs_.contains(id) ||
            (log == &followed_ && released_units_.Contains(unit_id)))
          continue;
        const bool is_intact = std::ranges::any_of(disks_, [&, site = reference.site](const auto& disk) {
          const BlobDirectory directory(*disk.second, kStorePath);
          return disk.first == site && directory.HasOriginal(id) &&
                 directory.ReadChunk(id, id.CountChunks() - 1);
        });
        EXPECT_TRUE(is_intact) << "unit " << unit_id << " has lost its blob";
      }
    }
  }

  void CheckFinalStores() {
    CheckOriginals();
    std::map<SiteIndex, uint64_t> sizes;
    for (auto& [site, disk] : disks_) {
      const BlobDirectory directory(*disk, kStorePath);
      EXPECT_TRUE(directory.ListUnfinishedWrites().empty());
      for (const BlobFile& file : directory.ListBlobs()) {
        sizes[site] += GetDiskSize(file.id);
        ASSERT_TRUE(IsLive(committed_, file.id))
            << "site " << site << " keeps garbage of unit " << file.id.unit_id;
        EXPECT_TRUE(file.is_copy || committed_.references.at(file.id.unit_id).site == site);
      }
    }
    for (SiteIndex site = 0; site < kSiteCount; ++site)
      EXPECT_EQ(collector_->GetUsage(site).used_size, sizes[site]);
    EXPECT_TRUE(collector_->IsSettled(TimePoint(), now_ - 2s));
  }

  std::mt19937_64 random_;
  const bool has_faults_, has_following_site_;
  Coverage& coverage_;
  JobDescription job_;
  TimePoint now_ = TimePoint() + 1h, commit_time_;
  bool is_faulty_phase_ = true;
  std::vector<std::pair<SiteIndex, std::unique_ptr<SimulatedFileSystem>>> disks_;
  std::map<GatewayId, Gateway> gateways_;
  std::vector<RankProcess> ranks_;
  uint64_t connection_count_ = 0;
  std::map<std::tuple<StorePeer, StorePeer, bool>, std::vector<StorePacket>> channels_;
  std::optional<SiteIndex> cut_site_;
  std::multimap<TimePoint, SentResult> results_;
  Log log_, committed_, followed_;  // The last is that of a following site, which lags by up to 4 s.
  std::optional<StoreCollector> collector_;
  std::set<std::tuple<SiteIndex, BlobId, uint64_t>> crossed_chunks_;
  RangeSet released_units_;  // In any generation.
  std::set<BlobId> damaged_blobs_, unread_blobs_, reported_losses_;
  uint64_t final_read_count_ = 0;  // Of those in progress.
};

// METACOMM_SEED_COUNT runs more seeds.
TEST(StoreSimulationTest, SavedBlobsSurviveAndAllOthersAreDeleted) {
  const char* variable = std::getenv("METACOMM_SEED_COUNT");
  const uint64_t seed_count = variable != nullptr ? std::stoull(variable) : 120;
  Coverage coverage;
  for (uint64_t seed = 0; seed < seed_count && !HasFailure(); ++seed) {
    SCOPED_TRACE("seed " + std::to_string(seed));
    StoreSimulation(seed, coverage).Run();
  }
  EXPECT_GT(coverage.direct_write_count, 0U);
  EXPECT_GT(coverage.upload_count, 0U);
  EXPECT_GT(coverage.refusal_count, 0U);
  EXPECT_GT(coverage.interrupted_write_count, 0U);
  EXPECT_GT(coverage.losing_result_count, 0U);
  EXPECT_GT(coverage.late_result_count, 0U);
  EXPECT_GT(coverage.remote_chunk_count, 0U);
  EXPECT_GT(coverage.loss_count, 0U);
  EXPECT_GT(coverage.unavailable_count, 0U);
}

}  // namespace
}  // namespace metacomm
