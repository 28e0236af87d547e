#include "launcher/supervisor/status_history.h"

#include <utility>

namespace metacomm {
namespace {

constexpr int kFormatVersion = 1;
// A master that has not rewritten its status for this long is dead or paused, and saves nothing.
constexpr double kStaleRateSeconds = 2;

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

void StatusHistory::Accumulate(const Sample& source, uint64_t part_count, Sample& target) {
  target.time = source.time;
  for (const auto& [name, site] : source.sites) {
    SiteSample& total = target.sites[name];
    total.rate += site.rate / static_cast<double>(part_count);
    total.backlog_bytes = std::max(total.backlog_bytes, site.backlog_bytes);
    total.is_unreachable |= site.is_unreachable;
  }
}

bool StatusHistory::AddObservation(const Json& master_status, double time) {
  const bool is_current = time - master_status.value("updated_at", 0.0) < kStaleRateSeconds;
  Sample observation{.time = time};
  for (const Json& site : master_status.value("sites", Json::array())) {
    const std::string name = site.value("name", "");
    const bool is_unreachable = site.value("state", "") == "unreachable";
    observation.sites[name] = {is_current ? site.value("rate", 0.0) : 0.0,
                               site.value("backlog_bytes", uint64_t{0}), is_unreachable};
    if (!is_unreachable) continue;
    // The master waits some seconds before it reports that.
    const double contact_time = time - site.value("last_contact_seconds", 0.0);
    for (Sample& sample : samples_) {
      if (sample.time > contact_time) sample.sites[name].is_unreachable = true;
    }
  }
  Accumulate(observation, sample_seconds_, pending_sample_);
  if (++pending_seconds_ < sample_seconds_) return false;
  pending_seconds_ = 0;
  samples_.push_back(std::exchange(pending_sample_, {}));
  if (samples_.size() >= kMaximumSampleCount) {
    std::vector<Sample> merged_samples(samples_.size() / 2);
    for (size_t index = 0; index < 2 * merged_samples.size(); ++index) {
      Accumulate(samples_[index], 2, merged_samples[index / 2]);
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
