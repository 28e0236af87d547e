#include "codec/array_model.h"

#include "codec/residual_coder.h"
#include "codec/scale_model.h"

namespace metacomm {
namespace {

constexpr uint8_t kMaxErrorCount = 32;
constexpr size_t kMaxExcessMemberCount = 24;

// How the candidate for an exact match was found.
enum CandidateKind : size_t {
  kZeroCandidate,  // The reference is nonzero, so a match is unlikely.
  kZeroReference,  // Some neighbor is nonzero, though.
  kRepeatedValue,  // The reference repeats an earlier value of its own.
  kConstant,       // All of the plan's members agree.
  kSingleMember,   // The plan has only the reference, or nothing.
  kCandidateKindCount,
};

// Finds the latest earlier index at which the reference has the same number.
class RepetitionTable {
 public:
  std::optional<size_t> ExchangeIndex(const double* references, size_t index) {
    uint16_t& entry = entries_[std::bit_cast<uint64_t>(references[index]) * 0x9e3779b97f4a7c15 >> 53];
    const size_t earlier = std::exchange(entry, static_cast<uint16_t>(index));
    return references[earlier] == references[index] && earlier < index ? std::optional(earlier)
                                                                       : std::nullopt;
  }

 private:
  std::array<uint16_t, 1 << 11> entries_{};
};

ArrayWorkspace& PrepareWorkspace(size_t count) {
  thread_local ArrayWorkspace workspace;
  workspace.count = count;
  workspace.padded_count = (count + kRunLength - 1) / kRunLength * kRunLength;
  workspace.codes.resize(count);
  workspace.numbers.assign(workspace.padded_count, 0);
  return workspace;
}

template <typename Number>
METACOMM_VECTORIZED void CombineMembers(const ArrayHistory<Number>& history, const ArrayPlan& plan,
                                        ArrayWorkspace& workspace) {
  const size_t count = workspace.padded_count;
  for (auto* values : {&workspace.references, &workspace.bases, &workspace.spreads}) values->assign(count, 0);
  for (auto& sums : workspace.excess_sums) sums.assign(count, 0);
  workspace.excess_factors = {};
  if (!plan.reference_index) return;

  PaddedMembers<Number> padded_members(history.members, count);
  std::vector<const Member<Number>*> members{&padded_members.GetMember(*plan.reference_index)};
  for (const auto& neighbor : plan.neighbors)
    members.push_back(&padded_members.GetMember(neighbor.member_index));
  double* const references = workspace.references.data();
  double* const bases = workspace.bases.data();
  double* const spreads = workspace.spreads.data();
  std::copy_n(members[0]->numbers.data(), count, references);
  const double reference_weight = (plan.is_relative ? 1 : 0) + plan.reference_weight.GetValue();
  for (size_t index = 0; index < count; ++index) bases[index] = reference_weight * references[index];
  // Several neighbors per pass save loads and stores. The reference fills the last pass, and adds nothing.
  constexpr size_t kPassSize = 4;
  for (size_t first = 0; first < plan.neighbors.size(); first += kPassSize) {
    std::array<const Number*, kPassSize> numbers;
    std::array<double, kPassSize> weights;
    for (size_t slot = 0; slot < kPassSize; ++slot) {
      const bool is_used = first + slot < plan.neighbors.size();
      numbers[slot] = members[is_used ? first + slot + 1 : 0]->numbers.data();
      weights[slot] = is_used ? plan.neighbors[first + slot].weight.GetValue() : 0;
    }
#pragma GCC ivdep
    for (size_t index = 0; index < count; ++index) {
      double base = bases[index];
      double spread = spreads[index];
      for (size_t slot = 0; slot < kPassSize; ++slot) {
        const double difference = numbers[slot][index] - references[index];
        base += weights[slot] * difference;
        spread += std::abs(difference);
      }
      bases[index] = base;
      spreads[index] = spread;
    }
  }
  for (size_t rank = 0; rank < std::min<size_t>(members.size(), kMaxExcessMemberCount); ++rank) {
    const size_t group = rank < 2 ? 0 : rank < 8 ? 1 : 2;
    int16_t* const __restrict sums = workspace.excess_sums[group].data();
    const int8_t* const excesses = members[rank]->excesses.data();
    for (size_t index = 0; index < count; ++index)
      sums[index] = static_cast<int16_t>(sums[index] + excesses[index]);
    ++workspace.excess_factors[group];
  }
  for (float& factor : workspace.excess_factors) factor = kExcessUnit / (factor + 1);
}

template <typename Number>
class TypedArrayModel final : public ArrayModel {
 public:
  TypedArrayModel(ScalarFormat format, size_t row_length)
      : format_(format), declared_row_length_(row_length) {}

