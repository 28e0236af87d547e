#include "ensemble/master/contexts/context_checker.h"

#include <bit>
#include <random>

#include "ensemble/context/environment.h"
#include "ensemble/master/contexts/failed_contexts.h"
#include "result_log/state/completeness.h"
#include "testing/test_cluster.h"

namespace metacomm {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::Pair;

constexpr SiteIndex kHome = 0, kAway = 1;
constexpr uint64_t kUnitCount = 101;

// An integer would be taken for a random outcome at first, and repeated more often.
ValueSample MakeSample(double value) { return {{"flow", {ElementSample{{{0, value / 128}}}}}}; }

// A context is a site and its value of one variable. Each saved result is 100.
class ContextCheckerTest : public LogClusterTest, private CheckEnvironment {
 protected:
  ContextCheckerTest() {
    job_.sites = {{.name = "home", .worker_count = 2}, {.name = "away", .worker_count = 2}};
    StartMaster();
    // The checker parses the type of a held result.
    GetLog().AppendType(
        kTestTypeId, SerializeType(*Type::MakeRecord({{"flow", Type::MakeScalar(CType::kDouble, Abi{})}})));
    AppendTestJob(GetLog(), kUnitCount);
    StartChecker("1");
  }

  void StartChecker(const std::string& value) {
    checker_.emplace(job_, GetLog(), static_cast<CheckEnvironment&>(*this), site_files_,
                     ComputeContextId("", {{"$SCALE", value}}));
    if (stages_.empty()) return;
    checker_->SetStages(&stages_, {[this](uint64_t unit_id) { return unit_id % stages_.size(); },
                                   [this](uint32_t) { return site_view_.has_side_effects; }});
  }
  ValueSample ComputeSample(uint64_t unit_id, bool is_biased) const {
    return MakeSample(dry_units_.Contains(unit_id) ? 0 : is_biased ? 150 : 100);
  }
  void RestartMaster(const std::string& value = "1") {
    cluster_.RunUntilIdle();
    cluster_.StopProcess(kMaster);
    StartMaster();
    StartChecker(value);
  }
  void Relaunch(const std::string& value = "1") {
    RestartMaster(value);
    const SteeringCommand command{.kind = SteeringCommand::Kind::kLaunch, .id = GetLog().epoch()};
    LogDirectory(GetDisk(), "log").QueueCommand(command);
    RunFor(1s);
    ASSERT_TRUE(GetLog().state().steering.Contains(command));
  }
  bool Admit(SiteIndex site, const std::string& value) {
    return !checker_->AdmitContext(site, {.environment = {{"$SCALE", value}}});
  }
  RangeSet Save(SiteIndex site, const std::string& value, const RangeSet& units, uint64_t generation = 0,
                std::optional<double> flow = std::nullopt) {
    ResultBatch batch = MakeTestBatch(units, 1, 8);
    if (flow) batch.payload = SharedBytes::Copy(std::bit_cast<std::array<uint8_t, sizeof(double)>>(*flow));
    batch.site = site;
    batch.context_id = ComputeContextId(job_.sites[site].name, {{"$SCALE", value}});
    batch.generation = generation;
    decision_ = checker_->CheckBatch(batch);
    if (decision_ == BatchDecision::kAppend) decision_ = checker_->CheckHeldUnit(batch);
    if (decision_ != BatchDecision::kAppend) return {};
    return GetLog().AppendBatch(EncodeResultBatch(batch), batch).new_units;
  }
  // Returns whether the master waits.
  bool Update(bool has_round_ended = false) {
    checker_->Update(kUnitCount, has_round_ended, now_ += 100ms);
    return checker_->Update(kUnitCount, has_round_ended, now_ += 100ms);
  }
  // Answers each task with `value`, and returns their number.
  int AnswerTasks(double value) {
    int count = 0;
    for (Update(); task_; Update(), ++count) {
      const ContextTask task = *std::exchange(task_, std::nullopt);
      checker_->HandleResult({task.id, task.context_id, MakeSample(value)});
    }
    return count;
  }
  void StartBothSites(const std::string& away_value) {
    ASSERT_TRUE(Admit(kAway, away_value) && Admit(kHome, "1"));
    Save(kAway, away_value, {0, 5});
    Update();
    Save(kHome, "1", {5, 10});
  }
  void StartResume() {
    Admit(kHome, "1");
    Save(kHome, "1", {0, 5});
    Update();
    Relaunch("2");
    gone_context_ids_.insert(ComputeContextId("home", {{"$SCALE", "1"}}));
    Admit(kHome, "2");
  }
  uint32_t GetRevision() { return GetLog().state().generations.GetRevision(); }
  uint64_t GetGeneration() { return GetLog().state().generations.GetGeneration(); }
  Completeness Assess() { return AssessCompleteness(GetLog().state()); }

