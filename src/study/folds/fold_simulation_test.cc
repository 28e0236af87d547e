// Runs the production planner and folds on seeded members, stores and a log, under faults. Whenever the
// planner calls the summary complete, its partials must give the bytes of one fold of the current members.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <random>

#include "base/text.h"
#include "datatype/field_attributes.h"
#include "study/folds/fold_runner.h"
#include "study/folds/study_folds.h"

namespace metacomm {
namespace {

constexpr SiteIndex kSimulatedSiteCount = 3;
using SimulatedState = SummaryMember::State;

class SimulatedStores : public BlobReader {
 public:
  void ReadRange(const BlobReference& reference, uint64_t offset, uint64_t size,
                 const std::function<void(ByteView)>& consume) override {
    const auto blob = blobs.find(reference);
    if (blob == blobs.end()) throw BlobUnavailable(ErrorCode::kNotFound, reference, "lost or damaged");
    if (reference.site != reading_site) foreign_blobs.insert(reference);
    consume(blob->second.view().subspan(offset, size));
  }

  UpstreamResult StoreResult(uint64_t unit_id, SiteIndex site, const TypePtr& type, Bytes packed) {
    if (!HasStoredFields(*type)) return {type, std::move(packed)};
    const TypePtr logged_type = StoreFields(*type, packed, MakeWriter(unit_id, site));
    return {logged_type, std::move(packed)};
  }

  BlobWriter MakeWriter(uint64_t unit_id, SiteIndex site) {
    return [=, this](BlobId id, const std::string&, const SharedBytes& contents) {
      id.unit_id = unit_id;
      blobs[{id, site}] = contents;
      return BlobReference{id, site};
    };
  }

  void ReleaseUnit(uint64_t unit_id) {
    std::erase_if(blobs, [&](const auto& blob) { return blob.first.id.unit_id == unit_id; });
  }

  std::map<BlobReference, SharedBytes> blobs;
  SiteIndex reading_site = 0;
  std::set<BlobReference> foreign_blobs;  // That were read across a link.
};

struct FoldScenario {
  uint64_t member_count = 0;
  uint64_t group_count = 0;  // 0 without maximum_by.
  bool has_faults = false;
  FoldLimits limits;
};

class FoldSimulation {
 public:
  FoldSimulation(uint64_t seed, const FoldScenario& scenario) : random_(seed), scenario_(scenario) {
    study_.stages.resize(1);
    study_.stages[0].fields = {{.name = "depth", .store = StageField::Store::kTemporary}};
    StudySummary& summary = study_.summaries.emplace_back();
    summary.name = "hazard";
    summary.weight_column = 1;
    summary.definition = {.thresholds = {0.5},
                          .ranks = {2},
                          .return_periods = {2},
                          .resolution = 0.1,
                          .missing_as = {MissingAs::Kind::kReplace, 0},
                          .weight_column = "rate"};
    if (scenario.group_count > 0) summary.maximum_by_column = 0;
    while (members_.size() < scenario.member_count) AppendMember();
    RestartMaster();
  }

  void Run() {
    for (uint64_t step = 0; step < 8 * scenario_.member_count && scenario_.has_faults; ++step) {
      if (Draw(12) == 0) InjectFault();
      Advance();
      if (planner_->IsComplete(0) && Draw(8) == 0) CheckSummary();
      if (testing::Test::HasFailure()) return;
    }
    has_faults_ = false;
    for (uint64_t step = 0; !planner_->IsComplete(0); ++step) {
      ASSERT_LT(step, 200 * members_.size()) << "the summary does not complete";
      Advance();
    }
    CheckSummary();
    Advance();
    for (const auto& [reference, contents] : stores_.blobs)
      EXPECT_FALSE(folds_.contains(reference.id.unit_id) && folds_.at(reference.id.unit_id).outcome)
          << "a partial is not deleted";
    RestartMaster();
    EXPECT_TRUE(planner_->IsComplete(0));
    const FoldActions actions = planner_->PlanFolds(now_, next_unit_id_);
    EXPECT_TRUE(actions.additions.empty() && actions.withdrawn_units.empty());
  }

