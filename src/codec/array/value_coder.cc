#include "codec/array/value_coder.h"

namespace metacomm {
namespace {

constexpr float kMaxErrorCount = 32;
constexpr float kMaxLogScale = 400;
// The log scale of a value that matched its candidate, and so has no error.
constexpr float kNoScale = 1000;

float LimitExcess(float excess) { return ClampNumber(excess, -24.0F, 24.0F); }

// Finds the latest earlier index that has the same magnitude. A flow between two cells is often stored for
// both.
class RepetitionTable {
 public:
  std::optional<size_t> ExchangeIndex(const double* numbers, size_t index) {
    uint16_t& entry = entries_[std::bit_cast<uint64_t>(std::abs(numbers[index])) * 0x9e3779b97f4a7c15 >> 53];
    const size_t earlier = std::exchange(entry, static_cast<uint16_t>(index));
    return std::abs(numbers[earlier]) == std::abs(numbers[index]) && earlier < index ? std::optional(earlier)
                                                                                     : std::nullopt;
  }

 private:
  std::array<uint16_t, 1 << 11> entries_{};
};

// Returns whether enough values are zero, unchanged or repeated to pay for a flag with each value.
bool HasMatches(const ArrayWorkspace& workspace) {
  const double* const numbers = workspace.numbers.data();
  RepetitionTable repetitions;
  size_t match_count = 0;
  for (size_t index = 0; index < workspace.count && match_count <= workspace.count / 1024; ++index) {
    match_count += numbers[index] == 0 || numbers[index] == workspace.references[index] ||
                   repetitions.ExchangeIndex(numbers, index);
  }
  return match_count > workspace.count / 1024;
}

// Adds the array's errors to the statistics, and returns the member's excesses.
METACOMM_VECTORIZED std::vector<int8_t> UpdateStatistics(const LagWeights& corrections,
                                                         IndexStatistics& statistics,
                                                         ArrayWorkspace& workspace) {
  const size_t count = workspace.padded_count;
  workspace.inverse_scales.resize(count);
  std::vector<int8_t> member_excesses(count);
  int8_t* const quantized = member_excesses.data();
  double* const inverse_scales = workspace.inverse_scales.data();
  float* const means = statistics.mean_log_errors.data();
  float* const error_counts = statistics.error_counts.data();
  const float* const log_scales = workspace.log_scales.data();
  const float* const log_errors = workspace.log_errors.data();
  const float* const local_excesses = workspace.local_excesses.data();
#pragma GCC ivdep
  for (size_t index = 0; index < count; ++index) {
    const auto has_error = static_cast<float>(log_scales[index] != kNoScale);
    const float error_count = error_counts[index] + has_error;
    means[index] += has_error * (log_errors[index] - means[index]) / (error_count + (1 - has_error));
    error_counts[index] = error_count < kMaxErrorCount ? error_count : kMaxErrorCount;
    inverse_scales[index] = has_error * ApproximateExp2(-log_scales[index]);
    quantized[index] =
        static_cast<int8_t>(std::clamp(static_cast<int>(local_excesses[index] / kExcessUnit), -127, 127));
  }
  statistics.filter.Update(&workspace.padded_residuals[statistics.filter.max_lag()], workspace.errors.data(),
                           workspace.inverse_scales, corrections);
  return member_excesses;
}

}  // namespace

// Codes whether each value equals a candidate: zero, a constant of the ensemble, or an earlier value of the
// array.
class ValueCoder::MatchCoder {
 public:
  MatchCoder(MatchModels& models, const ArrayPlan& plan, ArrayWorkspace& workspace, size_t row_length)
      : models_(models),
        codes_(workspace.codes.data()),
        references_(workspace.references.data()),
        spreads_(workspace.spreads.data()),
        row_length_(row_length),
        has_neighbors_(!plan.neighbors.empty()),
        has_constants_(has_neighbors_ || plan.is_relative) {}

  // True if the last value was expected to match.
  bool had_expected_match() const { return kind_ == kZeroReference || kind_ == kConstant; }

