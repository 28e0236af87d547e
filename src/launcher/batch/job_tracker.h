// Keeps the jobs of a batch system in step with the requests of one agent. No I/O.
//
// Every request has a name of its own, and is submitted once. The list of jobs decides what became of a
// submission without a reply. A list that fails changes nothing, and neither does one that lacks a job whose
// pilot is heard. A listed job of this agent, or of an earlier
// one of its plan, that belongs to no request is cancelled, however late it appears.
#pragma once

#include "launcher/batch/allocation_manager.h"
#include "launcher/batch/batch_system.h"

namespace metacomm {

// A job's name is "PREFIX-AGENT-REQUEST". AGENT is the start time of the agent, in hexadecimal.
struct JobNames {
  std::string prefix;
  uint64_t agent_id = 0;

  std::string FormatName(RequestId id) const;
  // Whether this agent or an earlier one has chosen `name`. A later one may run on another host.
  bool IsOwnName(std::string_view name) const;
};

class JobTracker {
 public:
  struct Command {
    enum class Kind : uint8_t { kSubmit, kList, kQueryReason, kCancel };
    Kind kind = Kind::kList;
    RequestId id = 0;                  // For kSubmit.
    ListedJob job;                     // For kQueryReason.
    std::vector<std::string> job_ids;  // For kCancel. For kList, as from ListJobIds.
  };
  // They may call RemoveRequest.
  struct Callbacks {
    // The request waits, for `reason`, which may be empty.
    std::function<void(RequestId, BatchJobState, const std::string& reason)> on_pending;
    // The tracker has removed the request. `has_failed` is as for AllocationManager::HandleEnd.
    std::function<void(RequestId, bool has_failed, const std::string& message)> on_end;
    // The batch system no longer has the job of a removed request.
    std::function<void(RequestId)> on_forgotten;
    // Whether the batch system has delivered the output of the request's job, which shows that it has run.
    std::function<bool(RequestId)> has_output;
  };

  // `list_lag` is that of BatchSystem::GetListLag.
  JobTracker(JobNames names, bool has_reason_query, Duration list_lag, Callbacks callbacks)
      : names_(std::move(names)),
        has_reason_query_(has_reason_query),
        list_lag_(list_lag),
        callbacks_(std::move(callbacks)) {}

  void AddRequest(RequestId id);
  // Its pilot has connected, or has sent a message.
  void HandlePilotMessage(RequestId id, TimePoint now);
  // Cancels its job, if it has one. Calls no callback.
  void RemoveRequest(RequestId id, TimePoint now);

  // One command runs at a time, so a list shows the effects of every earlier command. Pass its outcome to the
  // Handle method of its kind.
  std::optional<Command> TakeCommand(TimePoint now);
  // `job_id` is empty after a refusal, a timeout or a lost reply. `message` is then the command's.
  void HandleSubmission(const std::string& job_id, const std::string& message, TimePoint now);
  void HandleList(const std::vector<ListedJob>& jobs, TimePoint now);
  // With `is_permanent`, the command does not exist.
  void HandleListFailure(const std::string& message, bool is_permanent, TimePoint now);
  void HandleReason(const ListedJob& job, TimePoint now);
  void HandleCancellation() { command_.reset(); }

  // Whether a job may exist that no list has shown yet.
  bool HasUnclearSubmission() const;
  // Of the jobs that are not known to have ended.
  std::vector<std::string> ListJobIds() const;

 private:
  enum class Stage : uint8_t { kWaiting, kSubmitting, kUnclear, kAccepted };
  struct Entry {
    Stage stage = Stage::kWaiting;
    ListedJob job;  // As last listed; its id is empty while unknown.
    std::string message;
    TimePoint submit_time, pilot_time;  // The latter is that of its latest message.
    bool has_started = false, was_listed = false, is_removed = false;
    bool has_seen_outage = false;  // Since its submission.
  };

  void UpdateEntry(RequestId id, Entry& entry, const ListedJob& job, TimePoint now);
  bool IsPilotHeard(const Entry& entry) const;
  // For a job that the latest list lacks.
  bool HasJobEnded(RequestId id, const Entry& entry) const;
  void EndRequest(RequestId id, bool has_failed, const std::string& message, TimePoint now);
  void ScheduleList(TimePoint now);
  // Shortens the interval between lists, which grows again with time.
  void RecordChange(TimePoint now);

  const JobNames names_;
  const bool has_reason_query_;
  const Duration list_lag_;
  const Callbacks callbacks_;
  std::map<RequestId, Entry> entries_;
  std::optional<Command> command_;  // The one that runs.
  std::set<std::string> cancelled_ids_;
  std::optional<RequestId> unexplained_id_;
  TimePoint list_time_ = TimePoint::min();  // Of the next list.
  TimePoint list_start_time_, change_time_;
  bool is_controller_up_ = false;  // The latest list has succeeded. Nothing else is tried without that.
  bool has_ever_answered_ = false;
};

}  // namespace metacomm
