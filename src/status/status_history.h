// The rate and backlog of an ensemble over time, for the status page.
#pragma once

#include <map>

#include "status/job_status.h"

namespace metacomm {

// Summarizes one observation per second in at most kMaximumSampleCount samples of equal weight. When they are
// full, neighbors are merged, so the samples always span the whole job.
class StatusHistory {
 public:
  static constexpr size_t kMaximumSampleCount = 480;

  // Continues an earlier result of Format. Anything else gives an empty history.
  explicit StatusHistory(const Json& document);

  // `time` is in Unix seconds. Returns true if Format has changed.
  bool AddObservation(const JobStatus& status, double time);
  // {version, sample_seconds, samples: [{time, is_stalled, sites: {NAME: {rate, backlog_bytes,
  // is_unreachable}}}]}. A sample has its end time, the mean rate, the highest backlog, and whether the job
  // was ever stalled or the site unreachable.
  Json Format() const;

 private:
  struct SiteSample {
    double rate = 0;
    uint64_t backlog_bytes = 0;
    bool is_unreachable = false;
    METACOMM_JSON_FIELDS(SiteSample, rate, backlog_bytes, is_unreachable)
  };
  struct Sample {
    double time = 0;
    std::map<std::string, SiteSample> sites;
    bool is_stalled = false;
    METACOMM_JSON_FIELDS(Sample, time, sites, is_stalled)
  };

  // Adds `source` to `target`, as one of `part_count` equal parts.
  static void AccumulateSample(const Sample& source, uint64_t part_count, Sample& target);

  uint64_t sample_seconds_ = 1;
  std::vector<Sample> samples_;
  Sample pending_sample_;
  uint64_t pending_seconds_ = 0;
};

}  // namespace metacomm