  // On a match, also writes the code.
  template <typename Coder>
  bool CodeMatch(Coder& coder, const ValueMapping& mapping, size_t index, double base) {
    const double reference = references_[index];
    const uint64_t fill_code = mapping.parameters().fill_code;
    uint64_t candidate = fill_code;
    const bool was_run = kind_ == kRun;
    kind_ = reference == 0 ? kZeroReference : kNonzeroReference;
    if (index >= 2 && codes_[index - 1] == codes_[index - 2] && codes_[index - 1] != fill_code &&
        reference == references_[index - 1] &&
        (spreads_[index] != 0 || !has_neighbors_ || (recent_matches_ & 1) == 0 || was_run)) {
      kind_ = kRun;
      candidate = codes_[index - 1];
    } else if (spreads_[index] == 0 && has_constants_) {
      kind_ = has_neighbors_ ? kConstant : kSingleMember;
      if (reference != 0) candidate = mapping.ToCode(reference);
    } else if (const auto earlier =
                   reference != 0 ? repetitions_.ExchangeIndex(references_, index) : std::nullopt) {
      kind_ = kRepetition;
      candidate = references_[*earlier] == reference ? codes_[*earlier] : ~codes_[*earlier];
    }
    const bool is_zero_above = index >= row_length_ && codes_[index - row_length_] == fill_code;
    const bool is_match = coder.CodeBit(models_[kind_][base > 0][is_zero_above][recent_matches_ & 3],
                                        codes_[index] == candidate);
    recent_matches_ = 2 * recent_matches_ + is_match;
    if (is_match) codes_[index] = candidate;
    return is_match;
  }

 private:
  enum CandidateKind : size_t {
    kNonzeroReference,  // The candidate is zero, and unlikely.
    kZeroReference,     // The candidate is zero, although some neighbor is not.
    kRepetition,        // The reference repeats an earlier value of its own.
    kConstant,          // The reference and its neighbors agree.
    kSingleMember,      // The candidate is the reference, which has no neighbors.
    kRun,               // The last two values are equal, and the reference repeats too.
  };

