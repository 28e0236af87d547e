#include "codec/array/array_model.h"

#include "codec/array/decimal_rounding.h"
#include "codec/array/value_coder.h"
#include "datatype/precision.h"

namespace metacomm {
namespace {

ArrayWorkspace& PrepareWorkspace(size_t count) {
  thread_local ArrayWorkspace workspace;
  workspace.count = count;
  workspace.padded_count = (count + kRunLength - 1) / kRunLength * kRunLength;
  workspace.codes.resize(count);
  workspace.numbers.assign(workspace.padded_count, 0);
  return workspace;
}

template <typename Number>
METACOMM_VECTORIZED void CombineMembers(const MemberList<Number>& history, const ArrayPlan& plan,
                                        ArrayWorkspace& workspace) {
  const size_t count = workspace.padded_count;
  for (auto* values : {&workspace.references, &workspace.bases, &workspace.spreads}) values->assign(count, 0);
  for (auto& means : workspace.mean_excesses) means.assign(count, 0);
  if (!plan.reference_index) return;

  PaddedMembers<Number> padded_members(history, count);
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
  constexpr std::array<size_t, 4> kGroupStarts{0, 2, 8, 24};
  for (size_t group = 0; group + 1 < kGroupStarts.size() && kGroupStarts[group] < members.size(); ++group) {
    const size_t end = std::min(kGroupStarts[group + 1], members.size());
    const std::vector<int16_t> sums =
        SumExcesses<Number>(std::span(members).first(end).subspan(kGroupStarts[group]), count);
    const float factor = kExcessUnit / static_cast<float>(end - kGroupStarts[group] + 1);
    std::ranges::transform(sums, workspace.mean_excesses[group].begin(),
                           [=](float sum) { return factor * sum; });
  }
}

METACOMM_VECTORIZED void AddWeighted(Weight weight, const std::vector<double>& values,
                                     std::vector<double>& sums) {
  if (weight.mantissa == 0) return;
  const double factor = weight.GetValue();
  for (size_t index = 0; index < sums.size(); ++index) sums[index] += factor * values[index];
}

void CombineSiblings(const ArrayPlan& plan, ArrayWorkspace& workspace) {
  for (size_t index = 0; index < workspace.siblings.size(); ++index) {
    AddWeighted(plan.sibling_weights[2 * index], workspace.siblings[index].numbers, workspace.bases);
    AddWeighted(plan.sibling_weights[2 * index + 1], workspace.siblings[index].residuals, workspace.bases);
  }
}

void CombineSiblingErrors(const ArrayPlan& plan, ArrayWorkspace& workspace) {
  workspace.sibling_errors.assign(workspace.padded_count, 0);
  for (size_t index = 0; index < workspace.siblings.size(); ++index)
    AddWeighted(plan.sibling_error_weights[index], workspace.siblings[index].errors,
                workspace.sibling_errors);
}

template <typename Number>
class TypedArrayModel final : public ArrayModel {
 public:
  TypedArrayModel(ScalarFormat format, size_t row_length, double precision)
      : format_(format), declared_row_length_(row_length), precision_(precision) {}

  void Encode(RangeEncoder& encoder, ByteView packed, SiblingArrays& siblings, bool grows_filter,
              PlanningEffort effort) override {
    if (!constant_.empty() && encoder.CodeBit(constant_flags_, std::ranges::equal(packed, constant_))) return;
    ArrayWorkspace& workspace = PrepareWorkspace(packed.size() / format_.size);
    ValueMapping mapping = ValueMapping::Analyze(format_, precision_, packed, workspace.codes);
    const bool has_all_digits = format_.encoding == Encoding::kBinary64 &&
                                mapping.parameters().kind == ValueMapping::Kind::kBinary &&
                                mapping.parameters().count == 0;
    const Bytes rounded =
        has_all_digits ? RoundToDecimals(format_.byte_order, packed, GetLatestNumbers()) : Bytes();
    if (encoder.CodeBit(rounding_flags_, !rounded.empty()))
      mapping = ValueMapping::Analyze(format_, 0, rounded, workspace.codes);
    for (size_t index = 0; index < workspace.count; ++index)
      workspace.numbers[index] = mapping.ToNumber(workspace.codes[index]);
    const bool is_constant =
        !members_.empty() && std::ranges::equal(members_.back().numbers, workspace.numbers);
    CodeMapping(encoder, mapping.parameters());
    CodeRowLength(encoder, workspace);
    ExtendState(workspace, grows_filter);
    // Siblings would disturb the first arrays' training of the lag filter.
    CodeSiblingUse(encoder, !members_.empty() && array_count_ == 3 && planner_.ShouldTrySiblings(effort),
                   siblings, workspace);
    ArrayPlan plan = planner_.PlanNeighbors(members_, statistics_, mapping, workspace, effort);
    CombineMembers(members_, plan, workspace);
    CombineSiblings(plan, workspace);
    planner_.PlanLags(statistics_.filter, workspace, plan);
    CombineSiblingErrors(plan, workspace);
    CodePlan(encoder, workspace.siblings.size(), plan);
    AddMember(workspace, siblings, value_coder_.Encode(encoder, mapping, plan, statistics_, workspace));
    planner_.AddMember(members_.size());
    corrections_.Encode(encoder, format_.byte_order, rounded, packed);
    CodeConstancy(encoder, is_constant, packed);
  }

