#include "status/status_history.h"

#include <utility>

namespace metacomm {
namespace {

constexpr int kFormatVersion = 1;

}  // namespace

StatusHistory::StatusHistory(const Json& document) {
  try {
    if (document.at("version") != kFormatVersion) return;
    sample_seconds_ = std::max<uint64_t>(document.at("sample_seconds").get<uint64_t>(), 1);
    samples_ = document.at("samples").get<std::vector<Sample>>();
  } catch (const Json::exception&) {
    sample_seconds_ = 1;
  }
}

void StatusHistory::AccumulateSample(const Sample& source, uint64_t part_count, Sample& target) {
  target.time = source.time;
  target.is_stalled |= source.is_stalled;
  for (const auto& [name, site] : source.sites) {
    SiteSample& total = target.sites[name];
    total.rate += site.rate / static_cast<double>(part_count);
    total.backlog_bytes = std::max(total.backlog_bytes, site.backlog_bytes);
    total.is_unreachable |= site.is_unreachable;
  }
}

bool StatusHistory::AddObservation(const JobStatus& status, double time) {
  Sample observation{.time = time, .is_stalled = status.state == JobState::kStalled || !status.is_current};
  for (const SiteStatus& site : status.sites) {
    const bool is_unreachable = site.state == SiteState::kUnreachable;
    observation.sites[site.name] = {site.rate, is_unreachable || !status.is_current ? 0 : site.backlog_bytes,
                                    is_unreachable};
    if (!is_unreachable) continue;
    // The master waits some seconds before it reports that.
    const double contact_time = time - site.last_contact_seconds;
    for (Sample& sample : samples_) {
      if (sample.time > contact_time) sample.sites[site.name].is_unreachable = true;
    }
  }
  AccumulateSample(observation, sample_seconds_, pending_sample_);
  if (++pending_seconds_ < sample_seconds_) return false;
  pending_seconds_ = 0;
  samples_.push_back(std::exchange(pending_sample_, {}));
  if (samples_.size() >= kMaximumSampleCount) {
    std::vector<Sample> merged_samples(samples_.size() / 2);
    for (size_t index = 0; index < 2 * merged_samples.size(); ++index) {
      AccumulateSample(samples_[index], 2, merged_samples[index / 2]);
    }
    samples_ = std::move(merged_samples);
    sample_seconds_ *= 2;
  }
  return true;
}

Json StatusHistory::Format() const {
  return {{"version", kFormatVersion}, {"sample_seconds", sample_seconds_}, {"samples", samples_}};
}

}  // namespace metacomm