  MatchModels& models_;
  uint64_t* codes_;
  const double* references_;
  const double* spreads_;
  size_t row_length_;
  bool has_neighbors_, has_constants_;
  CandidateKind kind_ = kNonzeroReference;
  size_t recent_matches_ = 0;
  RepetitionTable repetitions_;
};

// In the order of the features in CodeValues.
ValueCoder::ValueCoder() : scale_model_({0, 0.2F, 0.3F, 0.3F, 0, 0.3F, 0.1F, 0.2F, 0.1F, 0.1F, 0.1F}) {}

// An excess is a log2 error minus the mean log2 error at its index.
template <bool kHasMatches, typename Coder>
METACOMM_VECTORIZED void ValueCoder::CodeValues(Coder& shared_coder, const ValueMapping mapping,
                                                const ArrayPlan& plan, const IndexStatistics& statistics,
                                                ArrayWorkspace& workspace) {
  // Local copies and pointers cannot be aliased by the loop's stores.
  Coder coder = std::move(shared_coder);
  const auto lags = statistics.filter.lags();
  const size_t count = workspace.count;
  uint64_t* const codes = workspace.codes.data();
  double* const numbers = workspace.numbers.data();
  double* const residuals = &workspace.padded_residuals[lags.back()];
  float* const excesses = &workspace.padded_excesses[lags.back()];
  double* const errors = workspace.errors.data();
  const LagWeights corrections = plan.GetLagCorrections();
  const ScaleModel::Features weights = scale_model_.weights();
  MatchCoder matches(matches_, plan, workspace, lags[1]);
  double coefficients[kLagCount][kLaneCount];
  size_t coefficients_end = 0;
  size_t observation_countdown = observation_countdown_;
  float fast_excess = 0, slow_excess = 0, recent_log_error = recent_log_error_;

  for (size_t index = 0; index < count; ++index) {
    const double base = workspace.bases[index];
    if (kHasMatches && matches.CodeMatch(coder, mapping, index, base)) {
      if constexpr (!Coder::kIsEncoder) numbers[index] = mapping.ToNumber(codes[index]);
      residuals[index] = numbers[index] != 0 ? numbers[index] - base : 0;
      excesses[index] = fast_excess;
      continue;
    }

    if (index >= coefficients_end) {
      coefficients_end = (index / kLaneCount + 1) * kLaneCount;
      for (size_t lag = 0; lag < kLagCount; ++lag) {
        StoreDoubles(
            coefficients[lag],
            statistics.filter.GetCoefficients(coefficients_end - kLaneCount, lag) + corrections[lag]);
      }
    }
    // What depends on the latest value is added last, so that the rest is computed while that value is
    // decoded.
    double estimate = base + workspace.sibling_errors[index];
#pragma GCC unroll 8
    for (size_t lag = kLagCount; lag > 0; --lag)
      estimate += coefficients[lag - 1][index % kLaneCount] * *(residuals + index - lags[lag - 1]);
    if (!(std::abs(estimate) < 1e100)) [[unlikely]]
      estimate = 0;

    const float level =
        statistics.error_counts[index] != 0 ? statistics.mean_log_errors[index] : recent_log_error;
    const float previous = *(excesses + index - 1);
    const float above = *(excesses + index - lags[1]);
    const ScaleModel::Features features{1,
                                        workspace.mean_excesses[0][index],
                                        workspace.mean_excesses[1][index],
                                        workspace.mean_excesses[2][index],
                                        above,
                                        slow_excess,
                                        LimitExcess(recent_log_error - level),
                                        fast_excess,
                                        previous,
                                        std::max(previous, above),
                                        std::abs(previous - *(excesses + index - 2))};
    float partial_sums[2] = {level, 0};
#pragma GCC unroll 16
    for (size_t feature = 0; feature < ScaleModel::kFeatureCount; ++feature)
      partial_sums[feature % 2] += weights[feature] * features[feature];
    const float log_scale = ClampNumber(partial_sums[0] + partial_sums[1], -kMaxLogScale, kMaxLogScale);

    const float log_step = mapping.GetLogStep(estimate);
    const size_t group =
        kHasMatches && matches.had_expected_match() ? 2 : static_cast<size_t>(level - log_step < 3);
    const uint64_t code = residual_coder_.Code(coder, mapping, estimate, log_scale, group, codes[index]);
    if constexpr (!Coder::kIsEncoder) numbers[index] = mapping.ToNumber(codes[index] = code);
    const double number = numbers[index];
    residuals[index] = number != 0 ? number - base : 0;
    errors[index] = number - estimate;
    const float log_error = std::max(ApproximateLog2(number - estimate), log_step - 1.5F);
    const float excess = excesses[index] = LimitExcess(log_error - level);
    if (--observation_countdown == 0) [[unlikely]] {
      observation_countdown = std::max<size_t>(count / 256, 4) | 1;
      ScaleModel::Features observation = features;
      observation.back() = excess;
      scale_model_.Observe(observation);
    }
    workspace.log_scales[index] = log_scale;
    workspace.log_errors[index] = log_error;
    workspace.local_excesses[index] = excess - slow_excess;
    fast_excess += (excess - fast_excess) * (1.0F / 8);
    slow_excess += (excess - slow_excess) * (1.0F / 128);
    recent_log_error += (log_error - recent_log_error) * (1.0F / 4);
  }
  observation_countdown_ = observation_countdown;
  recent_log_error_ = recent_log_error;
  shared_coder = std::move(coder);
}

template <typename Coder>
std::vector<int8_t> ValueCoder::CodeArray(Coder& coder, bool has_matches, const ValueMapping& mapping,
                                          const ArrayPlan& plan, IndexStatistics& statistics,
                                          ArrayWorkspace& workspace) {
  const size_t count = workspace.padded_count;
  workspace.padded_residuals.assign(statistics.filter.max_lag() + count, 0);
  workspace.padded_excesses.assign(statistics.filter.max_lag() + count, 0);
  workspace.errors.assign(count, 0);
  workspace.log_scales.assign(count, kNoScale);
  workspace.log_errors.assign(count, 0);
  workspace.local_excesses.assign(count, 0);
  if (coder.CodeBit(has_matches_, has_matches)) {
    CodeValues<true>(coder, mapping, plan, statistics, workspace);
  } else {
    CodeValues<false>(coder, mapping, plan, statistics, workspace);
  }
  scale_model_.Refit();
  return UpdateStatistics(plan.GetLagCorrections(), statistics, workspace);
}

std::vector<int8_t> ValueCoder::Encode(RangeEncoder& encoder, const ValueMapping& mapping,
                                       const ArrayPlan& plan, IndexStatistics& statistics,
                                       ArrayWorkspace& workspace) {
  return CodeArray(encoder, HasMatches(workspace), mapping, plan, statistics, workspace);
}

std::vector<int8_t> ValueCoder::Decode(RangeDecoder& decoder, const ValueMapping& mapping,
                                       const ArrayPlan& plan, IndexStatistics& statistics,
                                       ArrayWorkspace& workspace) {
  return CodeArray(decoder, false, mapping, plan, statistics, workspace);
}

}  // namespace metacomm
