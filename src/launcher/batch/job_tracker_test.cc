// Runs an AllocationManager and a JobTracker against a seeded model of a batch system with faults.
#include "launcher/batch/job_tracker.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

namespace metacomm {
namespace {

constexpr size_t kSimulatedShareCount = 3;
constexpr Duration kSimulationStep = 500ms;

class BatchSimulation {
 public:
  explicit BatchSimulation(uint32_t seed) : random_(seed) { StartAgent(); }

  void RunFor(Duration duration) {
    for (const TimePoint end = now_ + duration; now_ < end && !testing::Test::HasFailure();
         now_ += kSimulationStep) {
      if (has_faults) InjectFaults();
      AdvanceJobs();
      if (command_ && now_ >= reply_time_) std::exchange(command_, {})();
      AdvanceAgent();
    }
  }

  size_t CountJobs(bool has_workers) const {
    return std::ranges::count_if(jobs_, [&](const Job& job) {
      return job.listed.name != kOtherJobName && (!has_workers || job.request_id != 0);
    });
  }
  void EndFaults() {
    has_faults = is_down_ = false;
    for (Job& job : jobs_) {
      if (job.listed.state == BatchJobState::kHeld) job.listed.state = BatchJobState::kPending;
    }
  }

  bool has_faults = false, has_work = true, refuses_requests = false;
  size_t submission_count = 0, failure_count = 0;
  std::string latest_failure;

 private:
  // That of an agent that has started later, on another host.
  static constexpr const char* kOtherJobName = "run-ffff-1";

  struct Job {
    ListedJob listed;
    TimePoint visible_time;    // Of a submission that takes effect late.
    RequestId request_id = 0;  // While its pilot has ranks.
    bool is_lost = false;      // Its node has failed, and its connection seems open.
  };

  bool Draw(double probability) { return std::uniform_real_distribution()(random_) < probability; }

  // The previous agent has died, and its pilots go on for a while.
  void StartAgent() {
    for (Job& job : jobs_) job.request_id = 0;
    requests_.clear();
    command_ = {};
    ++names_.agent_id;
    manager_.emplace(std::vector(kSimulatedShareCount, AllocationPlan{.share = {.worker_count = 1}}), false);
    tracker_.emplace(names_, true, kDefaultListLag,
                     JobTracker::Callbacks{[this](RequestId id, BatchJobState, const std::string&) {
                                             EXPECT_TRUE(requests_.contains(id));
                                           },
                                           std::bind_front(&BatchSimulation::HandleTrackedEnd, this),
                                           [](RequestId) {}, [](RequestId) { return false; }});
  }

  void HandleTrackedEnd(RequestId id, bool has_failed, const std::string& message) {
    // Only the batch system ends an allocation whose pilot works.
    for (const Job& job : jobs_) EXPECT_FALSE(job.request_id == id && !job.is_lost);
    latest_failure = message;
    EndRequest(id, has_failed);
  }

  void EndRequest(RequestId id, bool has_failed) {
    ASSERT_EQ(requests_.erase(id), 1);
    for (Job& job : jobs_) job.request_id = job.request_id == id ? 0 : job.request_id;
    tracker_->RemoveRequest(id, now_);
    failure_count += manager_->HandleEnd(id, has_failed, now_) == AllocationManager::EndKind::kRefusal;
  }

  void InjectFaults() {
    if (Draw(is_down_ ? 0.005 : 0.001)) is_down_ = !is_down_;
    if (Draw(0.001)) has_work = !has_work;
    if (Draw(0.0002)) StartAgent();
    for (Job& job : jobs_) {
      if (job.listed.name == kOtherJobName || !Draw(0.005)) continue;
      // It is held or requeued, with or without a sign from its pilot.
      if (job.request_id != 0 && Draw(0.5)) EndRequest(job.request_id, false);
      job.is_lost = true;
      job.listed.state = Draw(0.3)   ? BatchJobState::kHeld
                         : Draw(0.1) ? BatchJobState::kFailed
                                     : BatchJobState::kPending;
    }
  }

  void AdvanceJobs() {
    jobs_.remove_if([&](Job& job) {
      if (job.listed.name == kOtherJobName) return false;
      if (job.listed.state == BatchJobState::kRunning) {
        if (job.request_id == 0) return Draw(0.01);  // A pilot without contact exits.
        manager_->HandleTaskReport(job.request_id, {.is_busy = has_work}, now_);
        if (!job.is_lost) tracker_->HandlePilotMessage(job.request_id, now_);
        return false;
      }
      if (job.listed.state != BatchJobState::kPending || is_down_ || now_ < job.visible_time || !Draw(0.05))
        return false;
      return !ConnectPilot(job);
    });
  }

  // As the driver does. Returns false if the pilot is refused.
  bool ConnectPilot(Job& job) {
    const auto request = std::ranges::find_if(
        requests_, [&](const auto& item) { return names_.FormatName(item.first) == job.listed.name; });
    if (request == requests_.end()) return false;
    const RequestId id = request->first;
    if (std::exchange(request->second.has_started, true)) {
      EndRequest(id, false);
      return false;
    }
    job = {{job.listed.id, job.listed.name, BatchJobState::kRunning}, job.visible_time, id};
    tracker_->HandlePilotMessage(id, now_);
    manager_->HandleStart(id, now_);
    return true;
  }

