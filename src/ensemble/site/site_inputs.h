#pragma once

#include "ensemble/input/input_spool.h"
#include "ensemble/input/shared_file_relay.h"
#include "ensemble/site/gateway_environment.h"
#include "ensemble/site/site_state.h"

namespace metacomm {

// Connects a gateway's SiteState to its disk: the spool of inputs, the shared files and the steering. As the
// dispatcher's environment, it reads the spooled inputs of each Assignment before it sends that.
class SiteInputs : public DispatcherEnvironment {
 public:
  // Takes back units that a worker did not get.
  using ReturnFunction =
      std::function<void(uint64_t connection, const UnitReturn& unit_return, TimePoint now)>;

  SiteInputs(const ProcessContext& context, SiteState& state, GatewayEnvironment& environment,
             ReturnFunction return_units);

  // Blocks. Restores the description, this launch's steering, and the units that the site still had to
  // compute.
  void RecoverInputs(FileSystem& file_system);
  // `dispatcher` is the site's, if it is another gateway. `upstream` is the gateway that reaches the master,
  // or the master.
  void SetRoute(bool is_dispatcher, const std::optional<GatewayId>& dispatcher,
                const std::optional<Peer>& upstream);
  // `peer` has disconnected or restarted.
  void HandlePeerReset(const Peer& peer);
  // Returns false for a message that is not about inputs.
  bool HandleMessage(const Peer& peer, const Message& message);
  // Call after each group of other calls.
  void Flush(TimePoint now);
  // Call a few times a second, after SiteState::Prune.
  void UpdateSpool(bool has_master, TimePoint now);
  bool AbandonHungReads(TimePoint now) { return spool_.AbandonHungReads(now); }

  void Send(const Peer& peer, TrafficClass traffic_class, const Message& message) override;
  std::vector<LinkReport> GetLinkReports() override { return environment_.GetLinkReports(); }
  RangeSet LimitInputSize(RangeSet units) override;

 private:
  struct StoredProgress {
    uint64_t generation = 0;
    std::map<uint64_t, Duration> checkpoint_progress;  // By unit.
    bool operator==(const StoredProgress&) const = default;
    METACOMM_FIELDS(generation, checkpoint_progress)
  };

  void RecoverProgress(FileSystem& file_system);
  void StoreProgress(TimePoint now);
  void RecoverClasses(FileSystem& file_system);
  void StoreClasses(TimePoint now);
  void FollowEnsemble();
  void StoreSteering();
  void RequestMissingInputs();
  void SendInputs(const Peer& peer, const InputCopyRequest& request);

  const bool is_master_site_;
  const std::string steering_path_, progress_path_;
  const uint64_t run_id_;
  const uint64_t steering_key_;  // A new launch may have other settings.
  std::optional<SiteSteering> stored_steering_;
  StoredProgress stored_progress_;
  TimePoint next_progress_time_, next_class_time_;
  uint64_t stored_class_version_ = 0;
  SiteState& state_;
  GatewayEnvironment& environment_;
  ReturnFunction return_units_;
  InputSpool spool_;
  SharedFileRelay shared_files_;
  uint64_t ensemble_hash_ = 0;
  std::optional<GatewayId> dispatcher_;
  bool is_copy_pending_ = false;
  std::vector<std::pair<uint64_t, RangeSet>> lost_assignments_;  // With the worker's connection.
};

}  // namespace metacomm
