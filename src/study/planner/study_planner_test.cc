// Runs the planner on seeded random studies, with a simulated log and stores, against a serial model.
#include "study/planner/study_planner.h"

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <cmath>
#include <random>
#include <variant>

#include "base/checksum.h"
#include "export/selection.h"
#include "study/planner/finality_planner.h"
#include "study/planner/provisional_members.h"

namespace metacomm {
namespace {

using Store = StageField::Store;
using Contact = PlannerSite::Contact;

constexpr uint32_t kValueColumn = 0, kYearColumn = 1, kBasinColumn = 2;
constexpr uint32_t kFieldCount = 3;  // A scalar and two files.
constexpr size_t kBasinCount = 3, kSiteCount = 3;
constexpr uint64_t kBlobSize = 100;

using Cells = std::array<int, 3>;

struct StagePlan {
  bool has_basin_table = false, is_grouped = false;
  std::array<Store, kFieldCount> stores{};
  std::vector<StageReference> references;
  std::vector<StudyCondition> conditions;
  std::optional<StageSelection> selection;
  uint64_t checksum = 1;
  std::optional<FieldId> priority_field;
};

struct StudySketch {
  std::vector<Cells> events;
  std::vector<StagePlan> stages;
  std::vector<StudySummary> summaries;
  bool allows_failures = false;
};

MemberTable BuildCellTable(const std::vector<Cells>& rows) {
  MemberTable table({"value", "year", "basin"});
  for (const Cells& row : rows) {
    const std::array texts{std::to_string(row[0]), std::to_string(row[1]), std::to_string(row[2])};
    table.AppendRow(std::array<std::string_view, 3>{texts[0], texts[1], texts[2]});
  }
  return table;
}

StudyDefinition BuildStudy(const StudySketch& sketch) {
  StudyDefinition study{.allows_failures = sketch.allows_failures, .summaries = sketch.summaries};
  const MemberTable events = BuildCellTable(sketch.events);
  const MemberTable basins = BuildCellTable({{1, 0, 0}, {5, 0, 1}, {9, 1, 2}});
  for (const StagePlan& plan : sketch.stages) {
    StageDefinition& stage = study.stages.emplace_back();
    stage.name = fmt::format("stage{}", study.stages.size() - 1);
    stage.job.members = stage.rows = plan.has_basin_table ? basins : events;
    stage.used_columns = {kValueColumn};
    stage.references = plan.references;
    for (StageReference& reference : stage.references) reference.is_argument = true;
    if (plan.priority_field) stage.references.push_back({.field = plan.priority_field});
    stage.conditions = plan.conditions;
    stage.selection = plan.selection;
    stage.checksum = plan.checksum;
    for (uint32_t index = 0; index < kFieldCount; ++index)
      stage.fields.push_back({.name = fmt::format("field{}", index), .store = plan.stores[index]});
    if (plan.is_grouped) {
      stage.group_column = kYearColumn;
      stage.job.members = MemberTable({"year"});
      const RowGroups groups(stage.rows, kYearColumn);
      for (uint64_t index = 0; index < groups.group_count(); ++index)
        stage.job.members.AppendRow(std::array{stage.rows.GetCell(groups.GetRows(index)[0], kYearColumn)});
      stage.references.push_back({.column_index = kValueColumn, .is_per_row = true, .is_argument = true});
    }
    for (const uint32_t index : stage.ListUpstreamStages()) {
      if (sketch.stages[index].is_grouped) stage.join_columns[index] = "year";
      if (sketch.stages[index].has_basin_table && !plan.has_basin_table) stage.join_columns[index] = "basin";
    }
  }
  IndexStudy(study);
  return study;
}

class SeededChoices {
 public:
  explicit SeededChoices(uint64_t seed) : engine_(seed) {}
  uint32_t PickBelow(size_t count) { return engine_() % count; }
  bool PickChance(uint32_t percent) { return PickBelow(100) < percent; }
  Cells PickEvent() {
    return {static_cast<int>(PickBelow(10)), static_cast<int>(PickBelow(5)),
            static_cast<int>(PickBelow(kBasinCount))};
  }

 private:
  std::mt19937_64 engine_;
};

StudyCondition MakeCondition(std::optional<FieldId> field, uint32_t threshold) {
  return {{.field = field, .column_index = kValueColumn}, Comparison(fmt::format("x>={}", threshold))};
}

StagePlan GenerateStage(const std::vector<StagePlan>& earlier, SeededChoices& random) {
  StagePlan plan{.has_basin_table = random.PickChance(15)};
  plan.is_grouped = !plan.has_basin_table && random.PickChance(20);
  for (uint32_t index = 1; index < kFieldCount; ++index)
    plan.stores[index] =
        std::array{Store::kMaster, Store::kSite, Store::kTemporary, Store::kTemporary}[random.PickBelow(4)];
  std::vector<uint32_t> sources;
  for (uint32_t index = 0; index < earlier.size(); ++index) {
    if (!plan.has_basin_table || earlier[index].has_basin_table) sources.push_back(index);
  }
  const auto pick_scalar = [&]() -> std::optional<FieldId> {
    if (sources.empty() || random.PickChance(20)) return std::nullopt;
    return FieldId{sources[random.PickBelow(sources.size())], 0};
  };
  for (uint32_t count = sources.empty() ? 0 : random.PickBelow(4); count > 0; --count) {
    plan.references.push_back(
        {.field = FieldId{sources[random.PickBelow(sources.size())], random.PickBelow(kFieldCount)},
         .is_optional = random.PickChance(40)});
  }
  while (random.PickChance(30)) plan.conditions.push_back(MakeCondition(pick_scalar(), random.PickBelow(5)));
  if (random.PickChance(35)) {
    plan.selection = {.is_highest = random.PickChance(50), .count = 1 + random.PickBelow(4)};
    if (random.PickChance(60)) plan.selection->group_column = kYearColumn;
    do {
      plan.selection->by.push_back({.field = pick_scalar(), .column_index = kValueColumn});
    } while (random.PickChance(35));
  }
  return plan;
}

StudySketch GenerateSketch(SeededChoices& random) {
  StudySketch sketch{.allows_failures = random.PickChance(50)};
  for (uint32_t count = 3 + random.PickBelow(30); count > 0; --count)
    sketch.events.push_back(random.PickEvent());
  for (uint32_t count = 2 + random.PickBelow(4); count > 0; --count)
    sketch.stages.push_back(GenerateStage(sketch.stages, random));
  for (uint32_t index = 0; index < sketch.stages.size(); ++index) {
    if (sketch.stages[index].stores[1] == Store::kMaster || !random.PickChance(25)) continue;
    StudySummary& summary = sketch.summaries.emplace_back(
        StudySummary{.name = fmt::format("summary{}", index), .field = {index, 1}});
    if (random.PickChance(40)) summary.conditions.push_back(MakeCondition(FieldId{index, 0}, 3));
    if (!sketch.stages[index].is_grouped && random.PickChance(40)) summary.maximum_by_column = kYearColumn;
  }
  return sketch;
}

// What one execution has read and written.
struct Execution {
  std::string inputs;
  bool has_failed = false;
  std::array<uint64_t, kFieldCount> digests{};
  SiteIndex site = 0;

