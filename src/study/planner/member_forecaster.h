// Predicts how long members take, and the chains of members that wait for them (docs/internals/planner.md).
#pragma once

#include "ensemble/master/prediction/duration_regression.h"
#include "ensemble/master/prediction/source_forecast.h"
#include "study/planner/member_tracker.h"

namespace metacomm {

// Seconds are those of a site with the factor 1. Predictions change only when UpdateModels fits a stage, or
// with the members' verdicts.
class MemberForecaster {
 public:
  // Returns how many workers' cores a member occupies.
  using SlotCounter = std::function<double(MemberId)>;

  // The references must outlive this object.
  MemberForecaster(const StudyGraph& graph, const MemberTracker& members, SlotCounter count_slots);

  void AddSample(MemberId member, SiteIndex site, double seconds);
  // Fits the stages whose samples have grown by half. Returns their indices.
  std::vector<uint32_t> UpdateModels();
  // `slot_rate` is the sum over all workers of the inverse of their sites' factors.
  void UpdateRemainingTime(double slot_rate, TimePoint now);

  // Whether the stage has enough samples for the sites to rely on PredictSeconds.
  bool IsMeasured(uint32_t stage_index) const;
  // Whether the paths of the stage's members differ.
  bool HasDistinctPaths(uint32_t stage_index) const { return stages_[stage_index].has_distinct_paths; }
  // The expected value. It is a guess for a stage without samples.
  double PredictSeconds(MemberId member) const {
    return GetScale(member.stage_index) * PredictUnscaledSeconds(member);
  }
  // Its two factors. The second changes only when the member's own stage is fitted.
  double GetScale(uint32_t stage_index) const;
  double PredictUnscaledSeconds(MemberId member) const;
  double CountSlots(MemberId member) const { return count_slots_(member); }
  // In worker-seconds.
  double PredictWork(MemberId member) const { return PredictSeconds(member) * count_slots_(member); }
  // The likely duration of the member and of its longest chain of readers.
  double PredictPath(MemberId member) const;
  double GetSiteFactor(size_t site) const { return site < site_factors_.size() ? site_factors_[site] : 1; }
  const RankForecast& GetRatios(uint32_t stage_index) const { return stages_[stage_index].ratios; }

  // The share of the stage's waiting members that is expected to run.
  double EstimatePassShare(uint32_t stage_index) const;
  // Until all members have ended. It is infinite before the first sample.
  double remaining_seconds() const { return remaining_seconds_; }
  // A member with a longer path must start before its turn.
  double GetDueSeconds() const;
  // Among a sample of the members of all stages.
  double GetLongestPath() const;

 private:
  struct Sample {
    uint32_t member_index = 0;
    SiteIndex site = 0;
    float seconds = 0;
  };
  struct Stage {
    std::vector<uint32_t> columns;  // The features, as columns of job.members: first those that it uses.
    size_t used_count = 0;          // Of those.
    std::vector<Sample> samples;
    uint64_t sample_count = 0, next_fit_count = 1, fitted_count = 0;
    DurationRegression regression;
    size_t feature_count = 0;         // That `regression` reads.
    std::vector<double> site_counts;  // Of the fitted samples.
    double scale = 1;                 // From the regression's median to PredictSeconds.
    RankForecast ratios;
    double longest_path = 0;  // Among the probes.
    bool has_distinct_paths = false;
  };

  Features ListFeatures(MemberId member, size_t feature_count) const;
  // Whether any row of the reader may wait for a member: through a join, or for a selection.
  bool HasSharedReaders(const ReaderLink& link) const;
  // The probes are a sample of all members of a stage.
  uint64_t CountProbes(uint32_t stage_index) const;
  MemberId GetProbedMember(uint32_t stage_index, uint64_t probe) const;
  void FitStage(uint32_t stage_index);
  // Whether the mean residual of a site, or the deviation of all, has changed since the fit.
  bool HasDrifted(uint32_t stage_index) const;
  // Also sets the stages' scales.
  void FitSiteFactors();
  double EstimateRemainingWork(uint32_t stage_index) const;

  const StudyGraph& graph_;
  const MemberTracker& members_;
  const SlotCounter count_slots_;
  std::vector<Stage> stages_;
  std::vector<double> site_factors_;
  double assumed_seconds_ = 1;  // For a stage without samples.
  double remaining_seconds_ = INFINITY;
  TimePoint next_update_time_;
};

}  // namespace metacomm
