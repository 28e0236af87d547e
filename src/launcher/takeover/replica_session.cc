#include "launcher/takeover/replica_session.h"

#include <algorithm>
#include <cstring>

#include "launcher/config/job_files.h"
#include "launcher/takeover/holder_directory.h"
#include "launcher/takeover/holder_query.h"
#include "wire/directory_layout.h"

namespace metacomm {
namespace {

constexpr Duration kAnswerTimeout = 2s;

ProcessContext MakeContext(const Path& holder_directory) {
  const Path job_directory = holder_directory / kJobDirectory;
  return {.job = ReadJobDescription(job_directory),
          .secret = ReadFile(job_directory / kSecretFile),
          .host = GetHostName(),
          .run = ReadRunFile(holder_directory).value_or(RunFile()).run};
}

}  // namespace

ReplicaSession::ReplicaSession(const Path& holder_directory)
    : directory_(holder_directory),
      context_(MakeContext(holder_directory)),
      is_origin_(!ReadHolderState(holder_directory).IsReplica()),
      is_relocated_(IsRelocated(holder_directory)),
      network_(loop_, LimitToOriginSite(context_), kOriginHolder,
               {.on_frame = std::bind_front(&ReplicaSession::HandleFrame, this),
                .on_traffic = [](const auto&) {},
                .on_closed = std::bind_front(&ReplicaSession::HandleClose, this)}) {
  network_.HandleTimer();
  WaitForAnswers([this] {
    return reports_.size() + stopped_holders_.size() + failed_holders_.size() >=
           context_.job.CountActiveReplicas();
  });
}

void ReplicaSession::HandleFrame(HolderNetwork::Peer& peer, FrameType type, const SharedBytes& frame) {
  if (type == FrameType::kHolderReport && !stopped_holders_.contains(peer.index)) {
    const HolderReport& report = reports_[peer.index] = Deserialize<HolderReport>(frame);
    const bool serves_other_directory =
        !context_.job.ListOriginLocations().contains(report.origin_location) ||
        (is_relocated_ && report.latest_origin_start_time != 0);
    if (is_origin_ && serves_other_directory) {
      reports_.erase(peer.index);
      stopped_holders_.insert(peer.index);
    }
  }
  if (type != FrameType::kCommandsStored) return;
  awaited_holders_.erase(peer.index);
  is_applied_ = true;
  is_committed_ |= Deserialize<bool>(frame);
}

void ReplicaSession::HandleClose(const HolderNetwork::Peer& peer, const Error& error) {
  awaited_holders_.erase(peer.index);
  if (reports_.contains(peer.index)) return;
  // kProtocol means that the agent of another run has the port.
  const bool has_no_agent = error.code() == ErrorCode::kProtocol ||
                            std::string_view(error.what()).ends_with(std::strerror(ECONNREFUSED));
  (has_no_agent ? stopped_holders_ : failed_holders_).insert(peer.index);
}

void ReplicaSession::WaitForAnswers(const std::function<bool()>& is_complete) {
  const TimePoint deadline = GetMonotonicTime() + kAnswerTimeout;
  for (std::unique_lock lock(loop_.mutex()); !is_complete() && GetMonotonicTime() < deadline;)
    loop_.RunOnce(lock, 10ms);
}

bool ReplicaSession::HasActiveHolder() const {
  return std::ranges::any_of(reports_, [](const auto& entry) {
    const HolderReport& report = entry.second;
    return report.has_seen_master && !report.notice && report.phase != HolderPhase::kStopping;
  });
}

bool ReplicaSession::IsJobStopped() const {
  // The origin has no address.
  const size_t silent_count =
      context_.job.CountActiveReplicas() - reports_.size() - stopped_holders_.size() + (is_origin_ ? 0 : 1);
  if (HasActiveHolder() || silent_count > kVoterCount / 2) return false;
  if (!context_.job.HasReplicaSites()) return true;
  const HolderAnswer answer = QueryLiveReplicaSites(directory_);
  return answer.runs.empty() && answer.host_count > 0;
}

bool ReplicaSession::SendTransfer(const CommandTransfer& transfer) {
  is_applied_ = false;
  network_.ForEachPeer([&](HolderNetwork::Peer& peer) {
    if (!reports_.contains(peer.index)) return;
    awaited_holders_.insert(peer.index);
    peer.connection->Send(FrameType::kCommands, {}, Serialize(transfer));
  });
  WaitForAnswers([this] { return awaited_holders_.empty(); });
  return is_applied_;
}

}  // namespace metacomm