  SummaryProgress GetProgress() const { return planner_->GetProgress(0); }
  size_t CountForeignBlobs() const { return stores_.foreign_blobs.size(); }
  uint64_t execution_count() const { return execution_count_; }
  uint64_t floored_fold_count() const { return floored_fold_count_; }
  uint64_t early_at_master_count() const { return early_at_master_count_; }

 private:
  struct Member {
    SummaryMember summary_member;
    uint64_t group = 0, version = 0;
    BlobReference reference;
  };

  uint64_t Draw(uint64_t count) { return random_() % count; }

  void AppendMember() {
    members_.push_back({.group = scenario_.group_count > 0 ? Draw(scenario_.group_count) : members_.size()});
  }
  double GetWeight(uint64_t group) const {
    return 0.01 * static_cast<double>(1 + (group + weight_shift_) % 7);
  }

  // A series of variable length, with a coordinate.
  UpstreamResult StoreMember(uint64_t member_index, uint64_t unit_id, SiteIndex site,
                             SimulatedStores& stores) const {
    std::mt19937_64 random(member_index << 20 | members_[member_index].version);
    const uint64_t length = random() % 6;
    ByteWriter writer;
    writer.WriteFixed(static_cast<uint32_t>(length));
    for (uint64_t index = 0; index < length; ++index)
      writer.WriteFixed(
          std::bit_cast<uint32_t>(random() % 4 == 0 ? NAN : static_cast<float>(random() % 3000) / 1000 - 1));
    writer.WriteFixed(static_cast<uint32_t>(length));
    for (uint32_t index = 0; index < length; ++index)
      writer.WriteFixed(std::bit_cast<uint32_t>(static_cast<float>(index)));
    const TypePtr array =
        Type::MakeVariableArray(Type::MakeScalar(CType::kFloat, {Encoding::kBinary32, 4, ByteOrder::kBig}));
    std::vector<Field> fields = {{"depth", array}, {"depth.time", array}};
    fields[1].attributes[kCoordinateOfAttribute] = "depth";
    SetStorePolicy(fields[0], StorePolicy::kTemporary);
    return stores.StoreResult(unit_id, site, Type::MakeRecord(fields), writer.TakeBytes());
  }

  void RestartMaster() {
    MemberTable table({"year", "rate"});
    for (const Member& member : members_) {
      const std::string year = std::to_string(member.group), rate = fmt::to_string(GetWeight(member.group));
      table.AppendRow(std::array<std::string_view, 2>{year, rate});
    }
    study_.stages[0].job.members = table;
    has_planned_ = false;
    std::vector<LoggedFold> folds;
    folds.reserve(folds_.size());
    for (const auto& [unit_id, fold] : folds_) folds.push_back(fold);
    planner_ = std::make_unique<FoldPlanner>(DescribeFoldedSummaries(study_), folds, scenario_.limits);
    for (size_t index = 0; index < members_.size(); ++index)
      planner_->SetMember(0, index, members_[index].summary_member);
    for (size_t index = 0; index < members_.size(); ++index) UpdateData(index);
  }

  void SetMember(uint64_t member_index, const SummaryMember& member) {
    SummaryMember& previous = members_[member_index].summary_member;
    if (previous.state == SimulatedState::kCommitted &&
        (member.state != SimulatedState::kCommitted || !member.has_data))
      stores_.ReleaseUnit(previous.unit_id);
    planner_->SetMember(0, member_index, previous = member);
  }

  void RemoveData(uint64_t member_index) {
    SummaryMember member = members_[member_index].summary_member;
    member.has_data = false;
    SetMember(member_index, member);
  }