  // One scalar in 11 is missing.
  double GetScalar() const { return digests[0] % 11 == 10 ? NAN : static_cast<double>(digests[0] % 11); }
};

struct ModelMember {
  MemberState state = MemberState::kWaiting;
  const Execution* execution = nullptr;
};
using ModelStages = std::vector<std::vector<ModelMember>>;

std::string DescribeInputs(const StageDefinition& stage, const std::vector<uint32_t>& rows,
                           const std::function<const Execution*(MemberId)>& find_execution) {
  std::string text = std::to_string(stage.checksum);
  if (stage.group_column) text += stage.rows.GetCell(rows.front(), kYearColumn);
  for (const uint32_t row : rows) {
    text += fmt::format(" | {}", stage.rows.GetCell(row, kValueColumn));
    for (const StageReference& reference : stage.references) {
      if (!reference.field || !reference.IsInput()) continue;
      const uint32_t source_stage = reference.field->stage_index;
      const Execution* source =
          find_execution({source_stage, static_cast<uint32_t>(stage.GetUpstreamUnit(source_stage, row))});
      text += source != nullptr ? fmt::format(" {}", source->digests[reference.field->field_index]) : " -";
    }
  }
  return text;
}

// The rules of docs/studies.md for one stage whose earlier stages have ended.
class SerialStageModel {
 public:
  SerialStageModel(const StudyDefinition& study, uint32_t stage_index, const ModelStages& earlier)
      : study_(study), stage_(study.stages[stage_index]), earlier_(earlier) {
    for (uint32_t row = 0; row < stage_.row_count(); ++row) states_.push_back(TestConditions(row));
    if (stage_.selection) {
      std::map<std::string_view, std::vector<uint32_t>> groups;
      for (uint32_t row = 0; row < stage_.row_count(); ++row)
        groups[stage_.selection->group_column ? stage_.rows.GetCell(row, kYearColumn) : ""].push_back(row);
      for (const auto& [name, rows] : groups) SelectRows(rows);
    }
    for (uint32_t row = 0; row < stage_.row_count(); ++row) {
      for (const StageReference& reference : stage_.references) {
        const MemberState state = reference.field ? GetSource(*reference.field, row).state : kCommitted;
        if (state != kSkipped || !reference.is_optional) states_[row] = Combine(states_[row], state);
      }
    }
  }

  // Returns kReady, kSkipped or kBlocked, and the rows that take part.
  std::pair<MemberState, std::vector<uint32_t>> DecideMember(uint32_t index) const {
    std::vector<uint32_t> rows;
    bool has_blocked_row = false;
    for (uint32_t row = 0; row < stage_.row_count(); ++row) {
      if (stage_.GetUnitOfRow(row) != index) continue;
      if (states_[row] == kReady) rows.push_back(row);
      has_blocked_row |= states_[row] == kBlocked;
    }
    if (has_blocked_row && (rows.empty() || !study_.allows_failures)) return {kBlocked, {}};
    return {rows.empty() ? kSkipped : kReady, rows};
  }

 private:
  using enum MemberState;

  static bool IsUndecided(MemberState state) { return state == kFailed || state == kBlocked; }
  static MemberState Combine(MemberState first, MemberState second) {
    if (first == kSkipped || second == kSkipped) return kSkipped;
    return IsUndecided(first) || IsUndecided(second) ? kBlocked : kReady;
  }
  const ModelMember& GetSource(FieldId field, uint32_t row) const {
    return earlier_[field.stage_index][stage_.GetUpstreamUnit(field.stage_index, row)];
  }
  std::pair<MemberState, double> GetNumber(const StudyOperand& operand, uint32_t row) const {
    if (!operand.field) return {kCommitted, std::stod(std::string(stage_.rows.GetCell(row, kValueColumn)))};
    const ModelMember& source = GetSource(*operand.field, row);
    return {source.state, source.state == kCommitted ? source.execution->GetScalar() : NAN};
  }
  MemberState TestConditions(uint32_t row) const {
    MemberState result = kReady;
    for (const StudyCondition& condition : stage_.conditions) {
      const auto [state, value] = GetNumber(condition.operand, row);
      const bool is_false = state == kCommitted && !condition.comparison.AcceptsNumber({value}, 0);
      result = Combine(result, is_false ? kSkipped : state);
    }
    return result;
  }
  void SelectRows(const std::vector<uint32_t>& rows) {
    const StageSelection& selection = *stage_.selection;
    std::set<uint32_t> undecided_rows, unbeaten_rows;
    for (const uint32_t row : rows) {
      for (const StudyOperand& operand : selection.by) {
        if (states_[row] == kBlocked ||
            (states_[row] == kReady && IsUndecided(GetNumber(operand, row).first)))
          undecided_rows.insert(row);
      }
    }
    for (const StudyOperand& operand : selection.by) {
      for (const uint32_t row : rows) {
        const double value = GetNumber(operand, row).second;
        const auto beats_row = [&](uint32_t other) {
          const double other_value = GetNumber(operand, other).second;
          return states_[other] == kReady && !undecided_rows.contains(other) &&
                 (other_value == value ? other < row
                                       : (selection.is_highest ? other_value > value : other_value < value));
        };
        const bool is_leading =
            !std::isnan(value) && std::cmp_less(std::ranges::count_if(rows, beats_row), selection.count);
        if (states_[row] != kSkipped && (is_leading || IsUndecided(GetNumber(operand, row).first)))
          unbeaten_rows.insert(row);
      }
    }
    const bool is_blocked = !study_.allows_failures && std::ranges::any_of(undecided_rows, [&](uint32_t row) {
      return unbeaten_rows.contains(row);
    });
    for (const uint32_t row : rows) {
      states_[row] = !unbeaten_rows.contains(row)                 ? kSkipped
                     : is_blocked || undecided_rows.contains(row) ? kBlocked
                                                                  : kReady;
    }
  }

