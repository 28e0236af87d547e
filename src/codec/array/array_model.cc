#include "codec/array/array_model.h"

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

template <typename Number>
class TypedArrayModel final : public ArrayModel {
 public:
  TypedArrayModel(ScalarFormat format, size_t row_length, double precision)
      : format_(format), declared_row_length_(row_length), precision_(precision) {}

  void Encode(RangeEncoder& encoder, ByteView packed, bool grows_filter, PlanningEffort effort) override {
    if (!constant_.empty() && encoder.CodeBit(constant_flags_, std::ranges::equal(packed, constant_))) return;
    ArrayWorkspace& workspace = PrepareWorkspace(packed.size() / format_.size);
    const ValueMapping mapping = ValueMapping::Analyze(format_, precision_, packed, workspace.codes);
    for (size_t index = 0; index < workspace.count; ++index)
      workspace.numbers[index] = mapping.ToNumber(workspace.codes[index]);
    const bool is_constant =
        !members_.empty() && std::ranges::equal(members_.back().numbers, workspace.numbers);
    CodeMapping(encoder, mapping.parameters());
    CodeRowLength(encoder, workspace);
    ExtendState(workspace, grows_filter);
    ArrayPlan plan = planner_.PlanNeighbors(members_, statistics_, mapping, workspace, effort);
    CombineMembers(members_, plan, workspace);
    planner_.PlanLags(statistics_.filter, workspace, plan);
    CodePlan(encoder, plan);
    AddMember(workspace, value_coder_.Encode(encoder, mapping, plan, statistics_, workspace));
    planner_.AddMember(members_.size());
    CodeConstancy(encoder, is_constant, packed);
  }

  void Decode(RangeDecoder& decoder, std::span<uint8_t> packed, bool grows_filter) override {
    if (!constant_.empty() && decoder.CodeBit(constant_flags_, false)) {
      std::copy_n(constant_.begin(), std::min(constant_.size(), packed.size()), packed.begin());
      return;
    }
    ArrayWorkspace& workspace = PrepareWorkspace(packed.size() / format_.size);
    const ValueMapping mapping(format_, CodeMapping(decoder, {}));
    CodeRowLength(decoder, workspace);
    ExtendState(workspace, grows_filter);
    ArrayPlan plan;
    CodePlan(decoder, plan);
    CombineMembers(members_, plan, workspace);
    AddMember(workspace, value_coder_.Decode(decoder, mapping, plan, statistics_, workspace));
    mapping.StoreCodes(workspace.codes, packed.data());
    CodeConstancy(decoder, false, packed);
  }

  void RemoveOldestMember() override {
    members_size_ -= GetMemberSize(members_.front());
    members_.pop_front();
  }

  size_t GetMemberCount() const override { return members_.size(); }

  size_t GetStateSize() const override {
    constexpr size_t kFixedStateSize = 24 << 10;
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

  template <typename Coder>
  void CodePlan(Coder& coder, ArrayPlan& plan) {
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

  void AddMember(const ArrayWorkspace& workspace, std::vector<int8_t> excesses) {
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

  std::array<int, 3> exponents_{};

  ValueCoder value_coder_;
  BitModel relative_flags_, constant_flags_, constancy_flags_, escape_flags_;
  IntegerModel mapping_kinds_, mapping_counts_, word_changes_, row_lengths_, neighbor_counts_;
  std::array<IntegerModel, 3> mantissas_, exponent_changes_;  // Of the reference, the neighbors and the lags.
};

}  // namespace

std::unique_ptr<ArrayModel> ArrayModel::Create(ScalarFormat format, size_t row_length, double precision) {
  if (format.encoding == Encoding::kBinary32 || format.size == 2) {
    return std::make_unique<TypedArrayModel<float>>(format, row_length, precision);
  }
  return std::make_unique<TypedArrayModel<double>>(format, row_length, precision);
}

}  // namespace metacomm
