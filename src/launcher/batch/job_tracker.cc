#include "launcher/batch/job_tracker.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>

namespace metacomm {
namespace {

// The jobs are listed after half of the time since the latest change, within these bounds.
constexpr Duration kMinListInterval = 2s, kMaxListInterval = 1min;
// A pilot that runs members reports three times within this.
constexpr Duration kPilotTimeout = 3 * kBusyReportInterval;
// A submission without a reply may take effect this much later, and is watched for so long.
constexpr Duration kSubmissionLag = 1min;

}  // namespace

std::string JobNames::FormatName(RequestId id) const {
  return fmt::format("{}-{:x}-{}", prefix, agent_id, id);
}

bool JobNames::IsOwnName(std::string_view name) const {
  if (!name.starts_with(prefix + '-')) return false;
  name.remove_prefix(prefix.size() + 1);
  uint64_t other_id = 0;
  return std::from_chars(name.data(), name.data() + name.size(), other_id, 16).ec == std::errc() &&
         other_id <= agent_id;
}

void JobTracker::AddRequest(RequestId id) {
  entries_[id].job.name = names_.FormatName(id);
  if (!has_ever_answered_) list_time_ = TimePoint::min();
}

void JobTracker::HandlePilotMessage(RequestId id, TimePoint now) {
  Entry& entry = entries_.at(id);
  entry.has_started = true;
  entry.pilot_time = now;
}

bool JobTracker::IsPilotHeard(const Entry& entry) const {
  return entry.has_started && !entry.is_removed && list_start_time_ - entry.pilot_time < kPilotTimeout;
}

bool JobTracker::HasJobEnded(RequestId id, const Entry& entry) const {
  if (IsPilotHeard(entry)) return false;
  const Duration age = list_start_time_ - entry.submit_time;
  return entry.was_listed || age >= list_lag_ ||
         (age >= kDefaultListLag && (!entry.has_started || entry.is_removed) && callbacks_.has_output(id));
}

void JobTracker::RemoveRequest(RequestId id, TimePoint now) {
  const auto entry = entries_.find(id);
  if (entry == entries_.end() || std::exchange(entry->second.is_removed, true)) return;
  if (!entry->second.job.id.empty()) cancelled_ids_.insert(entry->second.job.id);
  RecordChange(now);
}

void JobTracker::EndRequest(RequestId id, bool has_failed, const std::string& message, TimePoint now) {
  if (entries_.at(id).is_removed) return;
  RemoveRequest(id, now);
  callbacks_.on_end(id, has_failed, message);
}

void JobTracker::RecordChange(TimePoint now) {
  change_time_ = now;
  list_time_ = std::min(list_time_, now + kMinListInterval);
}

void JobTracker::ScheduleList(TimePoint now) {
  command_.reset();
  list_time_ = now + std::clamp((now - change_time_) / 2, kMinListInterval, kMaxListInterval);
}

std::optional<JobTracker::Command> JobTracker::TakeCommand(TimePoint now) {
  using enum Command::Kind;
  if (command_) return std::nullopt;
  if (!cancelled_ids_.empty() && is_controller_up_) {
    command_ = {.kind = kCancel, .job_ids = {cancelled_ids_.begin(), cancelled_ids_.end()}};
    cancelled_ids_.clear();
    return command_;
  }
  if (const auto id = std::exchange(unexplained_id_, std::nullopt))
    return command_ = {.kind = kQueryReason, .id = *id, .job = entries_.at(*id).job};
  if (now >= list_time_) {
    list_start_time_ = now;
    return command_ = {.kind = kList, .job_ids = ListJobIds()};
  }
  if (!is_controller_up_) return std::nullopt;
  for (auto& [id, entry] : entries_) {
    if (entry.stage != Stage::kWaiting || entry.is_removed) continue;
    entry.stage = Stage::kSubmitting;
    return command_ = {.kind = kSubmit, .id = id};
  }
  return std::nullopt;
}

void JobTracker::HandleSubmission(const std::string& job_id, const std::string& message, TimePoint now) {
  Entry& entry = entries_.at(std::exchange(command_, std::nullopt).value().id);
  entry.stage = job_id.empty() ? Stage::kUnclear : Stage::kAccepted;
  entry.job.id = job_id;
  entry.message = message;
  entry.submit_time = now;
  if (entry.is_removed && !job_id.empty()) cancelled_ids_.insert(job_id);
  RecordChange(now);
  if (job_id.empty()) list_time_ = now;
}

void JobTracker::HandleList(const std::vector<ListedJob>& jobs, TimePoint now) {
  if (!std::exchange(is_controller_up_, true)) change_time_ = now;
  has_ever_answered_ = true;
  ScheduleList(now);
  std::map<std::string, const ListedJob*> own_jobs;
  for (const ListedJob& job : jobs) {
    if (!names_.IsOwnName(job.name)) continue;
    if (own_jobs.emplace(job.name, &job).first->second->id != job.id) cancelled_ids_.insert(job.id);
  }
  for (auto item = entries_.begin(); item != entries_.end();) {
    auto& [id, entry] = *item;
    const auto job = own_jobs.find(entry.job.name);
    if (job != own_jobs.end()) {
      UpdateEntry(id, entry, *job->second, now);
      if (!entry.is_removed) own_jobs.erase(job);
      ++item;
      continue;
    }
    const bool is_gone = entry.stage != Stage::kWaiting && HasJobEnded(id, entry);
    if (entry.stage == Stage::kUnclear && !entry.has_started) {
      EndRequest(id, !entry.has_seen_outage, entry.message, now);
    } else if (is_gone) {
      EndRequest(id, true, "", now);
    } else if (entry.stage == Stage::kWaiting && !entry.is_removed) {
      callbacks_.on_pending(id, BatchJobState::kPending, "");
    }
    const bool is_settled =
        entry.stage == Stage::kWaiting ||
        (entry.stage == Stage::kUnclear ? list_start_time_ - entry.submit_time >= kSubmissionLag : is_gone);
    if (!entry.is_removed || !is_settled) {
      ++item;
      continue;
    }
    // A job that no list has shown may be at another server.
    if (entry.was_listed) cancelled_ids_.erase(entry.job.id);
    callbacks_.on_forgotten(id);
    item = entries_.erase(item);
  }
  for (const auto& [name, job] : own_jobs) cancelled_ids_.insert(job->id);
}

void JobTracker::UpdateEntry(RequestId id, Entry& entry, const ListedJob& job, TimePoint now) {
  const BatchJobState previous_state = std::exchange(entry.job, job).state;
  const bool has_changed = previous_state != job.state || !entry.was_listed;
  entry.stage = Stage::kAccepted;
  entry.was_listed = true;
  if (entry.is_removed) return;
  if (job.was_requeued && job.state != BatchJobState::kFailed) {
    // Grid Engine may list it as running again before the next list, and never end its first pilot.
    EndRequest(id, !entry.has_started, "was requeued by the batch system", now);
  } else if (job.state == BatchJobState::kRunning) {
    if (!entry.has_started && has_changed) {
      RecordChange(now);
      callbacks_.on_pending(id, BatchJobState::kPending, "");
    }
  } else if (entry.has_started) {
    // An older list may precede the start.
    if (previous_state == BatchJobState::kRunning || list_start_time_ - entry.pilot_time >= list_lag_)
      EndRequest(id, false, "was requeued or held by the batch system", now);
  } else if (job.reason.empty() && has_reason_query_) {
    if (has_changed) callbacks_.on_pending(id, BatchJobState::kPending, "");
    if (!unexplained_id_ || job.state == BatchJobState::kFailed) unexplained_id_ = id;
  } else if (job.state == BatchJobState::kFailed) {
    EndRequest(id, true, "could not be started: " + job.reason, now);
  } else {
    callbacks_.on_pending(id, job.state, job.reason);
  }
}

void JobTracker::HandleListFailure(const std::string& message, bool is_permanent, TimePoint now) {
  if (std::exchange(is_controller_up_, false) || !has_ever_answered_) change_time_ = now;
  ScheduleList(now);
  for (auto& [id, entry] : entries_) {
    entry.has_seen_outage |= entry.stage != Stage::kWaiting;
    if (entry.is_removed || entry.has_started) continue;
    if (is_permanent) {
      EndRequest(id, true, "could not be requested: " + message, now);
    } else {
      // A system that has never answered probably lacks a setting.
      callbacks_.on_pending(id, has_ever_answered_ ? BatchJobState::kPending : BatchJobState::kHeld, message);
    }
  }
}

void JobTracker::HandleReason(const ListedJob& job, TimePoint now) {
  const RequestId id = std::exchange(command_, std::nullopt).value().id;
  const Entry& entry = entries_.at(id);
  if (entry.is_removed || entry.has_started) return;
  if (job.state == BatchJobState::kFailed)
    return EndRequest(id, true, "could not be started: " + job.reason, now);
  callbacks_.on_pending(id, job.state, job.reason);
}

std::vector<std::string> JobTracker::ListJobIds() const {
  std::vector<std::string> job_ids;
  for (const auto& [id, entry] : entries_) {
    if (!entry.job.id.empty()) job_ids.push_back(entry.job.id);
  }
  return job_ids;
}

bool JobTracker::HasUnclearSubmission() const {
  return std::ranges::any_of(entries_, [](const auto& item) {
    return item.second.stage == Stage::kSubmitting || item.second.stage == Stage::kUnclear;
  });
}

}  // namespace metacomm
