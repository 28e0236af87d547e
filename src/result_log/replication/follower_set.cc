#include "result_log/replication/follower_set.h"

#include <algorithm>

namespace metacomm {

FollowerSet::FollowerSet(const LogStore& store, const ReplicationOptions& options, SendFunction send,
                         TimePoint now)
    : store_(store), options_(options), send_(std::move(send)), clock_(options.holder_timeout / 4, now) {
  for (HolderIndex index = 0; index <= options.replica_count; ++index) {
    if (index != own_index() && !options.retired_holders.contains(index))
      followers_[index] = {.heard_time = now};
  }
}

void FollowerSet::Send(HolderIndex index, ReplicationMessage message, ByteView head,
                       const SharedBytes& body) const {
  message.epoch = epoch_;
  ByteWriter writer;
  WriteValue(writer, message);
  writer.WriteRaw(head);
  send_(index, writer.bytes(), body);
}

void FollowerSet::HandleConnect(HolderIndex index) {
  followers_.at(index).is_connected = true;
  Send(index, {.kind = ReplicationMessage::Kind::kPromiseRequest, .value = options_.incarnation});
}

void FollowerSet::HandleDisconnect(HolderIndex index) {
  Follower& follower = followers_.at(index);
  follower = {.heard_time = follower.heard_time};
}

void FollowerSet::HandleTimer(TimePoint now) {
  clock_.Update(now);
  SendProbes();
}

void FollowerSet::HandlePromise(HolderIndex index, const LogSummary& summary) {
  followers_.at(index).summary = summary;
  SendProbes();
  confirming_probe_ = probe_number_;
}

void FollowerSet::SendProbes() {
  ++probe_number_;
  for (const auto& [index, follower] : followers_) {
    if (follower.summary) Send(index, {.kind = ReplicationMessage::Kind::kProbe, .value = probe_number_});
  }
}

const LogSummary* FollowerSet::FindSummary(HolderIndex index) const {
  const auto entry = followers_.find(index);
  return entry != followers_.end() && entry->second.summary ? &*entry->second.summary : nullptr;
}

std::vector<LogSummary> FollowerSet::GetSummaries() const {
  std::vector<LogSummary> summaries = {store_.GetSummary()};
  for (const auto& [index, follower] : followers_) {
    if (follower.summary) summaries.push_back(*follower.summary);
  }
  return summaries;
}

HolderTokens FollowerSet::GetPresentHolders() const {
  HolderTokens holders = {{own_index(), store_.token()}};
  for (const auto& [index, follower] : followers_) {
    if (follower.summary) holders[index] = follower.summary->token;
  }
  return holders;
}

bool FollowerSet::IsSilent(HolderIndex index) const {
  return index != own_index() && (IsRetired(index) || HasTimedOut(followers_.at(index).heard_time));
}

bool FollowerSet::HaveOtherSitesAnswered() const {
  return std::ranges::all_of(followers_, [&](const auto& entry) {
    return entry.second.summary || IsSilent(entry.first) ||
           options_.sites.AreAtSameSite(entry.first, own_index());
  });
}

bool FollowerSet::HasOtherSitePromised() const {
  return std::ranges::any_of(followers_, [&](const auto& entry) {
    return entry.second.summary && !options_.sites.AreAtSameSite(entry.first, own_index());
  });
}

bool FollowerSet::HaveAllAnswered(bool or_is_silent) const {
  return std::ranges::all_of(followers_, [&](const auto& entry) {
    return entry.second.summary || (or_is_silent && IsSilent(entry.first));
  });
}

}  // namespace metacomm