  void Encode(RangeEncoder& encoder, ByteView packed, bool grows_filter, PlanningEffort effort) override {
    ArrayWorkspace& workspace = PrepareWorkspace(packed.size() / format_.size);
    const ValueMapping mapping = ValueMapping::Analyze(format_, packed, workspace.codes);
    for (size_t index = 0; index < workspace.count; ++index)
      workspace.numbers[index] = mapping.ToNumber(workspace.codes[index]);
    CodeMapping(encoder, mapping.parameters());
    CodeRowLength(encoder, workspace);
    ExtendState(workspace, grows_filter);
    ArrayPlan plan = planner_.PlanNeighbors(history_, mapping, workspace, effort);
    CombineMembers(history_, plan, workspace);
    planner_.PlanLags(history_.filter, workspace, plan);
    CodePlan(encoder, plan);
    CodeValues(encoder, mapping, plan, workspace);
    AddMember(plan, workspace);
    planner_.AddMember();
    is_encoder_ = true;
  }

  void Decode(RangeDecoder& decoder, std::span<uint8_t> packed, bool grows_filter) override {
    ArrayWorkspace& workspace = PrepareWorkspace(packed.size() / format_.size);
    const ValueMapping mapping(format_, CodeMapping(decoder, {}));
    CodeRowLength(decoder, workspace);
    ExtendState(workspace, grows_filter);
    ArrayPlan plan;
    CodePlan(decoder, plan);
    CombineMembers(history_, plan, workspace);
    CodeValues(decoder, mapping, plan, workspace);
    AddMember(plan, workspace);
    mapping.StoreCodes(workspace.codes, packed.data());
  }

  void RemoveOldestMember() override {
    members_size_ -= GetMemberSize(history_.members.front());
    history_.members.pop_front();
    if (is_encoder_) planner_.RemoveOldestMember();
  }

  size_t GetMemberCount() const override { return history_.members.size(); }

  size_t GetStateSize() const override {
    constexpr size_t kFixedStateSize = 20 << 10;
    static_assert(sizeof(*this) < kFixedStateSize);
    return kFixedStateSize + members_size_ + history_.filter.GetStateSize() +
           history_.error_counts.size() * (sizeof(float) + 1);
  }

 private:
  static size_t GetMemberSize(const Member<Number>& member) {
    constexpr size_t kOverhead = 96 + 2 * kSignatureSize;
    return kOverhead + member.numbers.size() * (sizeof(Number) + 1);
  }

  template <typename Coder>
  ValueMapping::Parameters CodeMapping(Coder& coder, ValueMapping::Parameters parameters) {
    if (format_.is_float()) {
      parameters.zero_bit_count =
          zero_bit_counts_.CodeBounded(coder, parameters.zero_bit_count, ValueMapping::kMaxZeroBitCount);
      parameters.decimal_mode =
          decimal_modes_.CodeBounded(coder, parameters.decimal_mode, ValueMapping::kMaxDecimalCount + 1);
    }
    parameters.fill_code = fill_code_ ^= fill_changes_.Code(coder, parameters.fill_code ^ fill_code_);
    return parameters;
  }