  void Decode(RangeDecoder& decoder, std::span<uint8_t> packed, SiblingArrays& siblings,
              bool grows_filter) override {
    if (!constant_.empty() && decoder.CodeBit(constant_flags_, false)) {
      std::copy_n(constant_.begin(), std::min(constant_.size(), packed.size()), packed.begin());
      return;
    }
    ArrayWorkspace& workspace = PrepareWorkspace(packed.size() / format_.size);
    const bool is_rounded = decoder.CodeBit(rounding_flags_, false) && format_.size == 8;
    const ValueMapping mapping(format_, CodeMapping(decoder, {}));
    CodeRowLength(decoder, workspace);
    ExtendState(workspace, grows_filter);
    CodeSiblingUse(decoder, false, siblings, workspace);
    ArrayPlan plan;
    CodePlan(decoder, workspace.siblings.size(), plan);
    CombineMembers(members_, plan, workspace);
    CombineSiblings(plan, workspace);
    CombineSiblingErrors(plan, workspace);
    AddMember(workspace, siblings, value_coder_.Decode(decoder, mapping, plan, statistics_, workspace));
    mapping.StoreCodes(workspace.codes, packed.data());
    if (is_rounded) corrections_.Decode(decoder, format_.byte_order, packed);
    CodeConstancy(decoder, false, packed);
  }

  void RemoveOldestMember() override {
    members_size_ -= GetMemberSize(members_.front());
    members_.pop_front();
  }

  size_t GetMemberCount() const override { return members_.size(); }

  size_t GetStateSize() const override {
    constexpr size_t kFixedStateSize = 28 << 10;
    static_assert(sizeof(*this) < kFixedStateSize);
    return kFixedStateSize + members_size_ + constant_.size() + GetFilterSize() +
           statistics_.error_counts.size() * 2 * sizeof(float);
  }

  size_t GetFilterSize() const override { return statistics_.filter.GetStateSize(); }

 private:
  static size_t GetMemberSize(const Member<Number>& member) {
    constexpr size_t kOverhead = 96 + 2 * sizeof(Signature);
    return kOverhead + member.numbers.size() * (sizeof(Number) + 1);
  }

  template <typename Coder>
  void CodeConstancy(Coder& coder, bool is_constant, ByteView packed) {
    if (coder.CodeBit(constancy_flags_, is_constant)) constant_.assign(packed.begin(), packed.end());
  }

  template <typename Coder>
  ValueMapping::Parameters CodeMapping(Coder& coder, ValueMapping::Parameters parameters) {
    using Kind = ValueMapping::Kind;
    if (format_.is_float()) {
      const size_t kind = mapping_kinds_.CodeBounded(coder, static_cast<size_t>(parameters.kind),
                                                     ValueMapping::kMaxCounts.size() - 1);
      parameters.kind = static_cast<Kind>(kind);
      parameters.count = mapping_counts_.CodeBounded(coder, parameters.count, ValueMapping::kMaxCounts[kind]);
    }
    if (parameters.kind == Kind::kStep) {
      step_bits_ ^= word_changes_.Code(coder, std::bit_cast<uint64_t>(parameters.step) ^ step_bits_);
      parameters.step = std::bit_cast<double>(step_bits_);
      if (!IsValidPrecision(parameters.step))
        throw Error(ErrorCode::kProtocol, "malformed frame: the step of an array is out of range");
    }
    if (parameters.kind != Kind::kBinary &&
        coder.CodeBit(escape_flags_, parameters.escape_word.has_value())) {
      escape_word_ ^= word_changes_.Code(coder, parameters.escape_word.value_or(0) ^ escape_word_);
      parameters.escape_word = escape_word_;
    }
    parameters.fill_code = fill_code_ ^= word_changes_.Code(coder, parameters.fill_code ^ fill_code_);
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
        statistics_.filter = LagFilter(row_lengths_.CodeBounded(coder, row_length, workspace.count / 4));
      }
    }
  }