  // Releases the field of a counted member, and repeats a member whose field is needed and gone.
  void UpdateData(uint64_t member_index) {
    const SummaryMember& member = members_[member_index].summary_member;
    if (member.state != SimulatedState::kCommitted) return;
    const bool is_needed = planner_->GetCoverage(0, member_index) == MemberCoverage::kUncounted;
    if (is_needed && !member.has_data) SetMember(member_index, {});
    // Some stay, as with store=site.
    if (!is_needed && member.has_data && member_index % 5 != 0) RemoveData(member_index);
  }

  void RunMember() {
    const size_t start = Draw(members_.size());
    for (size_t offset = 0; offset < members_.size(); ++offset) {
      const size_t index = (start + offset) % members_.size();
      Member& member = members_[index];
      if (member.summary_member.state != SimulatedState::kPending) continue;
      if (has_faults_ && Draw(4) == 0) ++member.version;
      if ((index + member.version) % 6 == 5) return SetMember(index, {SimulatedState::kAbsent});
      const auto site = static_cast<SiteIndex>(Draw(kSimulatedSiteCount));
      const uint64_t unit_id = next_unit_id_++;
      const UpstreamResult& result = results_[unit_id] = StoreMember(index, unit_id, site, stores_);
      member.reference = ListStoredFields(*result.type, result.bytes).at(0).reference;
      ++execution_count_;
      return SetMember(index, {SimulatedState::kCommitted, true, site, static_cast<uint32_t>(unit_id),
                               member.reference.id.digest.low, 10'000});
    }
    if (early_at_master_count_ == 0) early_at_master_count_ = GetProgress().at_master_count;
  }

  void ReportLoss(uint64_t unit_id) {
    planner_->HandleLoss(unit_id);
    for (size_t index = 0; index < members_.size(); ++index) {
      const SummaryMember& member = members_[index].summary_member;
      if (member.state != SimulatedState::kCommitted || member.unit_id != unit_id) continue;
      RemoveData(index);
      UpdateData(index);
    }
  }

  // The result is delivered later. A fold may so run several times.
  void RunOpenFold() {
    if (open_units_.empty() || !has_planned_) return;
    const uint64_t unit_id =
        *std::next(open_units_.begin(), static_cast<ptrdiff_t>(Draw(open_units_.size())));
    const FoldPlan& plan = folds_.at(unit_id).plan;
    const Bytes input = BuildFoldInput(
        study_, plan, [&](uint64_t id) { return results_.at(id); },
        [&](uint64_t id) { return folds_.at(id).plan; });
    stores_.reading_site = has_faults_ && Draw(10) == 0 ? Draw(kSimulatedSiteCount) : plan.site;
    try {
      Bytes output;
      const ExecutionOutcome outcome = RunFold(
          input, {stores_, stores_.MakeWriter(unit_id, stores_.reading_site), size_t{150} << unit_id % 6},
          output);
      ASSERT_EQ(outcome.kind, ExecutionOutcome::Kind::kSuccess) << outcome.message;
      results_in_transit_.emplace_back(unit_id, stores_.StoreResult(unit_id, stores_.reading_site,
                                                                    outcome.result_type, std::move(output)));
    } catch (const BlobUnavailable& error) {
      ReportLoss(error.reference.id.unit_id);
    }
  }

  void DeliverResult() {
    if (results_in_transit_.empty()) return;
    std::swap(results_in_transit_[Draw(results_in_transit_.size())], results_in_transit_.back());
    const auto [unit_id, result] = results_in_transit_.back();
    results_in_transit_.pop_back();
    LoggedFold& fold = folds_.at(unit_id);
    const FoldOutcome outcome = DecodeFoldResult(result);
    ASSERT_EQ(outcome.refusal, "");
    // The log keeps the first result, also of a withdrawn unit. The planner gets every copy.
    if (!fold.outcome) std::tie(fold.outcome, results_[unit_id]) = std::tie(outcome, result);
    open_units_.erase(unit_id);
    if (fold.is_withdrawn) stores_.ReleaseUnit(unit_id);
    if (has_faults_ && Draw(20) == 0) return RestartMaster();
    planner_->HandleResult(unit_id, outcome);
  }

  // The master may die after any prefix of the records.
  void LogActions() {
    planner_->SetSiteIdle(Draw(kSimulatedSiteCount), has_faults_ && Draw(3) == 0);
    const FoldActions actions = planner_->PlanFolds(now_, next_unit_id_, has_faults_ && Draw(30) == 0);
    const auto dies = [&] { return has_faults_ && Draw(25) == 0; };
    if (!actions.withdrawn_units.empty() && dies()) return RestartMaster();
    actions.withdrawn_units.ForEach([&](uint64_t unit_id) {
      EXPECT_FALSE(std::exchange(folds_.at(unit_id).is_withdrawn, true));
      open_units_.erase(unit_id);
      stores_.ReleaseUnit(unit_id);
    });
    for (const FoldAddition& addition : actions.additions) {
      if (dies()) return RestartMaster();
      floored_fold_count_ += addition.plan.floor_unit_id ? 1 : 0;
      open_units_.insert(next_unit_id_);
      folds_[next_unit_id_] = {next_unit_id_, Deserialize<FoldPlan>(Serialize(addition.plan))};
      ++next_unit_id_;
    }
    has_planned_ = true;
    actions.changed_members.at(0).ForEach([&](uint64_t member_index) { UpdateData(member_index); });
  }

  void Advance() {
    now_ += 1s;
    if (Draw(2) == 0) RunMember();
    for (uint64_t count = Draw(4); count > 0; --count) {
      RunOpenFold();
      if (!has_faults_ || Draw(4) != 0) DeliverResult();
    }
    LogActions();
  }

  void InjectFault() {
    const auto site = static_cast<SiteIndex>(Draw(kSimulatedSiteCount));
    switch (Draw(10)) {
      case 0:
        for (size_t index = 0; index < members_.size(); ++index) {
          const SummaryMember& member = members_[index].summary_member;
          if (member.state != SimulatedState::kCommitted || member.site != site) continue;
          RemoveData(index);
          UpdateData(index);
        }
        std::erase_if(stores_.blobs, [&](const auto& blob) { return blob.first.site == site; });
        return planner_->HandleSiteLoss(site);
      case 1:
        for (uint64_t count = Draw(3); count > 0; --count) AppendMember();
        return RestartMaster();
      case 2:  // An edit of the table, or of the summary.
        if (Draw(4) == 0) ++weight_shift_;
        if (Draw(4) == 0) study_.summaries[0].definition.thresholds[0] += 0.1;
        if (scenario_.group_count > 0) members_[Draw(members_.size())].group = Draw(scenario_.group_count);
        return RestartMaster();
      case 3:
        return planner_->SetStore(site, 1000 << Draw(12), Draw(2) * 3000, Draw(2) == 0);
      case 4:
      case 5:  // Only a read notices it.
        if (!stores_.blobs.empty())
          stores_.blobs.erase(
              std::next(stores_.blobs.begin(), static_cast<ptrdiff_t>(Draw(stores_.blobs.size()))));
        return;
      case 6:
        return RestartMaster();
      default:  // A retry.
        return SetMember(Draw(members_.size()), {});
    }
  }

  void CheckSummary() {
    const SummaryDefinition& definition = study_.summaries[0].definition;
    SimulatedStores reference_stores;
    std::map<uint64_t, StoredMember> groups;
    for (size_t index = 0; index < members_.size(); ++index) {
      ASSERT_NE(members_[index].summary_member.state, SimulatedState::kPending);
      if (members_[index].summary_member.state != SimulatedState::kCommitted) continue;
      const UpstreamResult result = StoreMember(index, index, 0, reference_stores);
      StoredMember& group = groups[members_[index].group];
      group.weight = GetWeight(members_[index].group);
      group.arrays.push_back({index, ListStoredFields(*result.type, result.bytes).at(0).reference});
    }
    FieldFolder expected(definition, {}, testing::TempDir()), actual(definition, {}, testing::TempDir());
    for (const auto& [group, member] : groups) expected.AddMember(member, reference_stores);
    const std::vector<std::vector<uint64_t>> partials = planner_->ListPartialsAtMaster(0);
    ASSERT_EQ(partials.empty(), groups.empty());
    if (groups.empty()) return;
    for (const std::vector<uint64_t>& chunk_units : partials) {
      Bytes partial;
      for (const uint64_t unit_id : chunk_units) {
        const ByteView chunk = results_.at(unit_id).bytes.view().subspan(kArrayLengthSize);
        partial.insert(partial.end(), chunk.begin(), chunk.end());
      }
      actual.AddPartial(ByteSource::FromBytes(std::move(partial)));
    }
    const auto encode_summary = [](FieldFolder& folder) {
      ByteWriter writer;
      WriteValue(writer, folder.grid().unit_id);
      WriteValue(writer, folder.grid().coordinates);
      const SummaryMaps maps = folder.ComputeMaps();
      for (const SummaryVariable& variable : maps.variables()) WriteValue(writer, variable.values);
      return writer.TakeBytes();
    };
    EXPECT_TRUE(encode_summary(actual) == encode_summary(expected));
  }

  std::mt19937_64 random_;
  const FoldScenario scenario_;
  bool has_faults_ = scenario_.has_faults;
  StudyDefinition study_;
  uint64_t weight_shift_ = 0;
  std::vector<Member> members_;
  SimulatedStores stores_;
  // The log.
  uint64_t next_unit_id_ = 0;
  std::map<uint64_t, LoggedFold> folds_;
  std::map<uint64_t, UpstreamResult> results_;
  std::set<uint64_t> open_units_;

  std::vector<std::pair<uint64_t, UpstreamResult>> results_in_transit_;
  std::unique_ptr<FoldPlanner> planner_;
  bool has_planned_ = false;
  TimePoint now_;
  uint64_t execution_count_ = 0, floored_fold_count_ = 0;
  uint64_t early_at_master_count_ = 0;  // When no member was left to run.
};

TEST(FoldSimulationTest, EveryMemberCountsOnceUnderFaults) {
  const uint64_t seed_count = std::stoull(GetEnvironmentVariable("METACOMM_SEED_COUNT", "300"));
  uint64_t floored_fold_count = 0;
  for (uint64_t seed = 0; seed < seed_count && !HasFailure(); ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    std::mt19937_64 random(seed);
    FoldScenario scenario{1 + random() % 60, std::array<uint64_t, 4>{0, 0, 3, 15}[seed % 4], true};
    scenario.limits = {10'000 * (1 + random() % 8),   2 + random() % 8, 5s, 1 + random() % 8,
                       uint64_t{200} << random() % 5, seed % 3 * 1s};
    FoldSimulation simulation(seed, scenario);
    simulation.Run();
    floored_fold_count += simulation.floored_fold_count();
  }
  EXPECT_GT(floored_fold_count, seed_count / 4);
}

TEST(FoldSimulationTest, FieldsStayAtTheirSitesAndPartialsDoNotGrowWithTheMembers) {
  std::vector<SummaryProgress> progress;
  for (const uint64_t member_count : {600, 6000}) {
    FoldSimulation simulation(1, {member_count});
    simulation.Run();
    progress.push_back(simulation.GetProgress());
    EXPECT_EQ(simulation.CountForeignBlobs(), 0U);
    EXPECT_EQ(simulation.execution_count(), progress.back().committed_count);
    EXPECT_GT(simulation.early_at_master_count(), progress.back().committed_count * 3 / 4);
  }
  EXPECT_LE(progress[1].partial_count, 2 * progress[0].partial_count);
}

TEST(FoldSimulationTest, GroupSendsOneMaximumFromEachOtherSite) {
  constexpr uint64_t kGroupCount = 5;
  FoldSimulation simulation(1, {500, kGroupCount});
  simulation.Run();
  EXPECT_LE(simulation.CountForeignBlobs(), kGroupCount * (kSimulatedSiteCount - 1));
}

}  // namespace
}  // namespace metacomm
