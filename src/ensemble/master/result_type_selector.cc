#include "ensemble/master/result_type_selector.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "result_log/reader/result_reader.h"

namespace metacomm {

TypePtr MakeUndeterminedType() { return Type::MakeRecord({}); }

bool HaveOneSignature(const std::map<uint64_t, SharedBytes>& types) {
  return types.size() <= 1 || std::ranges::all_of(types, [&](const auto& entry) {
           return HaveSameSignature(*ParseType(entry.second), *ParseType(types.begin()->second));
         });
}

ResultTypeSelector::ResultTypeSelector(RangeSet units, const LogState& state, std::string log_directory)
    : units_(std::move(units)),
      log_directory_(std::move(log_directory)),
      earlier_units_(units_.Intersect(state.saved_units)) {
  const TypePtr job_type = ParseType(state.job->result_type);
  if (units_.Contains(0) && job_type->id() != MakeUndeterminedType()->id()) type_ = job_type;
}

void ResultTypeSelector::AddResults(uint64_t type_id, const RangeSet& units) {
  // A unit that was retried may have had another type before.
  earlier_units_.Erase(units);
  for (auto& [other_id, other_units] : unchecked_units_) other_units.Erase(units);
  unchecked_units_[type_id].Insert(units.Intersect(units_));
}

void ResultTypeSelector::AddEarlierResults(const LogState& state) {
  const RangeSet units = std::exchange(earlier_units_, {});
  if (HaveOneSignature(state.types)) return AddResults(state.types.begin()->first, units);
  ResultReader(GetPosixFileSystem(), log_directory_)
      .ScanResults(units, [&](uint64_t unit_id, const StoredResult& result) {
        unchecked_units_[result.type_id].Insert(unit_id);
      });
}

const TypePtr& ResultTypeSelector::GetType(const LogState& state, uint64_t type_id) {
  TypePtr& type = parsed_types_[type_id];
  if (!type) type = ParseType(state.types.at(type_id));
  return type;
}

void ResultTypeSelector::DecideType(ResultLog& log) {
  const RangeSet candidates = units_.Subtract(log.state().failed_units);
  for (const auto& [type_id, units] : unchecked_units_) {
    if (!candidates.empty() && units.Contains(candidates.front())) type_ = GetType(log.state(), type_id);
  }
  if (!type_ || !units_.Contains(0)) return;
  JobRecord job = *log.state().job;
  job.result_type = SerializeType(*type_);
  log.AppendJob(job);
}

void ResultTypeSelector::CheckResults(ResultLog& log, MasterNode& node, TimePoint now) {
  if (!earlier_units_.empty()) AddEarlierResults(log.state());
  if (unchecked_units_.empty()) return;
  if (!type_) DecideType(log);
  if (!type_ || (now < next_check_time_ && !node.HasAllOutcomes(units_.back() + 1))) return;
  for (const auto& [type_id, units] : std::exchange(unchecked_units_, {})) {
    const TypePtr& type = GetType(log.state(), type_id);
    if (units.empty() || HaveSameSignature(*type, *type_)) continue;
    node.ReplaceByFailures(
        units.Intersect(log.state().saved_units),
        fmt::format("the result has the type {}, but the lowest unit that succeeded returned {}",
                    DescribeType(*type), DescribeType(*type_)));
    next_check_time_ = now + check_interval_;
    check_interval_ = std::min<Duration>(2 * check_interval_, 1h);
  }
}

}  // namespace metacomm