  JobDescription job_;
  SiteFileComparator site_files_{{"/project"}};
  std::vector<ContextActivity> activities_{{true, false}, {true, false}};  // By site.
  CheckEnvironment::SiteView site_view_{SessionId(), 2, 1s};
  std::optional<ContextChecker> checker_;
  std::optional<ContextTask> task_;
  std::vector<std::pair<SiteIndex, uint64_t>> executions_;  // The site and the unit of each task.
  BatchDecision decision_{};                                // Of the latest Save.
  std::optional<bool> is_restart_;                          // Set by EndMaster.
  TimePoint now_;
  RangeSet dry_units_, biased_units_;
  std::vector<CheckedStage> stages_;  // Unit ids alternate between them. Empty unless the job is a study.
  std::set<uint32_t> gone_context_ids_;
  bool is_pool_ = false, has_changed_file_ = false;

 private:
  CheckEnvironment::SiteView GetSiteView(SiteIndex) const override { return site_view_; }
  bool HaveDifferentFiles(const std::string&, const std::string&, bool) const override { return false; }
  bool AllowsFileChangesBetweenRounds() const override { return is_pool_; }
  bool HasSeveralVersions(const std::string&, std::span<const ObservedFile>) const override {
    return has_changed_file_;
  }
  void LoadReference(const RangeSet& units, const std::set<std::string>& sought_fields) override {
    const RangeSet informative_units = units.Subtract(dry_units_);
    if (informative_units.empty() && !sought_fields.empty()) return checker_->HandleReference(std::nullopt);
    const uint64_t unit_id = (informative_units.empty() ? units : informative_units).front();
    checker_->HandleReference(
        {{unit_id, {}, ComputeSample(unit_id, biased_units_.Contains(unit_id)), kHome}});
  }
  void LoadInput(uint64_t unit_id) override { checker_->HandleReference({{unit_id}}); }
  void SendTask(SiteIndex site, const ContextTask& task) override {
    if (task.is_probe)
      return checker_->HandleResult(
          {.context_id = task.context_id,
           .activity = gone_context_ids_.contains(task.context_id) ? ContextActivity() : activities_[site]});
    task_ = task.stage != ReproductionStage::kEnded ? std::optional(task) : std::nullopt;
    if (task_) executions_.emplace_back(site, task.unit_id);
  }
  void RevokeAdmissions() override { GetLog().AppendGeneration({.revision = GetRevision()}); }
  void DiscardExecutions(uint64_t unit_id) override {
    GetLog().AppendGeneration({.revision = GetRevision(), .discarded_units = RangeSet::Of(unit_id)});
  }
  void EndMaster(bool is_restart, const std::string&) override { is_restart_ = is_restart; }
};

TEST_F(ContextCheckerTest, IdenticalSiteExecutesNothing) {
  StartBothSites("1");
  EXPECT_EQ(AnswerTasks(200), 0);
  EXPECT_FALSE(Update(true));
  EXPECT_THAT(Assess().context_warnings, ElementsAre());
}

TEST_F(ContextCheckerTest, SiteThatAgreesRepeatsOneUnitOfTheMastersSiteOnce) {
  StartBothSites("2");
  Update();
  EXPECT_EQ(task_.value().unit_id, 5U);
  EXPECT_EQ(AnswerTasks(100), 1);
  RestartMaster();
  EXPECT_TRUE(Admit(kAway, "2"));
  EXPECT_EQ(AnswerTasks(100), 0);
}

TEST_F(ContextCheckerTest, FailureOutlivesTheMasterUntilTheToleranceIsRaised) {
  StartBothSites("2");
  Update();
  RestartMaster();
  checker_->HandleResult(
      {task_.value().id, task_.value().context_id, MakeSample(100)});  // For the previous master.
  EXPECT_EQ(AnswerTasks(109), 3);
  EXPECT_FALSE(is_restart_);
  EXPECT_TRUE(Save(kAway, "2", {10, 12}).empty());
  RestartMaster();
  EXPECT_FALSE(Admit(kAway, "2"));
  EXPECT_EQ(Assess().disputed_units, RangeSet(0, 5));
  ApplyTolerance(GetLog(), 0.08);
  EXPECT_THAT([&] { RefuseDisputedResults(GetLog().state().contexts); }, ThrowsWithText("--site away"));
  ApplyTolerance(GetLog(), 0.1);
  EXPECT_TRUE(Assess().disputed_units.empty());
  EXPECT_TRUE(Admit(kAway, "2"));
}

TEST_F(ContextCheckerTest, RetriedSiteIsCheckedAgainAndSavesNothingIfItStillDiffers) {
  StartBothSites("2");
  AnswerTasks(109);
  GetLog().AppendGeneration({.discarded_units = {0, 5}});
  EXPECT_FALSE(Admit(kAway, "2"));
  RestartMaster();
  EXPECT_TRUE(IsSiteRetried(GetLog().state().contexts, "away"));
  EXPECT_TRUE(Admit(kAway, "2"));
  EXPECT_TRUE(Save(kAway, "2", {20, 22}).empty());
  Save(kAway, "2", {0, 2}, GetLog().state().generations.GetGeneration());
  EXPECT_EQ(AnswerTasks(109), 3);
  EXPECT_FALSE(is_restart_);
  EXPECT_FALSE(Admit(kAway, "2"));
  EXPECT_EQ(GetLog().state().saved_units, RangeSet(5, 10));
}

TEST_F(ContextCheckerTest, ResumeOfAFinishedJobWaitsForAWorkerAndIsRefused) {
  Admit(kHome, "1");
  Save(kHome, "1", {0, kUnitCount});
  EXPECT_FALSE(Update(true));
  RestartMaster();
  EXPECT_FALSE(Update(true));
  RestartMaster("2");
  EXPECT_TRUE(Update(true));
  Admit(kHome, "2");
  EXPECT_TRUE(Update(true));
  AnswerTasks(200);
  EXPECT_EQ(is_restart_, false);
}

TEST_F(ContextCheckerTest, ChangedListingMakesTheReferenceReproduceItsOwnResult) {
  StartBothSites("1");
  Update();
  RestartMaster();
  checker_->HandleChangedListing(kHome);
  Save(kHome, "1", {10, 12});
  EXPECT_EQ(AnswerTasks(200), 3);
  EXPECT_EQ(is_restart_, false);
  Save(kHome, "1", {10, 12});
  EXPECT_EQ(GetLog().state().saved_units, RangeSet(0, 10));
}

TEST_F(ContextCheckerTest, ReplacedFileIsRefusedIfTheSavedUnitFails) {
  StartBothSites("1");
  Update();
  EXPECT_TRUE(checker_->CanRepeatUnit(kHome));
  checker_->HandleChangedPath(kHome, {.description = "the new file model", .is_replacement = true});
  Save(kHome, "1", {10, 12});
  Update();
  checker_->HandleResult({task_.value().id, task_.value().context_id, std::nullopt});
  Update(true);
  EXPECT_EQ(is_restart_, false);
  Save(kHome, "1", {10, 12});
  EXPECT_EQ(GetLog().state().saved_units, RangeSet(0, 10));
}

TEST_F(ContextCheckerTest, ResumeSavesResultsOnlyAfterItsVerdict) {
  StartResume();
  Save(kHome, "2", {10, 12});
  EXPECT_EQ(decision_, BatchDecision::kHold);
  // As after a takeover by a host with other variables.
  RestartMaster("3");
  Save(kHome, "2", {10, 12});
  EXPECT_EQ(decision_, BatchDecision::kHold);
  EXPECT_EQ(AnswerTasks(100), 1);
  EXPECT_EQ(Save(kHome, "2", {10, 12}), RangeSet(10, 12));
}

TEST_F(ContextCheckerTest, ResultsOfAContextThatDoesNotAnswerAreDiscarded) {
  StartResume();
  Update();
  now_ += 30s;
  Update();
  Save(kHome, "2", {10, 12});
  EXPECT_EQ(decision_, BatchDecision::kDiscard);
}

TEST_F(ContextCheckerTest, HeldResultsAreStaleInTheNextLaunch) {
  StartBothSites("1");
  Update();
  checker_->HandleChangedPath(kHome, {.description = "the new file model"});
  Save(kHome, "1", {10, 12});
  Relaunch();
  GetLog().AppendGeneration({});
  InvalidateHeldResults(GetLog(), GetGeneration());
  EXPECT_EQ(AnswerTasks(100), 1);
  EXPECT_TRUE(Save(kHome, "1", {10, 12}).empty());
  EXPECT_EQ(Save(kHome, "1", {10, 12}, GetGeneration()), RangeSet(10, 12));
}

TEST_F(ContextCheckerTest, ChangedPathIsCheckedByAMasterWithOtherVariables) {
  StartBothSites("1");
  Update();
  RestartMaster("3");
  checker_->HandleChangedPath(kHome, {.description = "the new file model"});
  Save(kHome, "1", {10, 12});
  EXPECT_EQ(AnswerTasks(200), 3);
  EXPECT_EQ(is_restart_, false);
}

TEST_F(ContextCheckerTest, CheckThatCannotBeMadeReleasesTheResults) {
  StartBothSites("1");
  Update();
  checker_->HandleChangedPath(kHome, {.description = "the new file model"});
  Save(kHome, "1", {10, 12});
  Update();
  checker_->HandleResult({task_.value().id, task_.value().context_id, std::nullopt});
  Update();
  EXPECT_EQ(Save(kHome, "1", {10, 12}), RangeSet(10, 12));
  Relaunch();
  DisputeInterruptedChecks(GetLog(), 0);
  EXPECT_TRUE(Assess().disputed_units.empty());
}

TEST_F(ContextCheckerTest, ResultsThatAnEarlierReleaseSavedDuringAnInterruptedCheckAreDisputed) {
  StartResume();
  ResultBatch batch = MakeTestBatch({10, 12}, 1, 8);
  batch.context_id = ComputeContextId("home", {{"$SCALE", "2"}});
  GetLog().AppendBatch(EncodeResultBatch(batch), batch);
  RestartMaster("3");
  DisputeInterruptedChecks(GetLog(), 0);
  EXPECT_TRUE(Assess().disputed_units.empty());
  Relaunch();
  DisputeInterruptedChecks(GetLog(), ComputeContextId("", {{"$SCALE", "2"}}));
  EXPECT_TRUE(Assess().disputed_units.empty());
  DisputeInterruptedChecks(GetLog(), 0);
  EXPECT_EQ(Assess().disputed_units, RangeSet(10, 12));
  EXPECT_THAT([&] { RefuseDisputedResults(GetLog().state().contexts); }, ThrowsWithText("--units 10-11"));
}

TEST_F(ContextCheckerTest, SilentSiteDelaysTheEndOnlyBriefly) {
  StartBothSites("2");
  EXPECT_TRUE(Update(true));
  now_ += 16s;
  Update(true);
  EXPECT_THAT(executions_.back(), Pair(kHome, 0));
  EXPECT_EQ(AnswerTasks(100), 1);
  EXPECT_FALSE(Update(true));
  EXPECT_THAT(Assess().context_warnings, ElementsAre());
}

TEST_F(ContextCheckerTest, EndOfTheRunWaitsForTheCheckOfALongUnit) {
  site_view_ = {SessionId(), 60, 1h};
  StartBothSites("2");
  EXPECT_TRUE(Update(true));
  now_ += 2h;
  EXPECT_TRUE(Update(true));
  AnswerTasks(109);
  EXPECT_EQ(Assess().disputed_units, RangeSet(0, 5));
}

TEST_F(ContextCheckerTest, UnitWithSideEffectsIsComparedBeforeItIsSaved) {
  site_view_.has_side_effects = true;
  StartBothSites("2");
  EXPECT_EQ(Save(kAway, "2", {10, 12}), RangeSet(10, 12));
  AnswerTasks(100);
  EXPECT_THAT(executions_, ElementsAre(Pair(kHome, 0), Pair(kAway, 0)));
  EXPECT_EQ(Save(kAway, "2", {0, 5}), RangeSet(1, 5));
  EXPECT_TRUE(Save(kAway, "2", {0, 5}).empty());
  EXPECT_EQ(Save(kAway, "2", {0, 1}, GetGeneration()), RangeSet(0, 1));
  EXPECT_FALSE(Update(true));
  EXPECT_THAT(Assess().context_warnings, ElementsAre());
}

TEST_F(ContextCheckerTest, NoSiteSavesAUnitWhileItIsRepeated) {
  site_view_.has_side_effects = true;
  StartBothSites("2");
  Update();
  ASSERT_TRUE(task_);
  EXPECT_TRUE(Save(kHome, "1", {0, 1}).empty());
  EXPECT_EQ(AnswerTasks(100), 2);
  EXPECT_TRUE(Save(kHome, "1", {0, 1}).empty());
  EXPECT_EQ(Save(kHome, "1", {0, 1}, GetGeneration()), RangeSet(0, 1));
}

TEST_F(ContextCheckerTest, SilentPeerDoesNotBlockTheHeldUnit) {
  site_view_.has_side_effects = true;
  activities_[kHome].has_worker = false;
  StartBothSites("2");
  Update();
  now_ += 30s;
  Update();
  EXPECT_FALSE(task_);
  EXPECT_EQ(Save(kAway, "2", {0, 5}), RangeSet(1, 5));
  EXPECT_EQ(Save(kAway, "2", {0, 1}, GetGeneration()), RangeSet(0, 1));
}

TEST_F(ContextCheckerTest, LostSiteDoesNotBlockTheHeldUnit) {
  site_view_ = {SessionId(), 2, 1h, true};
  StartBothSites("2");
  Update();
  site_view_.session.reset();
  Update();
  now_ += 16s;
  Update();
  EXPECT_EQ(Save(kHome, "1", {0, 1}, GetGeneration()), RangeSet(0, 1));
}

TEST_F(ContextCheckerTest, NewMasterWaitsForTheRunningTaskOfAHeldUnit) {
  site_view_.has_side_effects = true;
  StartBothSites("2");
  Update();
  activities_[kAway].has_task = true;
  RestartMaster();
  ASSERT_TRUE(Admit(kAway, "2") && Admit(kHome, "1"));
  executions_.clear();
  Save(kAway, "2", {20, 21});
  Save(kAway, "2", {0, 5});
  for (int second = 0; second < 60; ++second, now_ += 1s) Update();
  EXPECT_EQ(GetGeneration(), 0U);
  EXPECT_THAT(executions_, ElementsAre());
  activities_[kAway].has_task = false;
  Update();
  EXPECT_THAT(executions_, ElementsAre(Pair(kHome, 0)));
  EXPECT_EQ(GetGeneration(), 0U);
  AnswerTasks(100);
  EXPECT_TRUE(Save(kAway, "2", {0, 1}).empty());
  EXPECT_EQ(Save(kAway, "2", {0, 1}, GetGeneration()), RangeSet(0, 1));
}

TEST_F(ContextCheckerTest, UnitThatFailsWhenRepeatedHasALastRunOnlyIfThePeerCanRepeatIt) {
  site_view_.has_side_effects = true;
  StartBothSites("2");
  for (const bool can_replace_output : {false, true}) {
    const RangeSet units = RangeSet::Of(can_replace_output ? 20 : 0);
    Save(kAway, "2", units);
    for (const bool is_success : {true, false, can_replace_output}) {
      Update();
      const ContextTask task = std::exchange(task_, std::nullopt).value();
      checker_->HandleResult(
          {task.id, task.context_id, is_success ? std::optional(MakeSample(100)) : std::nullopt});
    }
    EXPECT_THAT(executions_.back(), Pair(kHome, units.front()));
    EXPECT_EQ(Save(kAway, "2", units).empty(), can_replace_output);
  }
}

TEST_F(ContextCheckerTest, ResultOfALostSiteIsRepeatedByAPeer) {
  site_view_ = {SessionId(), 60, 1h};
  activities_[kAway].has_worker = false;
  StartBothSites("2");
  EXPECT_TRUE(Update(true));
  now_ += 6s;
  EXPECT_TRUE(Update(true));
  EXPECT_THAT(executions_.back(), Pair(kHome, 0));
  AnswerTasks(109);
  EXPECT_EQ(Assess().disputed_units, RangeSet(0, 5));
}

TEST_F(ContextCheckerTest, LostHostsDelayTheEndOnlyBriefly) {
  site_view_ = {SessionId(), 60, 1h};
  activities_ = {{false, true}, {false, true}};
  StartBothSites("2");
  const TimePoint deadline = now_ + 30s;
  while (Update(true)) ASSERT_LT(now_, deadline);
  EXPECT_THAT(Assess().context_warnings, ElementsAre(HasSubstr("was not checked")));
}

TEST_F(ContextCheckerTest, SiteThatReadsOtherContentsForTheSameUnitFailsAlthoughItsResultAgrees) {
  using Kind = ObservedFile::Kind;
  site_files_.ApplyRecord(
      {.site = "home", .files = {{Kind::kData, "/lustre/dem", 1}, {Kind::kCommonInputs}}});
  site_files_.ApplyRecord({.site = "away", .files = {{Kind::kCommonInputs}}});
  StartBothSites("2");
  Update();
  checker_->HandleResult({task_.value().id,
                          task_.value().context_id,
                          MakeSample(100),
                          {{Kind::kData, "/gpfs/dem", 1}, {Kind::kData, "/gpfs/levee", 2}}});
  Update();
  EXPECT_EQ(Assess().disputed_units, RangeSet(0, 5));
  EXPECT_THAT([&] { RefuseDisputedResults(GetLog().state().contexts); },
              ThrowsWithText(R"(site_files = ["/gpfs/levee"])"));
}

TEST_F(ContextCheckerTest, ResumeOfAPoolIsNotRefusedForAUnitThatHasReadAnEarlierVersion) {
  is_pool_ = has_changed_file_ = true;
  StartResume();
  AnswerTasks(200);
  EXPECT_FALSE(is_restart_);
  EXPECT_EQ(Save(kHome, "2", {10, 12}), RangeSet(10, 12));
  EXPECT_THAT(Assess().context_warnings, ElementsAre(HasSubstr("the script has changed a file")));
}

TEST_F(ContextCheckerTest, ResumeOfAPoolWithConstantFilesIsRefusedIfItDiffers) {
  is_pool_ = true;
  StartResume();
  AnswerTasks(200);
  EXPECT_EQ(is_restart_, false);
}

// A script makes calls of 1 to 4 units, and changes a file whenever one has returned. A second site joins at
// some call, answers are late, and the master restarts.
TEST_F(ContextCheckerTest, LateSiteOfAPoolExecutesOnlyUnitsOfTheOpenCall) {
  is_pool_ = true;
  for (uint32_t seed = 0; seed < 40; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    GetLog().AppendGeneration({.revision = GetRevision() + 1, .discarded_units = {0, kUnitCount}});
    const bool is_site_correct = seed % 2 == 0;
    const std::string value = std::to_string(2 + seed);
    const uint32_t away_id = ComputeContextId("away", {{"$SCALE", value}});
    const uint64_t first_shared_unit = 1 + random() % 20;
    Admit(kHome, "1");
    Admit(kAway, value);
    const auto get_verdict = [&] { return GetLog().state().contexts.FindContext(away_id)->record.verdict; };
    RangeSet call;
    for (int step = 0; get_verdict() == ContextVerdict::kPending; ++step) {
      ASSERT_LT(step, 1000);
      if (call.Subtract(GetLog().state().saved_units).empty()) {
        const uint64_t first_unit = call.empty() ? 0 : call.back() + 1;
        call = RangeSet(first_unit, first_unit + 1 + random() % 4);
      }
      const uint64_t unit_id = call.front() + random() % call.size();
      const bool is_away = unit_id >= first_shared_unit && unit_id % 2 == 0;
      if (!GetLog().state().HasOutcome(unit_id))
        Save(is_away ? kAway : kHome, is_away ? value : "1", RangeSet::Of(unit_id), GetGeneration());
      if (random() % 50 == 0) {
        RestartMaster();
        task_.reset();
        Admit(kHome, "1");
      }
      Update();
      if (!task_ || random() % 3 != 0) continue;
      const ContextTask task = *std::exchange(task_, std::nullopt);
      ASSERT_TRUE(call.Contains(task.unit_id));
      const double factor = task.context_id == away_id && !is_site_correct ? 7 : 1;
      checker_->HandleResult({task.id, task.context_id, MakeSample(factor * (1.5 + call.front()))});
    }
    EXPECT_EQ(get_verdict(), is_site_correct ? ContextVerdict::kAgreed : ContextVerdict::kFailed);
  }
}

TEST_F(ContextCheckerTest, HungPeerDoesNotBlockTheHeldUnit) {
  site_view_.has_side_effects = true;
  StartBothSites("2");
  Update();
  now_ += 30s;
  Update();
  EXPECT_TRUE(task_);
  now_ += 240s;
  Update();
  EXPECT_FALSE(task_);
  EXPECT_EQ(Save(kAway, "2", {0, 5}), RangeSet(1, 5));
  EXPECT_EQ(Save(kAway, "2", {0, 1}, GetGeneration()), RangeSet(0, 1));
}

TEST_F(ContextCheckerTest, HeldUnitWaitsWhileThePeerRepeatsThatOfAnotherContext) {
  site_view_.has_side_effects = true;
  StartBothSites("2");
  Update();
  Admit(kAway, "3");
  Save(kAway, "3", {20, 21});
  Update();
  now_ += 60s;
  Update();
  EXPECT_TRUE(Save(kAway, "3", {20, 21}).empty());
}

TEST_F(ContextCheckerTest, SiteWithoutAPossiblePeerIsNamedLongBeforeTheEnd) {
  site_view_.has_side_effects = true;
  Admit(kHome, "1");
  Save(kHome, "1", {0, 5});
  Update();
  job_.sites[kHome].worker_count = 0;
  activities_[kHome].has_worker = false;
  Relaunch();
  Admit(kAway, "2");
  Save(kAway, "2", {5, 6});
  Save(kAway, "2", {6, 7});
  Update();
  now_ += 16s;
  Update();
  EXPECT_THAT(Assess().context_warnings, ElementsAre(HasSubstr("was not checked")));
}

TEST_F(ContextCheckerTest, SiteThatComputesEveryUnitIsNotHeld) {
  site_view_.has_side_effects = true;
  Admit(kAway, "2");
  EXPECT_TRUE(Save(kAway, "2", {0, 1}).empty());
  Save(kAway, "2", {1, kUnitCount});
  Update();
  EXPECT_EQ(Save(kAway, "2", {0, 1}), RangeSet(0, 1));
}

TEST_F(ContextCheckerTest, ResumeWithSideEffectsRepeatsNoSavedUnitAndIsRefused) {
  site_view_.has_side_effects = true;
  StartResume();
  Update();
  EXPECT_TRUE(Save(kHome, "2", {10, 12}).empty());
  Update();
  EXPECT_EQ(is_restart_, false);
  EXPECT_THAT(executions_, ElementsAre());
}

TEST_F(ContextCheckerTest, ResumeWithSideEffectsAndAnotherLiveVariableRepeatsNoSavedUnit) {
  site_view_.has_side_effects = true;
  job_.live_variables = {"SCALE"};
  StartResume();
  Update();
  EXPECT_EQ(Save(kHome, "2", {10, 12}), RangeSet(10, 12));
  EXPECT_FALSE(Update(true));
  EXPECT_THAT(executions_, ElementsAre());
  EXPECT_THAT(Assess().context_warnings, ElementsAre(HasSubstr("outside their private directories")));
  EXPECT_TRUE(Assess().disputed_units.empty());
}

TEST_F(ContextCheckerTest, SiteThatCannotRunTheSavedUnitIsComparedByOneOfItsOwn) {
  StartBothSites("2");
  Update();
  checker_->HandleResult({task_.value().id, task_.value().context_id, std::nullopt});
  Update();
  checker_->HandleResult({task_.value().id, task_.value().context_id, MakeSample(100)});
  AnswerTasks(109);
  EXPECT_THAT(executions_.at(1), Pair(kHome, 0));
  EXPECT_EQ(Assess().disputed_units, RangeSet(0, 5));
}

TEST_F(ContextCheckerTest, SiteIsCheckedAgainstTheReferenceThatFollowsARetryOfAllUnits) {
  StartBothSites("2");
  AnswerTasks(100);
  GetLog().AppendGeneration({.discarded_units = {0, 10}});
  Relaunch("3");
  Admit(kHome, "3");
  Save(kHome, "3", {0, 5}, GetGeneration());
  Update();
  Save(kAway, "2", {5, 10}, GetGeneration());
  AnswerTasks(109);
  EXPECT_EQ(Assess().disputed_units, RangeSet(5, 10));
}

TEST_F(ContextCheckerTest, AgreementOnADryUnitIsNoVerdict) {
  dry_units_ = {0, 10};
  StartBothSites("2");
  EXPECT_EQ(AnswerTasks(0), 1);
  RestartMaster();
  Save(kHome, "1", {10, 20});
  AnswerTasks(150);
  EXPECT_EQ(Assess().disputed_units, RangeSet(0, 5));
}

TEST_F(ContextCheckerTest, DryUnitSufficesIfAllAreDry) {
  dry_units_ = {0, kUnitCount};
  StartBothSites("2");
  EXPECT_EQ(AnswerTasks(0), 1);
  Save(kHome, "1", {10, kUnitCount});
  for (int step = 0; Update(true); ++step) ASSERT_LT(step, 5);
  EXPECT_EQ(executions_.size(), 1U);
  EXPECT_TRUE(
      GetLog().state().contexts.FindContext(ComputeContextId("away", {{"$SCALE", "2"}}))->record.IsTrusted());
}

TEST_F(ContextCheckerTest, UncheckedResultsAreRefusedUntilTheyAreCheckedOrAccepted) {
  activities_ = {{false, true}, {false, true}};
  StartBothSites("2");
  while (Update(true)) now_ += 1s;
  EXPECT_EQ(Assess().disputed_units, RangeSet(0, 5));
  EXPECT_NO_THROW(RefuseDisputedResults(GetLog().state().contexts));
  EXPECT_THAT([&] { RefuseUncheckedResults(GetLog().state().contexts); },
              ThrowsWithText("result_tolerance = inf"));
  ApplyTolerance(GetLog(), 1e9);
  EXPECT_EQ(Assess().disputed_units, RangeSet(0, 5));
  activities_ = {{true, false}, {true, false}};
  Relaunch();
  EXPECT_EQ(AnswerTasks(100), 1);
  EXPECT_TRUE(Assess().disputed_units.empty());
}

TEST_F(ContextCheckerTest, CheckGetsMoreMemoryIfItHasExceededTheDeclaredSize) {
  StartBothSites("2");
  Update();
  checker_->HandleResult(
      {.task_id = task_.value().id, .context_id = task_.value().context_id, .needed_memory_size = 4096});
  Update();
  EXPECT_EQ(task_.value().needs.value().memory_size, 4096U);
  EXPECT_EQ(AnswerTasks(100), 1);
}

class SeededContextCheckerTest : public ContextCheckerTest, public testing::WithParamInterface<uint32_t> {};
INSTANTIATE_TEST_SUITE_P(Seeds, SeededContextCheckerTest, testing::Range(0U, 200U));

// Tables and studies, with dry units or with side effects. Until two thirds of the units are saved,
// executions fail, answers are lost and the master restarts. The second site may then lose its workers.
TEST_P(SeededContextCheckerTest, DifferingSiteIsAlwaysRefusedAndAnEqualOneNever) {
  const uint32_t seed = GetParam();
  std::mt19937 random(seed / 2);
  const bool is_biased = seed % 2 == 1;
  site_view_.has_side_effects = random() % 3 == 0;
  dry_units_ = {0, site_view_.has_side_effects ? 0 : random() % 3 * 30};
  stages_ = random() % 2 == 0 ? std::vector<CheckedStage>{{"a"}, {"b"}} : std::vector<CheckedStage>();
  const bool loses_site = !site_view_.has_side_effects && random() % 3 == 0;
  const uint32_t restart_interval = 2 + random() % 60, failure_percentage = random() % 3 * 50;
  const std::vector<std::string> values = {"1", "2"};
  const uint32_t away_id = ComputeContextId("away", {{"$SCALE", values[kAway]}});
  StartChecker("1");
  Admit(kHome, values[kHome]);
  Admit(kAway, values[kAway]);
  std::map<uint64_t, std::pair<SiteIndex, uint64_t>> unsaved_results;  // With their generation.
  const auto has_failed = [&] {
    return GetLog().state().contexts.FindContext(away_id)->record.verdict == ContextVerdict::kFailed;
  };
  for (int step = 0; !has_failed(); ++step, now_ += 300ms) {
    ASSERT_LT(step, 3000);
    const RangeSet missing_units = Assess().missing_units;
    const bool has_faults = missing_units.size() > kUnitCount / 3;
    if (loses_site && !has_faults) gone_context_ids_.insert(away_id);
    RangeSet open_units = missing_units;
    for (const auto& [unit_id, result] : unsaved_results) open_units.Erase(unit_id);
    if (!open_units.empty()) {
      const bool is_away = random() % 2 == 0 && !gone_context_ids_.contains(away_id);
      unsaved_results[open_units.front()] = {is_away ? kAway : kHome, GetGeneration()};
    }
    std::erase_if(unsaved_results, [&](const auto& entry) {
      const auto& [unit_id, result] = entry;
      const SiteIndex site = result.first;
      const double flow = ComputeSample(unit_id, is_biased && site == kAway).at("flow").values.at(0);
      if (Save(site, values[site], RangeSet::Of(unit_id), result.second, flow).empty())
        return decision_ != BatchDecision::kHold;
      if (is_biased && site == kAway) biased_units_.Insert(unit_id);
      if (!stages_.empty()) {
        stages_[unit_id % 2].latest_units[site] = unit_id;
        stages_[unit_id % 2].repeatable_rows[unit_id] = unit_id / 2;
      }
      return true;
    });
    if (has_faults && random() % restart_interval == 0) {
      task_.reset();
      RestartMaster();
    }
    if (!Update(missing_units.empty()) && missing_units.empty()) break;
    if (!task_ || gone_context_ids_.contains(task_->context_id) || random() % 2 == 0) continue;
    const ContextTask task = *std::exchange(task_, std::nullopt);
    if (has_faults && !task.is_exclusive && random() % 10 == 0) continue;
    const bool fails = has_faults && random() % 100 < failure_percentage;
    checker_->HandleResult(
        {task.id, task.context_id,
         fails ? std::nullopt
               : std::optional(ComputeSample(task.unit_id, is_biased && task.context_id == away_id))});
  }
  // A site that has saved only dry units has saved no wrong one.
  if (is_biased && biased_units_.Subtract(dry_units_).empty()) return;
  EXPECT_EQ(has_failed() || !Assess().disputed_units.empty(), is_biased)
      << testing::PrintToString(Assess().context_warnings);
}

}  // namespace
}  // namespace metacomm
