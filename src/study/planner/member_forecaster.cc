#include "study/planner/member_forecaster.h"

#include <algorithm>
#include <numeric>
#include <set>

#include "base/checksum.h"

namespace metacomm {
namespace {

// A stage keeps a uniform sample of this many results. A later fit is no more precise, so it needs a drift.
constexpr uint64_t kStageSampleLimit = 1024;
// A drift of the logarithms exceeds this, and that many of its standard errors.
constexpr double kMinLogDrift = 0.05, kChanceDriftErrors = 3;
constexpr uint64_t kMinFeatureSampleCount = 12;
// Durations that vary less, or that are shorter, need no order.
constexpr double kMinLogDeviation = 0.1, kMinOrderedSeconds = 0.02;
// The features must reduce the standard error to this share, less a margin for chance.
constexpr double kUsefulErrorShare = 0.95, kChanceErrorMargin = 1.4;
// A duration is seldom more than this many standard errors above its prediction.
constexpr double kLikelyStandardErrors = 1.6;
// A member is due when this multiple of its path remains.
constexpr double kPathDueFactor = 2;
// The remaining work of a stage is estimated from at most this many of its members.
constexpr uint32_t kProbedMemberCount = 512, kPredictedMemberCount = 48;
constexpr Duration kRemainingTimeInterval = 200ms;

}  // namespace

MemberForecaster::MemberForecaster(const StudyGraph& graph, const MemberTracker& members,
                                   SlotCounter count_slots)
    : graph_(graph), members_(members), count_slots_(std::move(count_slots)), stages_(graph.stage_count()) {
  for (uint32_t stage_index = 0; stage_index < stages_.size(); ++stage_index) {
    const StageDefinition& definition = graph.GetStage(stage_index);
    std::vector<uint32_t>& columns = stages_[stage_index].columns;
    columns.resize(definition.job.members.column_names().size());
    std::iota(columns.begin(), columns.end(), 0);
    std::erase_if(columns, [&](uint32_t index) { return definition.job.members.IsTextColumn(index); });
    const std::set used_columns(definition.used_columns.begin(), definition.used_columns.end());
    const auto unused_columns =
        std::ranges::stable_partition(columns, [&](uint32_t index) { return used_columns.contains(index); });
    stages_[stage_index].used_count = std::min(columns.size() - unused_columns.size(), kMaxFeatureCount);
    columns.resize(std::min(columns.size(), kMaxFeatureCount));
  }
}

void MemberForecaster::AddSample(MemberId member, SiteIndex site, double seconds) {
  if (seconds <= 0) return;
  Stage& stage = stages_[member.stage_index];
  if (site >= site_factors_.size()) site_factors_.resize(site + 1, 1);
  const Sample sample{member.index, site, static_cast<float>(seconds)};
  if (++stage.sample_count <= kStageSampleLimit) return stage.samples.push_back(sample);
  const uint64_t index = ComputeChecksum(Serialize(stage.sample_count)) % stage.sample_count;
  if (index < kStageSampleLimit) stage.samples[index] = sample;
}

Features MemberForecaster::ListFeatures(MemberId member, size_t feature_count) const {
  Features features;
  if (feature_count == 0) return features;
  std::vector<std::string_view> cells;
  SplitPackedRow(graph_.GetStage(member.stage_index).job.members.GetPackedRow(member.index), cells);
  for (const uint32_t column : std::span(stages_[member.stage_index].columns).first(feature_count))
    features.push_back(ParseFeature(cells[column]));
  return features;
}

void MemberForecaster::FitStage(uint32_t stage_index) {
  using enum DurationRegression::Terms;
  Stage& stage = stages_[stage_index];
  stage.fitted_count = stage.sample_count;
  stage.site_counts.assign(site_factors_.size(), 0);
  std::deque<DurationSample> samples;
  for (const Sample& sample : stage.samples) {
    samples.push_back({{}, sample.site, std::log(sample.seconds)});
    ++stage.site_counts[sample.site];
  }
  stage.regression = {samples, site_factors_.size(), kSiteOnly};
  stage.feature_count = 0;
  if (samples.size() < kMinFeatureSampleCount || stage.regression.standard_error() < kMinLogDeviation ||
      stage.regression.PredictSeconds({}) < kMinOrderedSeconds)
    return;
  double max_error =
      stage.regression.standard_error() *
      (kUsefulErrorShare - kChanceErrorMargin / std::sqrt(static_cast<double>(samples.size())));
  // A column that the stage does not use may still describe the upstream results that it reads.
  for (const size_t feature_count : std::set{stage.used_count, stage.columns.size()}) {
    for (size_t index = 0; index < samples.size(); ++index)
      samples[index].features = ListFeatures({stage_index, stage.samples[index].member_index}, feature_count);
    for (const auto terms : {kLogarithms, kLinear, kQuadratic}) {
      DurationRegression regression(samples, site_factors_.size(), terms);
      if (regression.standard_error() >= max_error) continue;
      max_error = regression.standard_error();
      stage.regression = std::move(regression);
      stage.feature_count = feature_count;
    }
  }
}

// The first results of a stage are its shortest members, and with many workers they are all of its sample.
bool MemberForecaster::HasDrifted(uint32_t stage_index) const {
  const Stage& stage = stages_[stage_index];
  std::vector<double> site_sums(site_factors_.size()), site_counts(site_factors_.size());
  double square_sum = 0;
  for (const Sample& sample : stage.samples) {
    const double residual =
        std::log(sample.seconds / PredictUnscaledSeconds({stage_index, sample.member_index}) /
                 stage.regression.GetSiteFactor(sample.site));
    site_sums[sample.site] += residual;
    ++site_counts[sample.site];
    square_sum += residual * residual;
  }
  const double error = stage.regression.standard_error();
  const auto is_drift = [&](double difference, double count) {
    return std::abs(difference) > std::max(kMinLogDrift, kChanceDriftErrors * error / std::sqrt(count));
  };
  for (size_t site = 0; site < site_counts.size(); ++site) {
    if (site_counts[site] > 0 && is_drift(site_sums[site] / site_counts[site], site_counts[site]))
      return true;
  }
  const auto count = static_cast<double>(stage.samples.size());
  return is_drift(std::sqrt(square_sum / count) - error, count);
}

// Each stage has its own factor for each site, up to a constant. They are averaged by their precision.
void MemberForecaster::FitSiteFactors() {
  constexpr int kIterationCount = 8;
  // In the units of a sample with the standard error 1: how strongly a site is assumed to be like the others.
  constexpr double kPriorWeight = 25;
  std::vector<double> logarithms(site_factors_.size());
  for (int iteration = 0; iteration < kIterationCount; ++iteration) {
    std::vector<double> sums(logarithms.size()), weights(logarithms.size(), kPriorWeight);
    for (Stage& stage : stages_) {
      if (stage.fitted_count == 0) continue;
      const auto get_logarithm = [&](size_t site) { return std::log(stage.regression.GetSiteFactor(site)); };
      const double total_count = std::reduce(stage.site_counts.begin(), stage.site_counts.end());
      double offset = 0;
      for (size_t site = 0; site < stage.site_counts.size(); ++site)
        offset += stage.site_counts[site] / total_count * (get_logarithm(site) - logarithms[site]);
      const double variance = std::pow(stage.regression.standard_error(), 2);
      stage.scale = std::exp(offset + (stage.fitted_count >= kMinFeatureSampleCount ? variance / 2 : 0));
      for (size_t site = 0; site < stage.site_counts.size() && total_count >= kMinFeatureSampleCount;
           ++site) {
        const double weight = stage.site_counts[site] * (1 - stage.site_counts[site] / total_count) /
                              std::max(variance, kMinLogDeviation * kMinLogDeviation);
        sums[site] += weight * (get_logarithm(site) - offset);
        weights[site] += weight;
      }
    }
    for (size_t site = 0; site < logarithms.size() && iteration + 1 < kIterationCount; ++site)
      logarithms[site] = sums[site] / weights[site];
  }
  std::ranges::transform(logarithms, site_factors_.begin(), [](double value) { return std::exp(value); });
}

bool MemberForecaster::HasSharedReaders(const ReaderLink& link) const {
  return !link.offsets.empty() || graph_.GetStage(link.reader_stage_index).selection;
}

uint64_t MemberForecaster::CountProbes(uint32_t stage_index) const {
  return std::min<uint64_t>(graph_.GetStage(stage_index).unit_count(), kProbedMemberCount);
}

MemberId MemberForecaster::GetProbedMember(uint32_t stage_index, uint64_t probe) const {
  // A prime above any stage's size, so the probes are distinct and spread over the table.
  constexpr uint64_t kProbeStride = 4'294'967'311;
  return {stage_index,
          static_cast<uint32_t>(probe * kProbeStride % graph_.GetStage(stage_index).unit_count())};
}

std::vector<uint32_t> MemberForecaster::UpdateModels() {
  std::vector<uint32_t> fitted_stages;
  for (uint32_t stage_index = 0; stage_index < stages_.size(); ++stage_index) {
    Stage& stage = stages_[stage_index];
    if (stage.sample_count < stage.next_fit_count) continue;
    stage.next_fit_count = stage.sample_count + 1 + stage.sample_count / 2;
    if (stage.fitted_count >= kStageSampleLimit && !HasDrifted(stage_index)) continue;
    FitStage(stage_index);
    fitted_stages.push_back(stage_index);
  }
  if (fitted_stages.empty()) return {};
  FitSiteFactors();
  next_update_time_ = {};
  for (uint32_t stage_index = stages_.size(); stage_index-- > 0;) {
    Stage& stage = stages_[stage_index];
    stage.has_distinct_paths = stage.feature_count > 0;
    for (const ReaderLink& link : graph_.GetNode(stage_index).readers)
      stage.has_distinct_paths |=
          !HasSharedReaders(link) && stages_[link.reader_stage_index].has_distinct_paths;
    if (stage.fitted_count == 0) continue;
    assumed_seconds_ = stage.scale * stage.regression.PredictSeconds({});
    if (IsMeasured(stage_index)) {
      const double error = stage.regression.standard_error(), offset = error * error / 2;
      stage.ratios = {std::exp(std::max(kLikelyStandardErrors * error - offset, 0.0)),
                      std::exp(std::max(stage.regression.GetMaxResidual() - offset, 0.0))};
    }
    stage.longest_path = 0;
    for (uint64_t probe = 0; probe < CountProbes(stage_index); ++probe)
      stage.longest_path = std::max(stage.longest_path, PredictPath(GetProbedMember(stage_index, probe)));
  }
  return fitted_stages;
}

bool MemberForecaster::IsMeasured(uint32_t stage_index) const {
  return stages_[stage_index].fitted_count >= kMinFeatureSampleCount;
}

double MemberForecaster::GetScale(uint32_t stage_index) const {
  return stages_[stage_index].fitted_count > 0 ? stages_[stage_index].scale : assumed_seconds_;
}

double MemberForecaster::PredictUnscaledSeconds(MemberId member) const {
  const Stage& stage = stages_[member.stage_index];
  return stage.regression.PredictSeconds(ListFeatures(member, stage.feature_count));
}

double MemberForecaster::PredictPath(MemberId member) const {
  // By stage: the latest end of the member's row there. Each stage reads only earlier ones.
  std::vector<double> start_seconds(stages_.size(), -1);
  start_seconds[member.stage_index] = 0;
  double path_seconds = 0;
  for (uint32_t stage_index = member.stage_index; stage_index < stages_.size(); ++stage_index) {
    if (start_seconds[stage_index] < 0) continue;
    const MemberId current =
        stage_index == member.stage_index ? member : graph_.GetMember({stage_index, member.index});
    // Nothing is selected from a group until its last member has ended, so all have the same path.
    const Stage& stage = stages_[stage_index];
    const bool is_selected_from =
        std::ranges::any_of(graph_.GetNode(stage_index).readers, [&](const ReaderLink& link) {
          return link.is_compared && graph_.GetStage(link.reader_stage_index).selection;
        });
    const double typical_seconds = GetScale(stage_index) * stage.regression.PredictSeconds({});
    const double end_seconds =
        start_seconds[stage_index] + (is_selected_from ? typical_seconds : PredictSeconds(current)) *
                                         std::max(stages_[stage_index].ratios.likely_ratio, 1.0);
    path_seconds = std::max(path_seconds, end_seconds);
    for (const ReaderLink& link : graph_.GetNode(stage_index).readers) {
      if (!link.is_read_by_rows) continue;
      if (HasSharedReaders(link)) {
        path_seconds = std::max(path_seconds, end_seconds + stages_[link.reader_stage_index].longest_path);
      } else if (members_.GetRowVerdict({link.reader_stage_index, member.index}) != Verdict::kSkip) {
        start_seconds[link.reader_stage_index] =
            std::max(start_seconds[link.reader_stage_index], end_seconds);
      }
    }
  }
  return path_seconds;
}

double MemberForecaster::GetLongestPath() const {
  return std::ranges::max(stages_, {}, &Stage::longest_path).longest_path;
}

double MemberForecaster::GetDueSeconds() const { return remaining_seconds_ / kPathDueFactor; }

double MemberForecaster::EstimatePassShare(uint32_t stage_index) const {
  using enum MemberState;
  const auto count_members = [&](MemberState state) {
    return static_cast<double>(members_.CountMembers(stage_index, state));
  };
  const double passed_count = count_members(kReady) + count_members(kCommitted) + count_members(kFailed) + 1;
  return passed_count / (passed_count + count_members(kSkipped) + count_members(kBlocked));
}

double MemberForecaster::EstimateRemainingWork(uint32_t stage_index) const {
  using enum MemberState;
  const double pass_share = EstimatePassShare(stage_index);
  const double count = static_cast<double>(members_.CountMembers(stage_index, kReady)) +
                       pass_share * static_cast<double>(members_.CountMembers(stage_index, kWaiting));
  if (count == 0) return 0;
  double work = 0, weight = 0;
  uint32_t predicted_count = 0;
  for (uint64_t probe = 0; probe < CountProbes(stage_index) && predicted_count < kPredictedMemberCount;
       ++probe) {
    const MemberId member = GetProbedMember(stage_index, probe);
    const MemberState state = members_.GetMember(member).state;
    if (state != kReady && state != kWaiting) continue;
    ++predicted_count;
    weight += state == kReady ? 1 : pass_share;
    work += (state == kReady ? 1 : pass_share) * PredictWork(member);
  }
  return count * (weight > 0 ? work / weight : PredictWork({stage_index, 0}));
}

void MemberForecaster::UpdateRemainingTime(double slot_rate, TimePoint now) {
  if (now < next_update_time_ || slot_rate <= 0 || site_factors_.empty()) return;
  next_update_time_ = now + kRemainingTimeInterval;
  double work = 0;
  for (uint32_t stage_index = 0; stage_index < stages_.size(); ++stage_index)
    work += EstimateRemainingWork(stage_index);
  remaining_seconds_ = work / slot_rate;
}

}  // namespace metacomm