  void ExtendState(const ArrayWorkspace& workspace, bool grows_filter) {
    if (workspace.padded_count > statistics_.error_counts.size()) {
      statistics_.error_counts.resize(workspace.padded_count);
      statistics_.mean_log_errors.resize(workspace.padded_count);
    }
    // The first arrays train the shared coefficients, from which each index then starts.
    array_count_ += has_row_length_ && array_count_ < 3;
    if (array_count_ == 3 && grows_filter) statistics_.filter.Reserve(workspace.count);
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
    const size_t last_index = members_.size() - 1;
    return std::min<size_t>(coder.CodeRaw(index, static_cast<int>(std::bit_width(last_index))), last_index);
  }

  std::span<const double> GetLatestNumbers() const {
    if constexpr (std::is_same_v<Number, double>) {
      if (!members_.empty()) return members_.back().numbers;
    }
    return {};
  }

  template <typename Coder>
  void CodeSiblingUse(Coder& coder, bool is_used, const SiblingArrays& siblings, ArrayWorkspace& workspace) {
    workspace.siblings.clear();
    if (!coder.CodeBit(sibling_flags_, is_used)) return;
    const size_t padding = padding_lengths_.CodeBounded(
        coder, workspace.count - CountUnpadded({workspace.numbers.data(), workspace.count}), workspace.count);
    workspace.siblings = siblings.SelectArrays(workspace.count - padding, workspace.padded_count);
  }

  template <typename Coder>
  void CodePlan(Coder& coder, size_t sibling_count, ArrayPlan& plan) {
    plan.sibling_weights.resize(2 * sibling_count);
    plan.sibling_error_weights.resize(sibling_count);
    for (Weight& weight : plan.sibling_weights) CodeWeight(coder, weight, 3, exponents_[3]);
    for (Weight& weight : plan.sibling_error_weights) CodeWeight(coder, weight, 3, exponents_[3]);
    if (!members_.empty()) {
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

  void AddMember(const ArrayWorkspace& workspace, SiblingArrays& siblings, std::vector<int8_t> excesses) {
    siblings.AddArray(workspace.count, workspace.numbers.data(),
                      &workspace.padded_residuals[statistics_.filter.max_lag()], workspace.errors.data());
    members_.push_back({{workspace.numbers.begin(), workspace.numbers.end()}, std::move(excesses)});
    members_size_ += GetMemberSize(members_.back());
  }

  ScalarFormat format_;
  size_t declared_row_length_;
  double precision_;
  MemberList<Number> members_;
  IndexStatistics statistics_;
  ArrayPlanner<Number> planner_;

  bool has_row_length_ = false;
  size_t sparse_array_count_ = 0;
  uint32_t array_count_ = 0;
  size_t members_size_ = 0;
  uint64_t fill_code_ = 0, step_bits_ = 0, escape_word_ = 0;
  Bytes constant_;  // The latest array that equalled the one before it.

  std::array<int, 4> exponents_{};

  ValueCoder value_coder_;
  RoundingCorrections corrections_;
  BitModel rounding_flags_, relative_flags_, sibling_flags_, constant_flags_, constancy_flags_, escape_flags_;
  IntegerModel mapping_kinds_, mapping_counts_, word_changes_, row_lengths_, padding_lengths_,
      neighbor_counts_;
  // Of the reference, the neighbors, the lags and the siblings.
  std::array<IntegerModel, 4> mantissas_, exponent_changes_;
};

}  // namespace

std::unique_ptr<ArrayModel> ArrayModel::Create(ScalarFormat format, size_t row_length, double precision) {
  if (format.encoding == Encoding::kBinary32 || format.size == 2) {
    return std::make_unique<TypedArrayModel<float>>(format, row_length, precision);
  }
  return std::make_unique<TypedArrayModel<double>>(format, row_length, precision);
}

}  // namespace metacomm