  // The row length is final once an array has had enough data to show it.
  template <typename Coder>
  void CodeRowLength(Coder& coder, const ArrayWorkspace& workspace) {
    if (!has_row_length_) {
      const std::span<const double> numbers(workspace.numbers.data(), workspace.count);
      has_row_length_ = coder.CodeRaw(16 * std::ranges::count(numbers, 0.0) < 15 * std::ssize(numbers) ||
                                          ++sparse_array_count_ == 8,
                                      1) != 0;
      if (has_row_length_) {
        size_t row_length = declared_row_length_;
        if (Coder::kIsEncoder && (row_length < 2 || row_length > workspace.count / 4))
          row_length = DetectRowLength(numbers);
        history_.filter = LagFilter(row_lengths_.CodeBounded(coder, row_length, workspace.count / 4));
      }
    }
  }

  void ExtendState(const ArrayWorkspace& workspace, bool grows_filter) {
    if (workspace.padded_count > history_.error_counts.size()) {
      history_.error_counts.resize(workspace.padded_count);
      history_.mean_log_errors.resize(workspace.padded_count);
    }
    // The first arrays train the shared coefficients, from which each index then starts.
    if (has_row_length_ && ++array_count_ > 2 && grows_filter) history_.filter.Reserve(workspace.count);
  }

  template <typename Coder>
  void CodeWeight(Coder& coder, Weight& weight, size_t group, int& previous_exponent) {
    weight.mantissa = mantissas_[group].CodeSigned(coder, weight.mantissa);
    if (weight.mantissa == 0) return;
    const int64_t change = exponent_changes_[group].CodeSigned(coder, weight.exponent - previous_exponent);
    constexpr int64_t kLimit = Weight::kMaxExponent;
    weight.exponent = static_cast<int>(
        std::clamp(previous_exponent + std::clamp(change, -2 * kLimit, 2 * kLimit), -kLimit, kLimit));
    previous_exponent += (weight.exponent - previous_exponent) / 2;
  }

  template <typename Coder>
  size_t CodeMemberIndex(Coder& coder, size_t index) {
    const size_t last_index = history_.members.size() - 1;
    return std::min<size_t>(coder.CodeRaw(index, static_cast<int>(std::bit_width(last_index))), last_index);
  }

  template <typename Coder>
  void CodePlan(Coder& coder, ArrayPlan& plan) {
    if (!history_.members.empty()) {
      plan.reference_index = CodeMemberIndex(coder, plan.reference_index.value_or(0));
      plan.is_relative = coder.CodeBit(relative_flags_, plan.is_relative);
      CodeWeight(coder, plan.reference_weight, 0, exponents_[0]);
      plan.neighbors.resize(neighbor_counts_.CodeBounded(coder, plan.neighbors.size(), kMaxNeighborCount));
      for (auto& neighbor : plan.neighbors) {
        neighbor.member_index = CodeMemberIndex(coder, neighbor.member_index);
        CodeWeight(coder, neighbor.weight, 1, exponents_[1]);
      }
    }
    for (Weight& weight : plan.lag_corrections) CodeWeight(coder, weight, 2, exponents_[2]);
  }

  static LagWeights GetLagCorrections(const ArrayPlan& plan) {
    LagWeights corrections;
    std::ranges::transform(plan.lag_corrections, corrections.begin(), &Weight::GetValue);
    return corrections;
  }

