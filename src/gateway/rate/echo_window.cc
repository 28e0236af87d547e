#include "gateway/rate/echo_window.h"

#include <algorithm>
#include <utility>

namespace metacomm {
namespace {

constexpr size_t kMaxEchoProbeCount = 4096;
constexpr Duration kMinComparisonInterval = 200ms;
constexpr Duration kMinEchoDrainDuration = 500ms;
// Above the interval between the probes of a session that carries packets.
constexpr Duration kMinOutageDuration = 400ms;
// An idle link must not take a queue in the reverse direction for a low capacity.
constexpr uint64_t kMinDrainSize = 32 << 10;

}  // namespace

void EchoWindow::RecordProbe(uint64_t sent_size, TimePoint now) {
  if (probes_.size() < kMaxEchoProbeCount) probes_.push_back({now, sent_size});
}

std::optional<double> EchoWindow::HandleEcho(TimePoint send_time, TimePoint now) {
  const Duration round_trip_time = now - send_time;
  base_round_trip_time_ = std::min(base_round_trip_time_.value_or(round_trip_time), round_trip_time);
  std::optional<Probe> probe;
  for (; !probes_.empty() && probes_.front().send_time <= send_time; probes_.pop_front())
    probe = Probe{send_time, probes_.front().sent_size, now};
  const Duration silence = now - std::exchange(echo_time_, now);
  if (!closed_at_) return std::nullopt;
  has_outage_ = has_outage_ || silence > kMinOutageDuration;
  if (drained_at_) {
    if (send_time >= *drained_at_) UpdateBase({send_time, round_trip_time});
  } else if (send_time >= *closed_at_) {
    drained_at_ = now;
    if (first_answered_ && last_answered_) return ComputeDrainRate(*first_answered_, *last_answered_);
  } else if (probe) {
    if (!first_answered_) first_answered_ = probe;
    last_answered_ = probe;
  }
  return std::nullopt;
}

// After a stall or a cut the echoes arrive together, which gives no rate.
std::optional<double> EchoWindow::ComputeDrainRate(const Probe& first, const Probe& last) {
  const Duration span = last.echo_time - first.echo_time;
  const uint64_t size = last.sent_size - first.sent_size;
  if (size < kMinDrainSize || span < kMinEchoDrainDuration || span < 3 * (last.send_time - first.send_time))
    return std::nullopt;
  return static_cast<double>(size) / ToSeconds(span);
}

// This gateway's data has left the queue. A delay that still falls is the data of the site's other gateways.
// Any other is a longer path or another flow, and becomes the base.
void EchoWindow::UpdateBase(const Sample& sample) {
  if (reference_) {
    const Duration interval = sample.send_time - reference_->send_time;
    if (interval < kMinComparisonInterval) return;
    if (sample.round_trip_time > reference_->round_trip_time - interval / 4)
      base_round_trip_time_ = sample.round_trip_time;
  }
  reference_ = sample;
}

void EchoWindow::Update(Duration tolerance, TimePoint now) {
  if (base_round_trip_time_ && !probes_.empty() &&
      now - probes_.front().send_time > 2 * *base_round_trip_time_ + tolerance) {
    if (!closed_at_) closed_at_ = now;
    return;
  }
  closed_at_.reset();
  has_outage_ = false;
  first_answered_.reset();
  last_answered_.reset();
  drained_at_.reset();
  reference_.reset();
}

}  // namespace metacomm