  void AdvanceAgent() {
    manager_->RecordDemand({.startable_count = has_work ? 1000 : 0}, now_);
    const AllocationActions actions = manager_->AdvanceTime(now_, [](size_t) { return true; });
    for (const auto& release : actions.releases) EndRequest(release.id, false);
    for (const AllocationRequest& request : actions.submissions) {
      EXPECT_LT(
          std::ranges::count_if(
              requests_, [&](const auto& item) { return item.second.share_index == request.share_index; }),
          2);
      requests_[request.id] = {request.share_index};
      tracker_->AddRequest(request.id);
    }
    if (const auto command = tracker_->TakeCommand(now_)) {
      ASSERT_FALSE(command_);
      command_ = ExecuteCommand(*command);
      reply_time_ = now_ + (has_faults && Draw(0.05) ? 50s : 0s);
    }
  }

  // Returns the function that delivers the reply.
  std::function<void()> ExecuteCommand(const JobTracker::Command& command) {
    using enum JobTracker::Command::Kind;
    const bool fails = is_down_ || (has_faults && Draw(0.1));
    if (command.kind == kQueryReason) return [this, command] { tracker_->HandleReason(command.job, now_); };
    if (command.kind == kCancel) {
      jobs_.remove_if([&](const Job& job) {
        if (std::ranges::count(command.job_ids, job.listed.id) == 0) return false;
        EXPECT_TRUE(job.request_id == 0 && job.listed.name != kOtherJobName);
        return !fails;
      });
      return [this] { tracker_->HandleCancellation(); };
    }
    if (command.kind == kSubmit) {
      const std::string name = names_.FormatName(command.id), id = std::to_string(++submission_count);
      EXPECT_TRUE(submitted_names_.insert(name).second);
      const bool is_accepted = !refuses_requests && !is_down_ && (!fails || Draw(0.7));
      if (is_accepted) jobs_.push_back({{id, name}, now_ + (fails && Draw(0.3) ? 5min : 0min)});
      return
          [=, this] { tracker_->HandleSubmission(is_accepted && !fails ? id : "", "no such queue", now_); };
    }
    if (fails) return [this] { tracker_->HandleListFailure("no answer", false, now_); };
    std::vector<ListedJob> list;
    for (const Job& job : jobs_) {
      const bool is_omitted = has_faults && job.request_id != 0 && Draw(0.1);
      if (now_ >= job.visible_time && !is_omitted) list.push_back(job.listed);
    }
    return [this, list] { tracker_->HandleList(list, now_); };
  }

  struct Request {
    size_t share_index = 0;
    bool has_started = false;
  };

  std::mt19937 random_;
  TimePoint now_ = TimePoint(1h), reply_time_;
  JobNames names_{"run"};
  std::optional<AllocationManager> manager_;
  std::optional<JobTracker> tracker_;
  std::map<RequestId, Request> requests_;
  std::function<void()> command_;
  std::list<Job> jobs_ = {{{"other", kOtherJobName}}};
  std::set<std::string> submitted_names_;
  bool is_down_ = false;
};

TEST(JobTrackerTest, FaultsLeakNoJobAndLeaveEveryShareRunning) {
  for (uint32_t seed = 0; seed < 200 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    BatchSimulation simulation(seed);
    simulation.has_faults = true;
    simulation.RunFor(1h);
    simulation.EndFaults();
    simulation.has_work = true;
    simulation.RunFor(20min);
    EXPECT_EQ(simulation.CountJobs(/*has_workers=*/true), kSimulatedShareCount);
    EXPECT_EQ(simulation.CountJobs(/*has_workers=*/false), kSimulatedShareCount);
    simulation.has_work = false;
    simulation.RunFor(5min);
    EXPECT_EQ(simulation.CountJobs(/*has_workers=*/false), 0);
  }
}

TEST(JobTrackerTest, RequeuedJobThatRunsAgainIsCancelled) {
  using enum JobTracker::Command::Kind;
  const JobNames names{"run"};
  const TimePoint now(1h);
  std::optional<bool> has_request_failed;
  JobTracker tracker(
      names, false, kDefaultListLag,
      {.on_pending = [](RequestId, BatchJobState, const std::string&) {},
       .on_end = [&](RequestId, bool has_failed, const std::string&) { has_request_failed = has_failed; }});
  tracker.AddRequest(1);
  ASSERT_EQ(tracker.TakeCommand(now).value().kind, kList);
  tracker.HandleList({}, now);
  ASSERT_EQ(tracker.TakeCommand(now).value().kind, kSubmit);
  tracker.HandleSubmission("7", "", now);
  tracker.HandlePilotMessage(1, now);
  ASSERT_EQ(tracker.TakeCommand(now + 2s).value().kind, kList);
  tracker.HandleList(
      {{.id = "7", .name = names.FormatName(1), .state = BatchJobState::kRunning, .was_requeued = true}},
      now + 2s);
  EXPECT_EQ(has_request_failed, false);
  EXPECT_EQ(tracker.TakeCommand(now + 2s).value().job_ids, std::vector<std::string>{"7"});
}

TEST(JobTrackerTest, ImpossibleRequestIsReportedAndNotRepeatedWithoutEnd) {
  BatchSimulation simulation(0);
  simulation.refuses_requests = true;
  simulation.RunFor(72h);
  EXPECT_EQ(simulation.latest_failure, "no such queue");
  EXPECT_EQ(simulation.submission_count, kSimulatedShareCount * AllocationManager::kMaximumRefusalCount);
  EXPECT_EQ(simulation.failure_count, simulation.submission_count);
}

}  // namespace
}  // namespace metacomm