  const StudyDefinition& study_;
  const StageDefinition& stage_;
  const ModelStages& earlier_;
  std::vector<MemberState> states_;
};

struct SimulationOptions {
  uint32_t failure_percent = 0;
  bool is_deterministic = true;
  uint64_t store_capacity = uint64_t{1} << 40;
  std::set<uint32_t> side_effect_stages;
  uint32_t variation_percent = 25;  // Of the fields, unless is_deterministic.
};

class StudySimulation {
 public:
  StudySimulation(StudySketch sketch, SeededChoices& random, SimulationOptions options)
      : sketch_(std::move(sketch)), random_(random), options_(std::move(options)) {
    sites_.resize(kSiteCount, {Contact::kReachable, 2, options_.store_capacity});
    RestartMaster();
  }

  void RestartMaster() {
    planner_.reset();
    graph_.reset();
    study_ = BuildStudy(sketch_);
    graph_.emplace(study_);
    planner_.emplace(*graph_, PlannerOptions{.fold_limits = {.batch_member_count = 4, .partial_count = 4},
                                             .max_added_count = 1 + random_.PickBelow(40)});
    planner_->SetSideEffectStages(options_.side_effect_stages);
    planner_->SetFinalResults(final_results_);
    for (const LoggedEvent& event : log_) {
      if (const auto* addition = std::get_if<LoggedAddition>(&event)) {
        planner_->AddLoggedUnits(addition->first_unit_id, Deserialize<StudyRecord>(addition->record),
                                 removed_units_);
      } else {
        DeliverOutcome(std::get<uint64_t>(event));
      }
    }
    planner_->FinishReplay(units_.size());
    planner_->DiscardUnits(discarded_units_);
  }

  // Returns false once the study has ended or stopped.
  bool RunStep() {
    LogFinality(ApplyCommands(*planner_, commands_, false));
    planner_->SetSites(sites_, {});
    if (random_.PickChance(20)) planner_->DeferUnits({0, units_.size()});
    ApplyPlan(planner_->PlanUnits(now_ += 1s));
    LogFinality(FinalizeResults(*planner_));
    CheckSavedResults();
    if (planner_->IsFinished() || !planner_->GetStopReason().empty()) return false;
    std::vector<uint64_t> open_units;
    RangeSet(0, units_.size()).Subtract(removed_units_).Subtract(ended_units_).ForEach([&](uint64_t unit_id) {
      open_units.push_back(unit_id);
    });
    for (uint32_t count = 1 + random_.PickBelow(4); count > 0 && !open_units.empty(); --count) {
      std::swap(open_units[random_.PickBelow(open_units.size())], open_units.back());
      RunUnit(open_units.back());
      open_units.pop_back();
    }
    return true;
  }