  template <typename Coder>
  METACOMM_VECTORIZED void CodeValues(Coder& shared_coder, const ValueMapping mapping, const ArrayPlan& plan,
                                      ArrayWorkspace& workspace) {
    // A local coder and local pointers stay in registers.
    Coder coder = std::move(shared_coder);
    const auto lags = history_.filter.lags();
    const size_t padding = history_.filter.max_lag();
    const size_t count = workspace.count;
    workspace.padded_residuals.assign(padding + workspace.padded_count, 0);
    workspace.padded_errors.assign(padding + workspace.padded_count, 0);
    workspace.padded_excesses.assign(padding + workspace.padded_count, 0);
    workspace.inverse_scales.assign(workspace.padded_count, 0);
    workspace.member_excesses.assign(workspace.padded_count, 0);
    double* const residuals = &workspace.padded_residuals[padding];
    double* const errors = &workspace.padded_errors[padding];
    float* const excesses = &workspace.padded_excesses[padding];
    uint64_t* const codes = workspace.codes.data();
    const double* const references = workspace.references.data();
    const LagWeights corrections = GetLagCorrections(plan);
    const ScaleModel::Features weights = scale_model_.weights();
    const uint64_t fill_code = mapping.parameters().fill_code;
    const size_t observation_interval = count / 256 + 1;
    size_t observation_countdown = 1 + array_count_ % observation_interval;
    RepetitionTable repetitions;
    const bool has_neighbors = !plan.neighbors.empty();
    double coefficients[kLagCount][kLaneCount];
    size_t coefficient_index = SIZE_MAX;
    size_t recent_matches = 0;
    float fast_excess = 0, slow_excess = 0, recent_log_error = recent_log_error_;

    for (size_t index = 0; index < count; ++index) {
      const double reference = references[index];
      const double base = workspace.bases[index];
      const double spread = workspace.spreads[index];
      uint64_t candidate = fill_code;
      size_t kind = reference == 0 ? kZeroReference : kZeroCandidate;
      if (spread == 0 && (has_neighbors || plan.is_relative)) {
        kind = has_neighbors ? kConstant : kSingleMember;
        if (reference != 0) candidate = mapping.ToCode(reference);
      } else if (reference != 0) {
        if (const auto earlier = repetitions.ExchangeIndex(references, index)) {
          kind = kRepeatedValue;
          candidate = codes[*earlier];
        }
      }
      const bool is_zero_above = index >= lags[1] && codes[index - lags[1]] == fill_code;
      BitModel& match_model = matches_[kind][base > 0][is_zero_above][recent_matches & 3];
      const bool is_match = coder.CodeBit(match_model, codes[index] == candidate);
      recent_matches = 2 * recent_matches + is_match;
      if (is_match) {
        codes[index] = candidate;
        const double number = workspace.numbers[index] = mapping.ToNumber(candidate);
        residuals[index] = number != 0 ? number - base : 0;
        excesses[index] = fast_excess;
        continue;
      }

      if (const size_t first = index / kLaneCount * kLaneCount; first != coefficient_index) {
        coefficient_index = first;
        for (size_t lag = 0; lag < kLagCount; ++lag)
          StoreDoubles(coefficients[lag], history_.filter.GetCoefficients(first, lag) + corrections[lag]);
      }
      // The latest residual is added last, since everything else can be computed while it is decoded.
      double estimate = base;
#pragma GCC unroll 8
      for (size_t lag = kLagCount; lag > 0; --lag)
        estimate += coefficients[lag - 1][index % kLaneCount] * residuals[index - lags[lag - 1]];
      if (!(std::abs(estimate) < 1e100)) estimate = 0;

      float& mean_log_error = history_.mean_log_errors[index];
      uint8_t& error_count = history_.error_counts[index];
      const float level = error_count != 0 ? mean_log_error : recent_log_error;
      const float log_step = mapping.GetLogStep(base != 0 ? base : estimate);
      const float previous = excesses[index - 1];
      const float above = excesses[index - lags[1]];
      const auto limit = [](float feature) { return ClampNumber(feature, -24.0F, 24.0F); };
      ScaleModel::Features features{
          1,
          workspace.excess_factors[0] * workspace.excess_sums[0][index],
          workspace.excess_factors[1] * workspace.excess_sums[1][index],
          workspace.excess_factors[2] * workspace.excess_sums[2][index],
          ClampNumber(log_step - level + 3, 0.0F, 24.0F),
          spread != 0 ? limit(ApproximateLog2(spread) - level - 10) : 0,
          limit(ApproximateLog2(std::abs(residuals[index - lags[1]]) + std::abs(residuals[index - lags[2]]) +
                                ApproximateExp2(level - 2)) -
                level),
          excesses[index - lags[2]] + excesses[index - lags[3]],
          above,
          slow_excess,
          limit(recent_log_error - level),
          fast_excess,
          previous,
          std::max(previous, above),
          limit(ApproximateLog2(std::abs(errors[index - 1]) + std::abs(errors[index - lags[1]]) +
                                ApproximateExp2(level + slow_excess - 2)) -
                level)};
      float partial_sums[2] = {level, 0};
#pragma GCC unroll 16
      for (size_t feature = 0; feature < ScaleModel::kFeatureCount; ++feature)
        partial_sums[feature % 2] += weights[feature] * features[feature];
      const float log_scale = ClampNumber(partial_sums[0] + partial_sums[1], -400.0F, 400.0F);

      const size_t group = kind == kZeroReference || kind == kConstant ? 1 : level - log_step < 3 ? 2 : 0;
      const uint64_t code = residual_coder_.Code(coder, mapping, estimate, log_scale, group, codes[index]);
      if constexpr (!Coder::kIsEncoder) workspace.numbers[index] = mapping.ToNumber(codes[index] = code);
      const double number = workspace.numbers[index];
      residuals[index] = number != 0 ? number - base : 0;
      errors[index] = number - estimate;
      const float log_error = std::max(ApproximateLog2(errors[index]), mapping.GetLogStep(estimate) - 1.5F);
      const float excess = excesses[index] = limit(log_error - level);
      workspace.member_excesses[index] = excess - slow_excess;
      workspace.inverse_scales[index] = ApproximateExp2(-log_scale);
      fast_excess += (excess - fast_excess) * (1.0F / 8);
      slow_excess += (excess - slow_excess) * (1.0F / 128);
      recent_log_error += (log_error - recent_log_error) * (1.0F / 4);
      error_count += error_count < kMaxErrorCount;
      mean_log_error = level + (log_error - level) / (static_cast<float>(error_count) + 0.5F);
      if (--observation_countdown == 0) {
        observation_countdown = observation_interval;
        features.back() = excess;
        scale_model_.Observe(features);
      }
    }
    recent_log_error_ = recent_log_error;
    shared_coder = std::move(coder);
  }

