// Runs the production MasterCore with a program that follows the Workload, and checks what it does.
#pragma once

#include "ensemble/master/master_core.h"
#include "launcher/agent/process_state.h"
#include "world.h"

namespace metacomm::simulation {

class MasterProcess : public RankProcess {
 public:
  // `log_node` is its node of World::log_cluster.
  MasterProcess(World& world, ProcessContext context, size_t log_node);
  ~MasterProcess() override;

  void Kill(bool closes_connections) override;
  void HandleMessage(uint16_t gateway_index, Message message) override;
  // An exception from a callback ends the process.
  TimerId StartTimer(Duration delay, Callback callback) override;
  void Defer(Callback callback) override { RankProcess::Defer(Guard(std::move(callback))); }
  void Post(Callback callback) override { RankProcess::Post(Guard(std::move(callback))); }
  using RankProcess::Post;

  // Call it after steps of the log.
  void FollowLog();
  // Whether mc_run_ensemble has returned, or would but for World::is_end_held.
  bool HasEnded() const { return has_ended_; }
  std::string DescribeProgress() const;

  // What its agent finds after its exit.
  ProcessState exit_state{.role = ProcessRole::kMaster, .mode = ProcessMode::kEnsemble};
  std::unique_ptr<ProcessRecord> record;

 private:
  class Core;

  void HandleDisconnected(uint16_t gateway_index) override;
  void Flush() override;
  ResultLog& GetLog() const { return *world_.log_cluster.GetNode(log_node_).master; }
  void DefineProgram();
  uint64_t HandleOutcome(uint64_t unit_id, bool is_saved);
  uint64_t AddUnits(uint64_t count);
  void RunLog();
  void StartCore();
  void RunCallbacks();
  Callback Guard(Callback callback);
  void HandleFailure(const std::exception_ptr& failure);
  void Exit(int exit_status);

  // The checks.
  void RecordGenerations();
  void RecordCommittedRetries(uint64_t position);
  // Whether a successor has discarded outcomes that this master still has.
  bool IsOutdated() const;
  void RecordAcknowledgement(uint16_t gateway_index, const BatchAcknowledgement& acknowledgement);
  void RecordOutcomes(const RangeSet& units);

  const size_t log_node_;
  EnsembleDefinition ensemble_;
  std::unique_ptr<Core> core_;
  std::exception_ptr commit_failure_;  // It must not pass through the log's cluster.
  bool is_serving_ = false, has_ended_ = false;
  bool is_callback_step_scheduled_ = false, is_in_callback_step_ = false;

  // The program's state.
  uint64_t added_count_ = 0;
  RangeSet handled_results_, handled_failures_;

  std::map<std::pair<uint16_t, uint64_t>, RangeSet> received_units_;  // By gateway and batch id.
  RangeSet ended_units_;                                              // With durable outcomes.
  size_t generation_count_ = 0;                                       // That RecordGenerations has seen.
};

}  // namespace metacomm::simulation
