#include "ensemble/master/prediction/feature_table.h"

#include <algorithm>
#include <cmath>

namespace metacomm {
namespace {

constexpr uint8_t kMissingCode = 255, kMaxFeatureCode = 254;
constexpr size_t kMaxExactPageCount = 64;

double MeasureDistance(double min_value, double value) {
  return min_value > 0 ? std::log(value / min_value) : value - min_value;
}

}  // namespace

std::optional<uint8_t> FeatureTable::Scale::EncodeValue(float value) const {
  if (!std::isfinite(value)) return kMissingCode;
  const double code = value == min_value ? 0 : std::round(MeasureDistance(min_value, value) / step);
  return code >= 0 && code <= kMaxFeatureCode ? std::optional(static_cast<uint8_t>(code)) : std::nullopt;
}

float FeatureTable::Scale::DecodeValue(uint8_t code) const {
  if (code == kMissingCode) return NAN;
  const double distance = double{step} * code;
  return static_cast<float>(min_value > 0 ? min_value * std::exp(distance) : min_value + distance);
}

void FeatureTable::SetFeatures(uint64_t unit_id, const Features& features) {
  if (feature_count_ == 0) feature_count_ = features.size();
  if (feature_count_ == 0) return;
  Page& page = pages_[unit_id / kPageSize];
  const size_t offset = unit_id % kPageSize * feature_count_;
  for (size_t index = 0; index < feature_count_; ++index) {
    const float value = index < features.size() ? features[index] : NAN;
    if (const auto code = page.codes.empty() ? std::nullopt : page.scales[index].EncodeValue(value)) {
      page.codes[offset + index] = *code;
    } else {
      if (page.values.empty()) ExpandPage(unit_id / kPageSize);
      page.values[offset + index] = value;
    }
  }
}

Features FeatureTable::GetFeatures(uint64_t unit_id) const {
  const auto entry = pages_.find(unit_id / kPageSize);
  if (entry == pages_.end()) return {};
  const Page& page = entry->second;
  const size_t offset = unit_id % kPageSize * feature_count_;
  Features features(feature_count_);
  for (size_t index = 0; index < feature_count_; ++index) {
    features[index] = page.codes.empty() ? page.values[offset + index]
                                         : page.scales[index].DecodeValue(page.codes[offset + index]);
  }
  return features;
}

void FeatureTable::RoundPage(Page& page) const {
  page.codes.resize(page.values.size());
  page.scales.resize(feature_count_);
  for (size_t feature = 0; feature < feature_count_; ++feature) {
    float min_value = INFINITY, max_value = -INFINITY;
    for (size_t index = feature; index < page.values.size(); index += feature_count_) {
      if (!std::isfinite(page.values[index])) continue;
      min_value = std::min(min_value, page.values[index]);
      max_value = std::max(max_value, page.values[index]);
    }
    Scale& scale = page.scales[feature];
    if (min_value <= max_value)
      scale = {min_value, static_cast<float>(MeasureDistance(min_value, max_value) / kMaxFeatureCode)};
    // Only a step that underflows leaves a value outside the scale.
    for (size_t index = feature; index < page.values.size(); index += feature_count_)
      page.codes[index] = scale.EncodeValue(page.values[index]).value_or(0);
  }
  page.values = Features();
}

void FeatureTable::ExpandPage(uint64_t page_id) {
  Page& page = pages_.at(page_id);
  Features values(kPageSize * feature_count_, NAN);
  for (size_t index = 0; index < page.codes.size(); ++index)
    values[index] = page.scales[index % feature_count_].DecodeValue(page.codes[index]);
  page = {.values = std::move(values)};
  exact_page_ids_.push_back(page_id);
  if (exact_page_ids_.size() <= kMaxExactPageCount) return;
  RoundPage(pages_.at(exact_page_ids_.front()));
  exact_page_ids_.pop_front();
}

void FeatureTable::Prune(const RangeSet& live_units) {
  std::erase_if(pages_, [&](const auto& page) {
    return live_units.Intersect({page.first * kPageSize, (page.first + 1) * kPageSize}).empty();
  });
  std::erase_if(exact_page_ids_, [this](uint64_t page_id) { return !pages_.contains(page_id); });
}

}  // namespace metacomm