  METACOMM_VECTORIZED void AddMember(const ArrayPlan& plan, const ArrayWorkspace& workspace) {
    const size_t padding = history_.filter.max_lag();
    history_.filter.Update(&workspace.padded_residuals[padding], &workspace.padded_errors[padding],
                           workspace.inverse_scales, GetLagCorrections(plan));
    scale_model_.Refit();
    Member<Number>& member = history_.members.emplace_back();
    member.numbers.assign(workspace.numbers.begin(), workspace.numbers.end());
    member.excesses.resize(workspace.padded_count);
    std::ranges::transform(workspace.member_excesses, member.excesses.begin(), [](float excess) {
      return static_cast<int8_t>(static_cast<int>(ClampNumber(excess / kExcessUnit, -127.0F, 127.0F)));
    });
    members_size_ += GetMemberSize(member);
  }

  ScalarFormat format_;
  size_t declared_row_length_;
  ArrayHistory<Number> history_;
  ArrayPlanner<Number> planner_;
  bool is_encoder_ = false;
  bool has_row_length_ = false;
  size_t sparse_array_count_ = 0;
  uint32_t array_count_ = 0;
  size_t members_size_ = 0;
  uint64_t fill_code_ = 0;
  float recent_log_error_ = 0;
  std::array<int, 3> exponents_{};

  ScaleModel scale_model_{{0, 0.1F, 0.2F, 0.2F, 0.1F, 0, 0, 0, 0, 0.3F, 0.1F, 0.2F, 0.1F, 0.1F, 0.1F}};
  ResidualCoder residual_coder_;
  BitModel matches_[kCandidateKindCount][2][2][4];
  BitModel relative_flags_;
  IntegerModel zero_bit_counts_, decimal_modes_, fill_changes_, row_lengths_, neighbor_counts_;
  std::array<IntegerModel, 3> mantissas_, exponent_changes_;  // Of the reference, the neighbors and the lags.
};

}  // namespace

std::unique_ptr<ArrayModel> ArrayModel::Create(ScalarFormat format, size_t row_length) {
  if (format.encoding == Encoding::kBinary32 || format.size == 2) {
    return std::make_unique<TypedArrayModel<float>>(format, row_length);
  }
  return std::make_unique<TypedArrayModel<double>>(format, row_length);
}

}  // namespace metacomm
