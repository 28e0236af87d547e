#include "ensemble/master/contexts/context_checker.h"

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
    GetLog().AppendType(kTestTypeId, SerializeType(*Type::MakeScalar(CType::kDouble, Abi{})));
    AppendTestJob(GetLog(), kUnitCount);
    StartChecker("1");
  }

  void StartChecker(const std::string& value) {
    checker_.emplace(job_, GetLog(), static_cast<CheckEnvironment&>(*this), site_files_,
                     ComputeContextId("", {{"$SCALE", value}}));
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
  RangeSet Save(SiteIndex site, const std::string& value, const RangeSet& units, uint64_t generation = 0) {
    ResultBatch batch = MakeTestBatch(units, 1, 8);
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
  bool is_pool_ = false, has_changed_file_ = false;

 private:
  CheckEnvironment::SiteView GetSiteView(SiteIndex) const override { return site_view_; }
  bool HaveDifferentFiles(const std::string&, const std::string&, bool) const override { return false; }
  bool AllowsFileChangesBetweenRounds() const override { return is_pool_; }
  bool HasSeveralVersions(const std::string&, std::span<const ObservedFile>) const override {
    return has_changed_file_;
  }
  void LoadReference(const RangeSet& units) override {
    checker_->HandleReference({{units.front(), {}, MakeSample(100)}});
  }
  void LoadInput(uint64_t unit_id) override { checker_->HandleReference({{unit_id}}); }
  void SendTask(SiteIndex site, const ContextTask& task) override {
    if (task.is_probe)
      return checker_->HandleResult({.context_id = task.context_id, .activity = activities_[site]});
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

TEST_F(ContextCheckerTest, SiteThatComputesEveryUnitIsNotHeld) {
  site_view_.has_side_effects = true;
  Admit(kAway, "2");
  EXPECT_TRUE(Save(kAway, "2", {0, 1}).empty());
  Save(kAway, "2", {1, kUnitCount});
  Update();
  EXPECT_EQ(Save(kAway, "2", {0, 1}), RangeSet(0, 1));
}

TEST_F(ContextCheckerTest, ResumeRepeatsNoSavedUnitWithSideEffects) {
  site_view_.has_side_effects = true;
  StartResume();
  Update();
  EXPECT_EQ(Save(kHome, "2", {10, 12}), RangeSet(10, 12));
  EXPECT_FALSE(Update(true));
  EXPECT_THAT(executions_, ElementsAre());
  EXPECT_THAT(Assess().context_warnings, ElementsAre(HasSubstr("outside their private directories")));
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

}  // namespace
}  // namespace metacomm