  void RunToEnd() {
    for (int step_count = 0; RunStep() && !testing::Test::HasFailure(); ++step_count)
      ASSERT_LT(step_count, 20'000);
  }

  // The master dies between the withdrawals of a plan and its additions.
  void CrashMaster() {
    LogFinality(ApplyCommands(*planner_, commands_, false));
    planner_->SetSites(sites_, {});
    const StudyPlan plan = planner_->PlanUnits(now_);
    if (random_.PickChance(50)) LogWithdrawals(plan);
    RestartMaster();
  }

  void RetryUnits(const RangeSet& units) {
    saved_digests_.clear();
    ++commands_.discard_position;
    discarded_units_.Insert(units.Subtract(removed_units_));
    removed_units_.Insert(units);
    planner_->DiscardUnits(units);
    DeleteBlobs(units);
  }
  void RetryRandomUnit() {
    if (!units_.empty()) RetryUnits(RangeSet::Of(random_.PickBelow(units_.size())));
  }
  void RetryFailures() {
    RangeSet units;
    for (const auto& [unit_id, execution] : executions_) {
      if (execution.has_failed) units.Insert(unit_id);
    }
    RetryUnits(units);
  }
  void EditStudy(const std::function<void(StudySketch&)>& edit) {
    saved_digests_.clear();
    ++commands_.acceptance_id;
    ResumeStudy(edit);
  }
  // Without --accept-changes.
  void ResumeStudy(const std::function<void(StudySketch&)>& edit) {
    ++commands_.job_checksum;
    edit(sketch_);
    RestartMaster();
  }
  void EraseRandomBlob() {
    if (!blobs_.empty()) blobs_.erase(std::next(blobs_.begin(), random_.PickBelow(blobs_.size())));
  }
  void SetContact(SiteIndex site, Contact contact, bool erases_store) {
    sites_[site].contact = contact;
    if (erases_store) std::erase_if(blobs_, [&](const auto& blob) { return blob.second == site; });
  }
  void SetStoreCapacity(uint64_t capacity) {
    for (PlannerSite& site : sites_) site.store_capacity = capacity;
  }

  // Each member has the model's state, and its result was computed from the final upstream results.
  // With `skips_blocked_summaries`, the caller must check those after it has unblocked them.
  void CheckAgainstModel(bool skips_blocked_summaries = false) const {
    ASSERT_TRUE(planner_->IsFinished()) << planner_->GetStopReason();
    ModelStages model;
    const auto find_execution = [&](MemberId id) { return model[id.stage_index][id.index].execution; };
    const auto is_provisional = FindProvisionalMembers(*planner_);
    for (uint32_t stage_index = 0; stage_index < study_.stages.size(); ++stage_index) {
      const SerialStageModel stage_model(study_, stage_index, model);
      std::vector<ModelMember> members;
      for (uint32_t index = 0; index < study_.stages[stage_index].unit_count(); ++index) {
        SCOPED_TRACE(fmt::format("stage {}, member {}", stage_index, index));
        const MemberTracker::Member& actual = planner_->members().GetMember({stage_index, index});
        const auto [state, rows] = stage_model.DecideMember(index);
        ModelMember& expected = members.emplace_back(ModelMember{state});
        if (state == MemberState::kReady) {
          ASSERT_TRUE(executions_.contains(actual.unit_id) && !removed_units_.Contains(actual.unit_id));
          if (options_.side_effect_stages.contains(stage_index)) {
            ASSERT_EQ(actual.unit_id, last_writers_.at({stage_index, index}));
          }
          ASSERT_FALSE(HasLaterWriter({stage_index, index}, actual.unit_id));
          const Execution& execution = executions_.at(actual.unit_id);
          ASSERT_EQ(execution.inputs, DescribeInputs(study_.stages[stage_index], rows, find_execution));
          expected = execution.has_failed ? ModelMember{MemberState::kFailed}
                                          : ModelMember{MemberState::kCommitted, &execution};
        }
        ASSERT_EQ(actual.state, expected.state);
        ASSERT_FALSE(is_provisional[stage_index][index]);
      }
      model.push_back(std::move(members));
    }
    for (size_t index = 0; index < study_.summaries.size(); ++index)
      CheckSummary(index, model, skips_blocked_summaries && IsSummaryBlocked(study_.summaries[index]));
  }
  // A blocked summary has no file. It keeps the partials of its blocked results, but cannot read them.
  bool IsSummaryBlocked(const StudySummary& summary) const {
    const uint32_t stage_index = summary.field.stage_index;
    for (uint32_t index = 0; index < study_.stages[stage_index].unit_count(); ++index) {
      const MemberTracker::Member& member = planner_->members().GetMember({stage_index, index});
      if (!study_.allows_failures && member.state == MemberState::kBlocked &&
          member.outcome == MemberTracker::Member::Outcome::kResult)
        return true;
    }
    return false;
  }
  bool HasBlockedSummary() const {
    return std::ranges::any_of(study_.summaries,
                               [&](const auto& summary) { return IsSummaryBlocked(summary); });
  }

  uint64_t CountTemporaryBlobs() const {
    return std::ranges::count_if(blobs_, [&](const auto& blob) {
      const PlannedUnit& unit = units_[blob.first.first];
      return unit.kind != PlannedUnit::Kind::kFold &&
             study_.GetField({unit.member.stage_index, blob.first.second}).store == Store::kTemporary;
    });
  }
  uint64_t CountUnits(PlannedUnit::Kind kind) const {
    return std::ranges::count(units_, kind, &PlannedUnit::kind);
  }
  uint64_t CountMemberUnits(MemberId member) const {
    return std::ranges::count_if(units_, [&](const PlannedUnit& unit) {
      return unit.kind != PlannedUnit::Kind::kFold && unit.member == member;
    });
  }
  uint64_t CountMembers(MemberState state) const {
    uint64_t count = 0;
    for (uint32_t index = 0; index < study_.stages.size(); ++index)
      count += planner_->members().CountMembers(index, state);
    return count;
  }
  uint64_t peak_store_size() const { return peak_blob_count_ * kBlobSize; }
  const StudyPlanner& planner() const { return *planner_; }
  SimulationOptions& options() { return options_; }

 private:
  struct LoggedAddition {
    uint64_t first_unit_id = 0;
    SharedBytes record;
  };
  struct SavedResult {
    std::array<uint64_t, kFieldCount> digests{};
    uint64_t input_hash = 0, job_checksum = 0, unit_id = 0;
  };
  using LoggedEvent = std::variant<LoggedAddition, uint64_t>;  // Or the outcome of a unit.
  using BlobKey = std::pair<uint64_t, uint32_t>;               // The unit and the field.

  void DeleteBlobs(const RangeSet& units) {
    std::erase_if(blobs_, [&](const auto& blob) { return units.Contains(blob.first.first); });
  }

  void LogFinality(const std::optional<FinalityRecord>& record) {
    if (!record) return;
    ASSERT_TRUE(final_results_.AllowsRecord(*record, commands_));
    final_results_.ApplyRecord(*record);
  }

  void LogWithdrawals(const StudyPlan& plan) {
    LogFinality(plan.restorations);
    ASSERT_EQ(final_results_.final_units.Intersect(plan.withdrawn_units), RangeSet());
    removed_units_.Insert(plan.withdrawn_units);
    discarded_units_ = {};
  }

  void ApplyPlan(const StudyPlan& plan) {
    ASSERT_EQ(plan.first_unit_id, units_.size());
    LogWithdrawals(plan);
    DeleteBlobs(removed_units_);
    log_.emplace_back(LoggedAddition{plan.first_unit_id, Serialize(plan.record)});
    auto fold_plan = plan.record.fold_plans.begin();
    for (const PlannedUnit& unit : plan.record.units) {
      const uint64_t unit_id = units_.size();
      units_.push_back(unit);
      if (unit.kind == PlannedUnit::Kind::kFold) {
        fold_plans_[unit_id] = *fold_plan++;
      } else if (!removed_units_.Contains(unit_id)) {
        last_writers_[unit.member] = unit_id;
        PrepareInput(unit_id, unit.member);
      }
    }
    for (const auto& [field, units] : plan.record.releases)
      units.ForEach([&, index = field.field_index](uint64_t unit_id) { blobs_.erase({unit_id, index}); });
  }

  // A site keeps the input that it was given first.
  void PrepareInput(uint64_t unit_id, MemberId member) {
    ASSERT_TRUE(planner_->CanRunUnit(unit_id));
    const StageDefinition& stage = study_.stages[member.stage_index];
    const std::vector<uint32_t> rows = planner_->members().ListPassingRows(member);
    const auto find_unit = [&](MemberId id) {
      const MemberTracker::Member& source = planner_->members().GetMember(id);
      return source.state == MemberState::kCommitted ? source.unit_id : kNoUnit;
    };
    input_texts_[unit_id] = DescribeInputs(stage, rows, [&](MemberId id) {
      return find_unit(id) == kNoUnit ? nullptr : &executions_.at(find_unit(id));
    });
    for (const FieldId field : graph_->GetNode(member.stage_index).stored_inputs) {
      for (const uint32_t row : rows) {
        const uint32_t source = find_unit(graph_->GetSource({member.stage_index, row}, field.stage_index));
        if (source != kNoUnit) input_blobs_[unit_id].emplace_back(source, field.field_index);
      }
    }
  }

  bool FetchBlobs(const std::vector<BlobKey>& keys) {
    return std::ranges::all_of(keys, [&](const BlobKey& key) {
      const auto blob = blobs_.find(key);
      if (blob == blobs_.end()) planner_->HandleLostField(key.first, key.second);
      return blob != blobs_.end() && sites_[blob->second].contact == Contact::kReachable;
    });
  }

  void RunUnit(uint64_t unit_id) {
    const bool is_fold = units_[unit_id].kind == PlannedUnit::Kind::kFold;
    const std::optional<SiteIndex> preferred_site = planner_->FindPreferredSite(unit_id);
    const SiteIndex site = preferred_site && (is_fold || random_.PickChance(80))
                               ? *preferred_site
                               : random_.PickBelow(kSiteCount);
    if (sites_[site].contact != Contact::kReachable) return;
    if (!(is_fold ? RunFold(unit_id, site) : RunMember(unit_id, site))) return;
    peak_blob_count_ = std::max<uint64_t>(peak_blob_count_, blobs_.size());
    ended_units_.Insert(unit_id);
    log_.emplace_back(unit_id);
    DeliverOutcome(unit_id);
  }

  bool RunMember(uint64_t unit_id, SiteIndex site) {
    if (!FetchBlobs(input_blobs_[unit_id])) return false;
    const MemberId member = units_[unit_id].member;
    Execution& execution = executions_[unit_id] = {
        input_texts_.at(unit_id), random_.PickChance(options_.failure_percent), {}, site};
    for (uint32_t index = 0; index < kFieldCount && !execution.has_failed; ++index) {
      const bool varies = !options_.is_deterministic && random_.PickChance(options_.variation_percent);
      // Few values, so that another input often gives the same output.
      execution.digests[index] =
          ComputeChecksum(AsBytes(
              fmt::format("{} {} {} {}", execution.inputs, member.index, index, varies ? unit_id : 0))) %
          (index == 2 ? 2 : 1100);
      if (study_.GetField({member.stage_index, index}).store != Store::kMaster)
        blobs_[{unit_id, index}] = site;
    }
    return true;
  }

  bool RunFold(uint64_t unit_id, SiteIndex site) {
    const FoldPlan& plan = fold_plans_.at(unit_id);
    std::vector<BlobKey> keys;
    keys.reserve(plan.member_unit_ids.size() + plan.input_unit_ids.size());
    for (const uint64_t member_unit_id : plan.member_unit_ids) keys.emplace_back(member_unit_id, 1);
    for (const uint64_t input_unit_id : plan.input_unit_ids) keys.emplace_back(input_unit_id, 0);
    if (!FetchBlobs(keys)) return false;
    executions_[unit_id].site = site;
    if (plan.kind != FoldPlan::Kind::kTransfer) blobs_[{unit_id, 0}] = site;
    return true;
  }

  void DeliverOutcome(uint64_t unit_id) {
    const Execution& execution = executions_.at(unit_id);
    if (fold_plans_.contains(unit_id))
      return planner_->HandleFoldResult(unit_id, {execution.site, kBlobSize});
    if (execution.has_failed) return planner_->HandleFailure(unit_id, "failed");
    const uint32_t stage_index = units_[unit_id].member.stage_index;
    ResultFacts facts{execution.site};
    for (uint32_t index = 0; index < kFieldCount; ++index) {
      const bool is_stored = study_.GetField({stage_index, index}).store != Store::kMaster;
      facts.fields.push_back({execution.digests[index], is_stored ? kBlobSize : 0});
    }
    for (const StudyCondition* condition : graph_->GetNode(stage_index).tested_conditions)
      facts.condition_outcomes.push_back(condition->comparison.AcceptsNumber({execution.GetScalar()}, 0));
    facts.ranked_keys.resize(graph_->GetNode(stage_index).ranked_operands.size(), execution.GetScalar());
    planner_->HandleResult(unit_id, facts);
  }

  // A temporary field that nothing reads is no part of what users can see.
  std::array<uint64_t, kFieldCount> ListVisibleDigests(uint32_t stage_index, uint64_t unit_id) const {
    std::array<uint64_t, kFieldCount> digests = executions_.at(unit_id).digests;
    for (uint32_t index = 0; index < kFieldCount; ++index) {
      if (study_.GetField({stage_index, index}).store == Store::kTemporary &&
          std::ranges::count(graph_->GetNode(stage_index).referenced_fields, index) == 0)
        digests[index] = 0;
    }
    return digests;
  }

  // Whether a source of the member, which has side effects, has a later result than the unit.
  bool HasLaterWriter(MemberId member, uint64_t unit_id) const {
    bool has_later_writer = false;
    for (const uint32_t stage_index : graph_->GetNode(member.stage_index).upstream_stages) {
      if (!options_.side_effect_stages.contains(stage_index)) continue;
      for (const uint32_t row : planner_->members().ListPassingRows(member)) {
        const MemberTracker::Member& source =
            planner_->members().GetMember(graph_->GetSource({member.stage_index, row}, stage_index));
        has_later_writer |= source.state == MemberState::kCommitted && source.unit_id > unit_id;
      }
    }
    return has_later_writer;
  }

  // Only a retry or an accepted change replaces a saved result. Another command may change a row's inputs or
  // its selection.
  void CheckSavedResult(MemberId id, bool is_provisional) {
    using enum MemberState;
    const MemberTracker::Member& member = planner_->members().GetMember(id);
    const auto earlier = saved_digests_.find(id);
    if (earlier == saved_digests_.end()) {
      if (member.state != kCommitted || is_provisional) return;
      ASSERT_TRUE(final_results_.final_units.Contains(member.unit_id));
      saved_digests_[id] = {ListVisibleDigests(id.stage_index, member.unit_id), member.input_hash,
                            commands_.job_checksum, member.unit_id};
      return;
    }
    const SavedResult& saved = earlier->second;
    if (saved.job_checksum != commands_.job_checksum) {
      if (member.state == kSkipped || HasLaterWriter(id, saved.unit_id) ||
          (member.state != kWaiting && member.state != kBlocked &&
           planner_->members().ComputeInputHash(id) != saved.input_hash)) {
        saved_digests_.erase(earlier);
        return;
      }
    } else {
      ASSERT_EQ(member.state, kCommitted);
    }
    ASSERT_EQ(member.outcome, MemberTracker::Member::Outcome::kResult);
    ASSERT_EQ(ListVisibleDigests(id.stage_index, member.unit_id), saved.digests);
  }

  void CheckSavedResults() {
    const MemberMask is_provisional = FindProvisionalMembers(*planner_);
    for (uint32_t stage_index = 0; stage_index < study_.stages.size(); ++stage_index) {
      for (uint32_t index = 0; index < study_.stages[stage_index].unit_count(); ++index)
        ASSERT_NO_FATAL_FAILURE(CheckSavedResult({stage_index, index}, is_provisional[stage_index][index]))
            << stage_index << " " << index;
    }
  }

  void AddFoldedMembers(uint64_t unit_id, std::multimap<uint32_t, uint64_t>& digests) const {
    const FoldPlan& plan = fold_plans_.at(unit_id);
    for (const uint64_t member_unit_id : plan.member_unit_ids)
      digests.emplace(units_[member_unit_id].member.index, executions_.at(member_unit_id).digests[1]);
    for (const uint64_t input_unit_id : plan.input_unit_ids) AddFoldedMembers(input_unit_id, digests);
  }

  void CheckSummary(size_t summary_index, const ModelStages& model, bool is_blocked) const {
    const StudySummary& summary = study_.summaries[summary_index];
    std::multimap<uint32_t, uint64_t> expected, actual;
    for (uint32_t index = 0; const ModelMember& member : model[summary.field.stage_index]) {
      if (member.execution != nullptr && (summary.conditions.empty() || member.execution->GetScalar() >= 3))
        expected.emplace(index, member.execution->digests[1]);
      ++index;
    }
    for (const auto& chunks : planner_->summaries().planner().ListPartialsAtMaster(summary_index))
      AddFoldedMembers(chunks.front(), actual);
    if (is_blocked) {
      ASSERT_TRUE(std::ranges::includes(expected, actual)) << summary.name;
      return;
    }
    ASSERT_EQ(actual, expected) << summary.name;
  }

  StudySketch sketch_;
  SeededChoices& random_;
  SimulationOptions options_;
  StudyDefinition study_;
  std::optional<StudyGraph> graph_;
  std::optional<StudyPlanner> planner_;
  std::vector<PlannerSite> sites_;
  TimePoint now_;
  std::vector<LoggedEvent> log_;
  std::vector<PlannedUnit> units_;
  RangeSet removed_units_, ended_units_;
  std::map<uint64_t, FoldPlan> fold_plans_;
  std::map<uint64_t, std::string> input_texts_;
  std::map<uint64_t, std::vector<BlobKey>> input_blobs_;
  std::map<uint64_t, Execution> executions_;
  std::map<BlobKey, SiteIndex> blobs_;
  uint64_t peak_blob_count_ = 0;
  std::map<MemberId, uint64_t> last_writers_;  // A unit may begin to write once it is added.
  std::map<MemberId, SavedResult> saved_digests_;
  CommandStamp commands_;
  FinalResults final_results_;
  RangeSet discarded_units_;  // And not withdrawn yet.
};

void ForEachSeed(uint64_t count, const std::function<void(SeededChoices&)>& run) {
  for (uint64_t seed = 0; seed < count && !testing::Test::HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    SeededChoices random(seed);
    run(random);
  }
}

void InjectLoss(StudySimulation& simulation, SeededChoices& random) {
  if (random.PickChance(4)) simulation.CrashMaster();
  if (random.PickChance(8)) simulation.EraseRandomBlob();
  if (!random.PickChance(8)) return;
  const Contact contact = std::array{Contact::kReachable, Contact::kReachable, Contact::kSilent,
                                     Contact::kLost}[random.PickBelow(4)];
  simulation.SetContact(1 + random.PickBelow(kSiteCount - 1), contact, random.PickChance(20));
}

void InjectCommand(StudySimulation& simulation, SeededChoices& random) {
  if (random.PickChance(4)) simulation.RetryRandomUnit();
  if (random.PickChance(2)) simulation.RetryFailures();
  if (!random.PickChance(3)) return;
  simulation.EditStudy([&](StudySketch& sketch) {
    StagePlan& stage = sketch.stages[random.PickBelow(sketch.stages.size())];
    switch (random.PickBelow(4)) {
      case 0:
        return sketch.events.push_back(random.PickEvent());
      case 1:
        sketch.events[random.PickBelow(sketch.events.size())] = random.PickEvent();
        return;
      case 2:
        ++stage.checksum;
        return;
      default:
        stage.conditions = {MakeCondition(std::nullopt, random.PickBelow(4))};
    }
  });
}

// Follows the advice of a study whose data cannot be restored.
void FollowStopAdvice(StudySimulation& simulation, bool accepts_changes) {
  for (int count = 0; count < 200 && !testing::Test::HasFailure(); ++count) {
    simulation.RunToEnd();
    const std::string reason = simulation.planner().GetStopReason();
    if (reason.ends_with("--accept-changes")) {
      ASSERT_TRUE(accepts_changes) << reason;
      simulation.EditStudy([](StudySketch&) {});
      continue;
    }
    const size_t offset = reason.find("--stage stage");
    if (offset == std::string::npos) break;
    const auto stage_index = static_cast<uint32_t>(std::stoul(reason.substr(offset + 13)));
    const size_t list_offset = reason.find("--units ") + 8;
    RangeSet units;
    ParseUnitList(reason.substr(list_offset, reason.rfind('`') - list_offset), UINT32_MAX)
        .ForEach([&](uint32_t index) {
          units.Insert(simulation.planner().members().GetMember({stage_index, index}).unit_id);
        });
    simulation.RetryUnits(units);
  }
}

// Without `accepts_changes`, a stop that advises --accept-changes is a failure.
void FinishAfterFaults(StudySimulation& simulation, SeededChoices& random, bool accepts_changes = false) {
  simulation.SetContact(1, Contact::kReachable, false);
  simulation.SetContact(2, random.PickChance(50) ? Contact::kReachable : Contact::kLost, false);
  FollowStopAdvice(simulation, accepts_changes);
  if (!testing::Test::HasFailure()) simulation.CheckAgainstModel(true);
  if (testing::Test::HasFailure() || !simulation.HasBlockedSummary()) return;
  simulation.ResumeStudy([](StudySketch& sketch) { sketch.allows_failures = true; });
  FollowStopAdvice(simulation, accepts_changes);
  if (!testing::Test::HasFailure()) simulation.CheckAgainstModel();
}

TEST(StudyPlannerTest, RunsEachMemberOnceAndReleasesAllTemporaryData) {
  ForEachSeed(300, [](SeededChoices& random) {
    StudySimulation simulation(GenerateSketch(random), random, {.is_deterministic = false});
    while (simulation.RunStep()) {
      if (random.PickChance(5)) simulation.CrashMaster();
    }
    simulation.CheckAgainstModel();
    EXPECT_EQ(simulation.CountUnits(PlannedUnit::Kind::kMember),
              simulation.CountMembers(MemberState::kCommitted));
    EXPECT_EQ(simulation.CountUnits(PlannedUnit::Kind::kRepetition), 0);
    EXPECT_EQ(simulation.CountTemporaryBlobs(), 0);
  });
}

TEST(StudyPlannerTest, BlocksRowsUntilFailuresAreRetried) {
  ForEachSeed(500, [](SeededChoices& random) {
    StudySimulation simulation(GenerateSketch(random), random, {.failure_percent = 10});
    simulation.RunToEnd();
    simulation.CheckAgainstModel();
    simulation.options().failure_percent = 0;
    simulation.RetryFailures();
    simulation.RunToEnd();
    simulation.CheckAgainstModel();
    EXPECT_EQ(simulation.CountMembers(MemberState::kBlocked), 0);
  });
}

TEST(StudyPlannerTest, KeepsSavedResultsThroughLosses) {
  ForEachSeed(500, [](SeededChoices& random) {
    StudySimulation simulation(GenerateSketch(random), random, {random.PickBelow(2) * 5, false});
    for (int count = 0; count < 150 && simulation.RunStep(); ++count) InjectLoss(simulation, random);
    FinishAfterFaults(simulation, random);
  });
}

TEST(StudyPlannerTest, ReplacesEachJoinedMemberAtMostTwiceAfterARetry) {
  ForEachSeed(100, [](SeededChoices& random) {
    const std::array stores{Store::kMaster, Store::kTemporary, Store::kTemporary};
    StudySketch sketch{
        .stages = {{.has_basin_table = true, .stores = stores},
                   {.stores = stores, .references = {{.field = FieldId{0, 1}}}},
                   {.is_grouped = true, .stores = stores, .references = {{.field = FieldId{1, 1}}}}},
        .summaries = {{.name = "events", .field = {1, 1}}, {.name = "years", .field = {2, 1}}}};
    for (int count = 0; count < 20; ++count) sketch.events.push_back(random.PickEvent());
    SimulationOptions options{.is_deterministic = false, .variation_percent = 100};
    if (random.PickChance(30)) options.side_effect_stages = {0};
    StudySimulation simulation(sketch, random, options);
    simulation.RunToEnd();
    simulation.RetryUnits(RangeSet::Of(simulation.planner().members().GetMember({1, 0}).unit_id));
    simulation.RunToEnd();
    simulation.CheckAgainstModel();
    for (uint32_t index = 0; index < kBasinCount; ++index)
      EXPECT_LE(simulation.CountMemberUnits({0, index}), 3);
    EXPECT_EQ(simulation.CountTemporaryBlobs(), 0);
  });
}

TEST(StudyPlannerTest, BoundsTheReplacementsOfVaryingMembersInSmallStores) {
  constexpr uint32_t kRowCount = 150;
  ForEachSeed(8, [&](SeededChoices& random) {
    const std::array stores{Store::kMaster, Store::kTemporary, Store::kTemporary};
    StudySketch sketch{
        .stages = {{.stores = stores},
                   {.stores = stores, .references = {{.field = FieldId{0, 1}}}},
                   {.is_grouped = true, .stores = stores, .references = {{.field = FieldId{1, 1}}}}},
        .summaries = {{.name = "events", .field = {1, 1}}, {.name = "years", .field = {2, 1}}}};
    for (int index = 0; std::cmp_less(index, kRowCount); ++index)
      sketch.events.push_back({index % 10, index / 4, 0});
    StudySimulation simulation(
        sketch, random,
        {.is_deterministic = false, .store_capacity = 30 * kBlobSize, .variation_percent = 100});
    simulation.RunToEnd();
    RangeSet units;
    for (uint32_t index = 0; index < kRowCount; index += 20)
      units.Insert(simulation.planner().members().GetMember({0, index}).unit_id);
    simulation.RetryUnits(units);
    simulation.RunToEnd();
    for (uint32_t index = 0; index < kRowCount; ++index)
      ASSERT_LE(simulation.CountMemberUnits({0, index}), 16);
    if (!simulation.planner().IsFinished()) {
      EXPECT_THAT(simulation.planner().GetStopReason(), testing::HasSubstr("larger store_size"));
      simulation.SetStoreCapacity(1000 * kBlobSize);
      simulation.RestartMaster();
      simulation.RunToEnd();
    }
    simulation.CheckAgainstModel();
    EXPECT_EQ(simulation.CountTemporaryBlobs(), 0);
  });
}

TEST(StudyPlannerTest, SavedUnitWithSideEffectsIsTheLastWriterOfItsFiles) {
  ForEachSeed(500, [](SeededChoices& random) {
    SimulationOptions options{random.PickBelow(2) * 5, random.PickChance(50)};
    options.side_effect_stages = {random.PickBelow(2), random.PickBelow(5)};
    StudySimulation simulation(GenerateSketch(random), random, options);
    const bool has_commands = random.PickChance(50);
    for (int count = 0; count < 150 && !HasFailure(); ++count) {
      simulation.RunStep();
      InjectLoss(simulation, random);
      if (has_commands) InjectCommand(simulation, random);
    }
    // After its commands and losses, seed 351 needs deleted data of a saved row with side effects.
    FinishAfterFaults(simulation, random, has_commands);
  });
}

TEST(StudyPlannerTest, EqualsANewRunAfterLossesRetriesEditsAndAppends) {
  ForEachSeed(400, [](SeededChoices& random) {
    StudySimulation simulation(GenerateSketch(random), random,
                               {random.PickBelow(2) * 5, random.PickChance(50)});
    for (int count = 0; count < 150; ++count) {
      simulation.RunStep();
      if (HasFailure()) return;
      InjectLoss(simulation, random);
      InjectCommand(simulation, random);
    }
    FinishAfterFaults(simulation, random);
  });
}

// Some stages get a second summary, with other groups.
StudySketch GenerateSummarizedSketch(SeededChoices& random) {
  StudySketch sketch = GenerateSketch(random);
  for (const StudySummary& summary : std::vector(sketch.summaries)) {
    if (sketch.stages[summary.field.stage_index].is_grouped) continue;
    StudySummary& second = sketch.summaries.emplace_back(StudySummary{summary.name + "b", summary.field});
    if (!summary.maximum_by_column) second.maximum_by_column = kYearColumn;
  }
  return sketch;
}

TEST(StudyPlannerTest, KeepsSavedResultsThroughAppendsAndOtherResumes) {
  ForEachSeed(600, [](SeededChoices& random) {
    SimulationOptions options{random.PickBelow(2) * 5, random.PickChance(25)};
    if (random.PickChance(20)) options.side_effect_stages = {random.PickBelow(2)};
    StudySimulation simulation(GenerateSummarizedSketch(random), random, options);
    const bool has_losses = random.PickChance(50);
    for (int count = 0; count < 200 && !HasFailure(); ++count) {
      simulation.RunStep();
      if (has_losses) InjectLoss(simulation, random);
      if (random.PickChance(3))
        simulation.ResumeStudy([&](StudySketch& sketch) { sketch.events.push_back(random.PickEvent()); });
      if (random.PickChance(2))
        simulation.ResumeStudy([](StudySketch& sketch) { sketch.allows_failures = !sketch.allows_failures; });
    }
    FinishAfterFaults(simulation, random, true);
  });
}

TEST(StudyPlannerTest, SuspectedSiteStopsNoStudyAndReplacesNoSavedResult) {
  ForEachSeed(500, [](SeededChoices& random) {
    SimulationOptions options{.is_deterministic = false};
    if (random.PickChance(30)) options.side_effect_stages = {random.PickBelow(2)};
    StudySimulation simulation(GenerateSummarizedSketch(random), random, options);
    for (int count = 0; count < 150 && !HasFailure(); ++count) {
      simulation.RunStep();
      ASSERT_EQ(simulation.planner().GetStopReason(), "");
      if (random.PickChance(10)) {
        simulation.SetContact(1 + random.PickBelow(kSiteCount - 1),
                              random.PickChance(50) ? Contact::kSuspected : Contact::kReachable, false);
      }
    }
    for (const SiteIndex site : {1, 2}) simulation.SetContact(site, Contact::kReachable, false);
    simulation.RunToEnd();
    simulation.CheckAgainstModel();
  });
}

// Each year's rows are far apart in the table, and the second stage needs all of their first fields.
StudySketch MakeGroupedSketch(int year_count, int rows_per_year, Store store) {
  StudySketch sketch;
  for (int index = 0; index < year_count * rows_per_year; ++index)
    sketch.events.push_back({index, index % year_count, 0});
  sketch.stages = {{.stores = {Store::kMaster, store}},
                   {.is_grouped = true, .references = {{.field = FieldId{0, 1}}}}};
  return sketch;
}

TEST(StudyPlannerTest, RepeatsOnlyMembersWhoseInputsChange) {
  SeededChoices random(1);
  StudySimulation simulation(MakeGroupedSketch(5, 4, Store::kMaster), random, {});
  simulation.RunToEnd();
  simulation.RetryUnits(RangeSet::Of(0));
  simulation.RunToEnd();
  EXPECT_EQ(simulation.planner().unit_count(), 25 + 1);
  simulation.EditStudy([](StudySketch& sketch) { sketch.events[7][kBasinColumn] = 1; });
  simulation.RunToEnd();
  EXPECT_EQ(simulation.planner().unit_count(), 26);
  simulation.EditStudy([](StudySketch& sketch) { sketch.events[7][kValueColumn] = 100; });
  simulation.RunToEnd();
  EXPECT_EQ(simulation.planner().unit_count(), 26 + 2);
  simulation.CheckAgainstModel();
}

TEST(StudyPlannerTest, RetryCoversOnlyWhatItsRowsNeed) {
  SeededChoices random(1);
  StudySimulation simulation(MakeGroupedSketch(2, 2, Store::kTemporary), random,
                             {.is_deterministic = false, .variation_percent = 100});
  const auto get_unit = [&](MemberId member) {
    return simulation.planner().members().GetMember(member).unit_id;
  };
  simulation.RunToEnd();
  const uint32_t first_unit_id = get_unit({0, 0}), second_unit_id = get_unit({0, 1});
  simulation.ResumeStudy([](StudySketch& sketch) { sketch.events.push_back({9, 0, 0}); });
  simulation.RetryUnits(RangeSet::Of(get_unit({1, 1})));
  simulation.RunToEnd();
  EXPECT_THAT(simulation.planner().GetStopReason(), testing::EndsWith("--accept-changes"));
  EXPECT_EQ(get_unit({0, 0}), first_unit_id);
  EXPECT_NE(get_unit({0, 1}), second_unit_id);
  simulation.EditStudy([](StudySketch&) {});
  simulation.RunToEnd();
  simulation.CheckAgainstModel();
}

TEST(StudyPlannerTest, FieldOfAResourceRepeatsNothing) {
  SeededChoices random(1);
  StudySimulation simulation({.events = std::vector<Cells>(4), .stages = {{}, {}}}, random,
                             {.is_deterministic = false, .variation_percent = 100});
  simulation.RunToEnd();
  simulation.ResumeStudy([](StudySketch& sketch) { sketch.stages[1].priority_field = {0, 0}; });
  simulation.RetryUnits(RangeSet::Of(simulation.planner().members().GetMember({0, 0}).unit_id));
  simulation.RunToEnd();
  simulation.CheckAgainstModel();
  EXPECT_EQ(simulation.planner().unit_count(), 8 + 1);
}

TEST(StudyPlannerTest, FinishesGroupsInStoresThatHoldAFractionOfTheData) {
  ForEachSeed(20, [](SeededChoices& random) {
    StudySimulation simulation(MakeGroupedSketch(40, 10, Store::kTemporary), random,
                               {.store_capacity = 4 * kBlobSize});
    simulation.RunToEnd();
    simulation.CheckAgainstModel();
    EXPECT_LE(simulation.peak_store_size(), kSiteCount * 4 * kBlobSize);
  });
}

TEST(StudyPlannerTest, NamesTheFieldThatFillsTheStoresAndContinuesInLargerOnes) {
  SeededChoices random(1);
  StudySimulation simulation(MakeGroupedSketch(2, 20, Store::kTemporary), random,
                             {.store_capacity = 4 * kBlobSize});
  simulation.RunToEnd();
  EXPECT_THAT(simulation.planner().GetStopReason(), testing::HasSubstr("stage0.field1 takes 1200 bytes"));
  simulation.SetStoreCapacity(10 * kBlobSize);
  simulation.RestartMaster();
  simulation.RunToEnd();
  simulation.CheckAgainstModel();
}

TEST(StudyPlannerTest, SkipsABeatenRowBeforeItsGroupHasEnded) {
  StudySketch sketch{.events = std::vector<Cells>(3)};
  sketch.stages = {{.stores = {Store::kMaster, Store::kTemporary}},
                   {.references = {{.field = FieldId{0, 1}}},
                    .selection = StageSelection{.count = 1, .by = {{.field = FieldId{0, 0}}}}}};
  const StudyDefinition study = BuildStudy(sketch);
  const StudyGraph graph(study);
  StudyPlanner planner(graph);
  planner.FinishReplay(0);
  planner.SetSites({{Contact::kReachable, 8}}, {});
  ASSERT_EQ(planner.PlanUnits({}).record.units.size(), 3);
  for (const uint64_t unit_id : {0, 1})
    planner.HandleResult(unit_id, {0, {{}, {1, kBlobSize}, {}}, {}, {static_cast<long double>(unit_id)}});
  const StudyPlan plan = planner.PlanUnits({});
  EXPECT_EQ(planner.members().GetMember({1, 0}).state, MemberState::kSkipped);
  EXPECT_EQ(planner.members().GetMember({1, 1}).state, MemberState::kWaiting);
  EXPECT_EQ(plan.record.releases, (FieldReleases{{{0, 1}, RangeSet::Of(0)}}));
  // Row 1 may come out lower if its data is lost, and row 0 is then needed again.
  EXPECT_TRUE(FindProvisionalMembers(planner)[0][0]);
}

}  // namespace
}  // namespace metacomm
