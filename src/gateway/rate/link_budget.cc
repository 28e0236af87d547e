#include "gateway/rate/link_budget.h"

#include <utility>

namespace metacomm {
namespace {

constexpr double kPacketSeconds = 0.006;
constexpr size_t kMinPacketSize = 2700;  // Nearly two TCP segments.
constexpr size_t kTlsRecordSize = 16 << 10, kTlsRecordOverhead = 22;
constexpr size_t kPacketOverhead =
    4 + sizeof(PacketHeader) + 1;  // The frame's header and the channel's class.
constexpr Duration kBacklogExpiry = 30ms;
constexpr Duration kSaturationDelay = 300ms;
constexpr Duration kOverloadDelay = 1s;
constexpr Duration kMinReportInterval = 2ms;
constexpr Duration kReportExpiry = 200ms;

}  // namespace

double LinkBudget::GetShare(double site_rate, TimePoint now) const {
  double available_rate = site_rate;
  int backlogged_count = 1;
  int active_count = 1;
  for (const auto& [index, sibling] : siblings_) {
    if (now - sibling.reported_at > kReportExpiry) continue;
    ++active_count;
    if (sibling.usage.is_backlogged) {
      ++backlogged_count;
    } else {
      available_rate -= sibling.meter.GetRate(now);
    }
  }
  return std::max(available_rate / backlogged_count, site_rate / active_count);
}

void LinkBudget::Refill(TimePoint now) {
  if (last_regular_backlog_ < refilled_at_) drained_at_ = refilled_at_;
  refilled_at_ = now;
  controller_.UpdateWindow(now);
  bucket_.LimitDebt(2 * GetAllowedDebt(TrafficClass::kControl));
  // The depth makes up for a late wake-up; a burst of that length stays below the target delay.
  bucket_.Refill(GetShare(controller_.GetRate(now), now), controller_.GetTargetDelay(now) * 2 / 3, now);
}

size_t LinkBudget::GetPacketSize() const {
  const auto target_size = static_cast<size_t>(std::clamp<double>(
      controller_.capacity() * kPacketSeconds, RateController::kMinFullPacketSize, kMaxPacketSize));
  // A packet that ends just past a segment would need another TCP/IP header.
  const size_t size = target_size - target_size % RateController::kSegmentSize;
  return size - kPacketOverhead - (size / kTlsRecordSize + 1) * kTlsRecordOverhead;
}

double LinkBudget::GetAllowedDebt(TrafficClass traffic_class) const {
  const int level = static_cast<int>(TrafficClass::kBulk) - static_cast<int>(traffic_class);
  return level * (1.25 * static_cast<double>(GetPacketSize()) + 2000);
}

void LinkBudget::RecordSent(size_t size, bool is_spare, TimePoint now) {
  bucket_.Consume(size);
  unsent_size_ += size;
  if (is_spare) {
    usage_.spare_size += size;
  } else {
    regular_meter_.AddAmount(size, now);
  }
  if (size >= kMinPacketSize) last_use_ = now;
}

void LinkBudget::SetUnsentSize(size_t size, TimePoint now) {
  if (size >= unsent_size_) return;
  const size_t departed_size = std::exchange(unsent_size_, size) - size;
  controller_.RecordSent(departed_size, now);
  usage_.sent_size += departed_size;
}

void LinkBudget::RecordBacklog(bool is_spare, TimePoint now) {
  last_backlog_ = last_use_ = now;
  controller_.RecordBacklog(now);
  if (is_spare) return;
  if (now - last_regular_backlog_ > 2 * kBacklogExpiry) regular_backlog_start_ = now;
  last_regular_backlog_ = now;
}

bool LinkBudget::IsSaturated(TimePoint now) const {
  return now - last_regular_backlog_ <= 2 * kBacklogExpiry &&
         now - regular_backlog_start_ >= kSaturationDelay;
}

// Spare traffic takes the idle tokens, so beside it every other packet waits, and IsSaturated says nothing.
bool LinkBudget::IsOverloaded(TimePoint now) const {
  return IsSaturated(now) && now - drained_at_ >= kOverloadDelay;
}

bool LinkBudget::IsInUse(TimePoint now) const { return now - last_use_ < 500ms; }

std::optional<LinkUsage> LinkBudget::TakeUsage(uint16_t detour_user_count, TimePoint now) {
  if (now - reported_at_ < kMinReportInterval) return std::nullopt;
  const bool is_backlogged = now - last_backlog_ < kBacklogExpiry;
  const RatePhase phase = controller_.GetPhase(now);
  const bool is_refresh_due =
      (is_backlogged || detour_user_count > 0) && now - reported_at_ > kReportExpiry / 4;
  if (usage_.sent_size < kMinPacketSize && is_backlogged == usage_.is_backlogged &&
      phase.number == usage_.phase.number && !is_refresh_due) {
    return std::nullopt;
  }
  usage_.is_backlogged = is_backlogged;
  usage_.is_overloaded = IsOverloaded(now);
  usage_.detour_user_count = detour_user_count;
  usage_.capacity = controller_.is_capacity_measured() ? static_cast<uint64_t>(controller_.capacity()) : 0;
  usage_.target_delay = controller_.GetTargetDelay(now);
  usage_.phase = phase;
  LinkUsage report = usage_;
  report.spare_size = std::min(report.spare_size, report.sent_size);
  usage_.spare_size -= report.spare_size;
  usage_.sent_size = 0;
  reported_at_ = now;
  return report;
}

TimePoint LinkBudget::GetUsageDeadline() const {
  if (usage_.sent_size >= kMinPacketSize) return reported_at_ + kMinReportInterval;
  if (usage_.is_backlogged)
    return std::max(last_backlog_ + kBacklogExpiry, reported_at_ + kMinReportInterval);
  return TimePoint::max();
}

void LinkBudget::HandleUsage(uint16_t gateway_index, const LinkUsage& usage, TimePoint now) {
  if (usage.spare_size > usage.sent_size || usage.phase.mode > RateMode::kCompeting) {
    throw Error(ErrorCode::kProtocol, "malformed link usage report");
  }
  Sibling& sibling = siblings_[gateway_index];
  sibling.usage = usage;
  sibling.reported_at = now;
  sibling.meter.AddAmount(usage.sent_size, now);
  regular_meter_.AddAmount(usage.sent_size - usage.spare_size, now);
  if (usage.capacity > 0) controller_.AdoptCapacity(static_cast<double>(usage.capacity));
  controller_.RecordSent(usage.sent_size, now);
  controller_.AdoptPhase(usage.phase, now);
  // The discount keeps the target from circulating between the gateways without decay.
  controller_.RaiseTargetDelay(usage.target_delay / 20 * 19, now);
  if (usage.is_backlogged) controller_.RecordBacklog(now);
  if (usage.is_backlogged || usage.sent_size > 2 * kMinPacketSize) last_use_ = now;
}

double LinkBudget::GetSpareRate(TimePoint now) const {
  const bool is_any_sibling_overloaded = std::ranges::any_of(siblings_, [&](const auto& entry) {
    return entry.second.usage.is_overloaded && now - entry.second.reported_at <= kReportExpiry;
  });
  if (IsOverloaded(now) || is_any_sibling_overloaded) return 0;
  const double rate = controller_.capacity() - regular_meter_.GetRate(now);
  return rate < 0.05 * controller_.capacity() ? 0 : rate;
}

size_t LinkBudget::GetSiblingDetourUserCount(TimePoint now) const {
  size_t count = 0;
  for (const auto& [index, sibling] : siblings_) {
    if (now - sibling.reported_at <= kReportExpiry) count += sibling.usage.detour_user_count;
  }
  return count;
}

}  // namespace metacomm
