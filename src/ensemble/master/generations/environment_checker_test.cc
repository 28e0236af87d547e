#include "ensemble/master/generations/environment_checker.h"

#include <gtest/gtest.h>

#include <random>

#include "ensemble/context/environment.h"

namespace metacomm {
namespace {

// The model names RAIN. An installed library reads HIDDEN, and TOKEN is declared.
class EnvironmentCheckerTest : public testing::Test {
 protected:
  using Kind = EnvironmentChecker::Decision::Kind;

  EnvironmentCheckerTest() {
    job_.sites.resize(2);
    job_.sites[0].name = "home";
    job_.sites[1].name = "away";
    job_.live_variables = {"TOK*"};
    BeginLaunch(false);
  }

  void BeginLaunch(bool accepts_changes) {
    state_.steering.acceptance_id = accepts_changes ? 1 : 0;
    ++state_.launch_epoch;
    checker_.emplace(job_, state_,
                     [](VariableScan& scan) { scan.ScanCode("echo $RAIN $TOKEN $DATA $PATH"); });
    selected_ids_.clear();
  }

  // Acts as the agent, the worker and the master. Returns the admitted worker's variables.
  std::optional<Variables> StartWorker(SiteIndex site, const Variables& settings) {
    const VariableDigests digests = ComputeVariableDigests(settings);
    stored_values_[ComputeEnvironmentId(digests)] = settings;
    for (int step = 0; step < 4; ++step) {
      const uint64_t id = selected_ids_[site];
      Variables variables = id != 0 ? stored_values_.at(id) : settings;
      AdmissionRequest request{.environment = ComputeVariableDigests(variables)};
      request.launch_environment = {digests, id, id != 0};
      request.checkpoint_environment_id = checkpoint_id_;
      const EnvironmentChecker::Decision decision = checker_->CheckWorker(site, request);
      if (decision.kind == Kind::kRefuse) return std::nullopt;
      if (decision.kind == Kind::kRestart) selected_ids_[site] = decision.environment_id;
      if (decision.kind == Kind::kBeginRevision) BeginRevision();
      if (decision.kind != Kind::kAdmit) continue;
      if (const auto record = checker_->AdmitWorker(site, request, state_.launch_epoch))
        state_.environments[record->site] = *record;
      context_id_ = ComputeContextId(job_.sites[site].name, request.environment);
      if (state_.contexts.FindContext(context_id_) == nullptr)
        state_.contexts.ApplyRecord(
            {.id = context_id_, .site = job_.sites[site].name, .epoch = state_.launch_epoch});
      return variables;
    }
    ADD_FAILURE() << "the worker restarts again and again";
    return std::nullopt;
  }

  void BeginRevision() {
    state_.generations.AddGeneration({.id = ++generation_id_, .revision = GetRevision() + 1}, 0, {}, {});
    state_.contexts.ApplyGeneration({}, true);
  }
  uint32_t GetRevision() const { return state_.generations.GetRevision(); }

  // Of the latest worker.
  void SaveResult(SiteIndex site) {
    state_.contexts.AddResults(context_id_, RangeSet::Of(next_unit_id_++), 0);
    ++state_.site_saved_counts[site];
  }

  JobDescription job_;
  LogState state_;
  std::optional<EnvironmentChecker> checker_;
  std::map<uint64_t, Variables> stored_values_;
  std::map<SiteIndex, uint64_t> selected_ids_;
  uint32_t context_id_ = 0;
  uint64_t next_unit_id_ = 0, generation_id_ = 0, checkpoint_id_ = 0;
};

TEST_F(EnvironmentCheckerTest, ResultsOfOneRevisionAndSiteHaveOneEnvironment) {
  size_t restored_count = 0, refused_count = 0;
  for (uint32_t seed = 0; seed < 500; ++seed) {
    std::mt19937 generator(seed);
    state_ = {};
    std::map<std::pair<uint32_t, SiteIndex>, Variables> site_variables;
    std::map<uint32_t, std::string> rain_values;
    for (int launch = 0; launch < 8; ++launch) {
      BeginLaunch(generator() % 4 == 0);
      for (int worker = 0; worker < 4; ++worker) {
        Variables settings = {{"RAIN", generator() % 4 == 0 ? "2" : "1"}};
        if (generator() % 2 == 0) settings["HIDDEN"] = std::to_string(generator() % 3);
        const SiteIndex site = generator() % 2;
        const std::optional<Variables> variables = StartWorker(site, settings);
        refused_count += !variables;
        if (!variables) continue;
        restored_count += variables != settings;
        ASSERT_EQ(variables->at("RAIN"), settings["RAIN"]) << "seed " << seed;
        if (generator() % 3 == 0) continue;
        SaveResult(site);
        ASSERT_EQ(site_variables.try_emplace({GetRevision(), site}, *variables).first->second, *variables)
            << "seed " << seed;
        ASSERT_EQ(rain_values.try_emplace(GetRevision(), settings["RAIN"]).first->second, settings["RAIN"])
            << "seed " << seed;
      }
    }
  }
  EXPECT_GT(restored_count, 1000U);
  EXPECT_GT(refused_count, 1000U);
}

TEST_F(EnvironmentCheckerTest, SitesMayDifferInPathsAndDeclaredVariables) {
  ASSERT_TRUE(StartWorker(0, {{"DATA", "/data"}, {"PATH", "bin"}, {"TOKEN", "1"}}));
  EXPECT_TRUE(StartWorker(1, {{"DATA", "/scratch/data"}, {"TOKEN", "2"}}));
  EXPECT_FALSE(StartWorker(0, {{"DATA", "/other"}}));
}

TEST_F(EnvironmentCheckerTest, CorrectionAppliesUntilThereIsAResultOrACheckpoint) {
  const Variables first = {{"HIDDEN", "1"}}, second = {{"HIDDEN", "2"}};
  StartWorker(0, first);
  BeginLaunch(false);
  EXPECT_EQ(StartWorker(0, second), second);
  checkpoint_id_ = ComputeEnvironmentId(ComputeVariableDigests(second));
  BeginLaunch(false);
  EXPECT_EQ(StartWorker(0, first), second);
  EXPECT_NE(checker_->FormatWarning("--accept-changes").find("$HIDDEN"), std::string::npos);
}

TEST_F(EnvironmentCheckerTest, RepeatedRecomputationKeepsItsRevisionForAnUnnamedVariable) {
  StartWorker(0, {{"HIDDEN", "1"}});
  SaveResult(0);
  const uint32_t revision = GetRevision();
  BeginLaunch(true);
  state_.steering.recomputes = true;
  EXPECT_EQ(StartWorker(0, {}), (Variables{{"HIDDEN", "1"}}));
  EXPECT_EQ(GetRevision(), revision);
}

TEST(VariableScanTest, FindsWholeWordsAndConstants) {
  using namespace std::string_view_literals;
  VariableScan scan({"RAIN", "RAIN_SCALE", "CC", "FC", "LEVEE", "DT"});
  scan.ScanCode("echo ${RAIN_SCALE:-1} $RAINFALL");
  scan.ScanCode(
      "\x7f\0 CC \0FC\0flow.txtLEVEEpeak.txt\x02"
      "DT\x94"sv);
  EXPECT_EQ(scan.found_names(), (std::set<std::string>{"RAIN_SCALE", "FC", "LEVEE", "DT"}));
}

}  // namespace
}  // namespace metacomm
