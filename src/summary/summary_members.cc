#include "summary/summary_members.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <unordered_map>

#include "export/key_column.h"
#include "table/input/text.h"

namespace metacomm {
namespace {

size_t FindSummaryColumn(const MemberTable* table, const std::string& name, std::string_view option) {
  const std::vector<std::string> names =
      table != nullptr ? table->column_names() : std::vector<std::string>();
  if (const std::optional<size_t> column_index = NameIndex(names).FindName(name)) return *column_index;
  throw Error(ErrorCode::kInvalidArgument,
              fmt::format("{}: the run has no column '{}'; it has: {}", option, name,
                          names.empty() ? "none" : fmt::to_string(fmt::join(names, ", "))));
}

// Returns the units of each group that counts: first the saved ones, then for other groups the skipped ones.
std::vector<std::vector<uint64_t>> ListGroups(const MemberTable& table, size_t column_index,
                                              const SummaryUnits& units,
                                              const RangeSet& counted_skipped_units) {
  std::vector<std::vector<uint64_t>> groups;
  constexpr size_t kOmittedGroup = SIZE_MAX;
  std::unordered_map<std::string_view, size_t> indices;
  const auto add_unit = [&](uint64_t unit_id) {
    const auto [entry, is_new] = indices.try_emplace(table.GetCell(unit_id, column_index), groups.size());
    if (is_new) groups.emplace_back();
    if (entry->second != kOmittedGroup) groups[entry->second].push_back(unit_id);
  };
  units.saved.ForEach(add_unit);
  units.omitted.ForEach(
      [&](uint64_t unit_id) { indices.try_emplace(table.GetCell(unit_id, column_index), kOmittedGroup); });
  counted_skipped_units.ForEach(add_unit);
  return groups;
}

[[noreturn]] void RefuseSkippedRow(const SummaryDefinition& definition, uint64_t row_index) {
  throw Error(
      ErrorCode::kInvalidArgument,
      fmt::format("cannot summarize the skipped row {}{}. If that means no flood, give --missing-as 0 "
                  "(missing_as=0 in Python or a study file). To leave it out, give --missing-as omit",
                  row_index, definition.group_column.empty() ? "" : ", whose group has no result"));
}

}  // namespace

SummaryMembers::SummaryMembers(const SummaryDefinition& definition, const MemberTable* table,
                               const SummaryUnits& units) {
  const size_t weight_index =
      definition.IsWeighted() ? FindSummaryColumn(table, definition.weight_column, "--weight") : 0;
  const auto read_weight = [&](uint64_t unit_id) {
    const std::string_view cell = table->GetCell(unit_id, weight_index);
    const double weight = ParseNumber<double>(cell).value_or(NAN);
    if (std::isfinite(weight) && weight >= 0) return weight;
    throw Error(ErrorCode::kInvalidArgument,
                fmt::format("--weight {}: unit {} has {}; expected a number of at least 0",
                            definition.weight_column, unit_id, QuoteText(cell)));
  };
  const auto add_member = [&](std::span<const uint64_t> unit_ids) {
    if (definition.missing_as.kind == MissingAs::Kind::kRefuse && !units.saved.Contains(unit_ids[0]))
      RefuseSkippedRow(definition, unit_ids[0]);
    ++size_;
    std::ranges::copy_if(unit_ids, std::back_inserter(unit_ids_),
                         [&](uint64_t unit_id) { return units.saved.Contains(unit_id); });
    if (!definition.IsWeighted()) return;
    weights_.push_back(read_weight(unit_ids[0]));
    for (const uint64_t unit_id : unit_ids.subspan(1)) {
      if (read_weight(unit_id) == weights_.back()) continue;
      throw Error(ErrorCode::kInvalidArgument,
                  fmt::format("--weight {}: units {} and {} have the same {}, but different weights",
                              definition.weight_column, unit_ids[0], unit_id, definition.group_column));
    }
  };
  const RangeSet skipped_units =
      definition.missing_as.kind == MissingAs::Kind::kOmit ? RangeSet() : units.skipped;
  if (definition.group_column.empty()) {
    for (const RangeSet* set : {&units.saved, &skipped_units})
      set->ForEach([&](uint64_t unit_id) { add_member({&unit_id, 1}); });
    return;
  }
  const size_t group_index = FindSummaryColumn(table, definition.group_column, "--maximum-by");
  RangeSet rows = units.saved;
  rows.Insert(skipped_units);
  CheckKeyColumn(*table, group_index, rows);
  offsets_ = {0};
  for (const std::vector<uint64_t>& group : ListGroups(*table, group_index, units, skipped_units)) {
    add_member(group);
    if (unit_ids_.size() > offsets_.back()) offsets_.push_back(unit_ids_.size());
  }
}

void SummaryMembers::CheckTotalWeight(const SummaryDefinition& definition) const {
  if (weights_.empty() || std::ranges::max(weights_) > 0) return;
  throw Error(ErrorCode::kInvalidArgument,
              fmt::format("--weight {}: all selected members have the weight 0", definition.weight_column));
}

std::span<const uint64_t> SummaryMembers::GetUnits(uint64_t member_index) const {
  if (member_index >= saved_count()) return {};
  if (offsets_.empty()) return {&unit_ids_[member_index], 1};
  return std::span(unit_ids_).subspan(offsets_[member_index],
                                      offsets_[member_index + 1] - offsets_[member_index]);
}

}  // namespace metacomm
