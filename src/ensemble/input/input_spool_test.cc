#include "ensemble/input/input_spool.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "testing/input_support.h"

namespace metacomm {
namespace {

constexpr const char* kDirectory = "/simulated/inputs";
constexpr uint64_t kSizeLimit = uint64_t{1} << 30;

Bytes MakeInput(uint64_t unit_id, size_t size) {
  return Bytes(size + unit_id % 7, static_cast<uint8_t>(unit_id));
}

class InputSpoolTest : public testing::Test {
 protected:
  InputSpoolTest() { Restart(); }

  std::optional<InputSpool::Recovery> Restart(uint64_t owner_key = 1) {
    environment_.tasks.clear();
    store_ = {};
    spool_.emplace(kDirectory, owner_key, kSizeLimit, store_, environment_);
    auto recovery = spool_->RecoverInputs(environment_.disk);
    if (recovery) store_.AddSpooled(recovery->units);
    return recovery;
  }

  void InsertInputs(const RangeSet& units) {
    const auto make_input = [&](uint64_t unit_id, Bytes& output) {
      std::ranges::copy(MakeInput(unit_id, input_size_), std::back_inserter(output));
    };
    for (const InputBlock& block : MakeInputBlocks(units, make_input)) store_.Insert(block);
  }

  void PassCheckpoints(const RangeSet& pending_units) {
    store_.Prune(pending_units);
    for (int count = 0; count < 3; ++count) {
      spool_->UpdateFiles(ensemble_, pending_units, now_ += 2s);
      environment_.FinishTasks();
    }
  }

  // Checks the inputs that can be loaded, and returns the other units.
  RangeSet LoadUnits(const RangeSet& units) {
    RangeSet missing_units = units;
    const auto check_inputs = [&](const std::vector<InputBlock>& inputs, const RangeSet& lost_units) {
      for (const InputBlock& block : inputs) {
        for (uint64_t unit_id = block.first_unit; unit_id < block.GetEndUnit(); ++unit_id)
          EXPECT_TRUE(std::ranges::equal(block.GetInput(unit_id), MakeInput(unit_id, input_size_)))
              << unit_id;
      }
      missing_units.Erase(GetUnits(inputs));
      EXPECT_EQ(lost_units, missing_units);
    };
    std::vector<InputBlock> inputs = store_.Select(units);
    if (std::ranges::none_of(inputs, &InputBlock::is_placeholder)) {
      check_inputs(inputs, units.Subtract(store_.units()));
    } else {
      spool_->LoadInputs(inputs, check_inputs);
      environment_.FinishTasks();
    }
    return missing_units;
  }

  ManualInputEnvironment environment_;
  InputStore store_;
  std::optional<InputSpool> spool_;
  EnsembleDescription ensemble_{.hash = 5, .tail = Bytes{1, 2, 3}};
  TimePoint now_ = TimePoint() + 1h;
  size_t input_size_ = 100'000;
};

TEST_F(InputSpoolTest, DropsTheInputsOnAHungDiskOnlyIfTheyCanBeReplaced) {
  InsertInputs({0, 30});
  PassCheckpoints({0, 30});
  ASSERT_TRUE(Restart());
  std::optional<RangeSet> lost_units;
  spool_->LoadInputs(store_.Select({0, 2}), [&](const auto&, const RangeSet& units) { lost_units = units; });
  for (const bool can_replace_inputs : {false, false, true})
    spool_->CheckReadTimeout(can_replace_inputs, now_ += InputSpool::kReadTimeout);
  EXPECT_FALSE(lost_units);
  spool_->CheckReadTimeout(true, now_ += InputSpool::kReadTimeout);
  EXPECT_EQ(lost_units, RangeSet(0, 2));
  EXPECT_TRUE(store_.units().empty());

  // The disk works again.
  environment_.FinishTasks();
  InsertInputs({0, 30});
  PassCheckpoints({0, 30});
  PassCheckpoints({0, 30});
  ASSERT_TRUE(Restart());
  EXPECT_TRUE(LoadUnits({0, 30}).empty());
}

TEST_F(InputSpoolTest, HoldsMoreInputsThanMemory) {
  InsertInputs({0, 1200});
  spool_->UpdateFiles(ensemble_, {0, 1200}, now_);
  EXPECT_EQ(spool_->GetCapacity(), InputSpool::kMaxResidentSize);
  environment_.FinishTasks();
  EXPECT_GT(spool_->GetCapacity(), InputSpool::kMaxResidentSize + 1200 * input_size_);
  for (uint64_t unit_id = 0; unit_id < 1200; unit_id += 25) {
    EXPECT_TRUE(LoadUnits({unit_id, unit_id + 25}).empty());
    EXPECT_LE(store_.resident_size(), InputSpool::kMemoryCapacity / 2);
  }
  PassCheckpoints({});
  EXPECT_LT(environment_.disk.GetUsedSize(), 1000U);
}

TEST_F(InputSpoolTest, RestartRecoversThePendingUnitsOfTheSameRun) {
  for (uint64_t unit_id = 0; unit_id < 40; ++unit_id) InsertInputs(RangeSet::Of(unit_id));
  PassCheckpoints({0, 40});
  PassCheckpoints({13, 40});
  const auto recovery = Restart();
  ASSERT_TRUE(recovery);
  EXPECT_EQ(recovery->units, RangeSet(13, 40));
  EXPECT_TRUE(std::ranges::equal(recovery->ensemble.tail.view(), ensemble_.tail.view()));
  EXPECT_TRUE(LoadUnits({13, 40}).empty());
  EXPECT_FALSE(Restart(2));
  EXPECT_EQ(environment_.disk.GetUsedSize(), 0U);
}

TEST_F(InputSpoolTest, InputsThatAreUsedSoonAreNotWritten) {
  for (uint64_t unit_id = 0; unit_id < 20; ++unit_id) {
    InsertInputs(RangeSet::Of(unit_id));
    store_.Prune(RangeSet::Of(unit_id));
    spool_->UpdateFiles(ensemble_, RangeSet::Of(unit_id), now_ += 1s);
  }
  EXPECT_TRUE(environment_.tasks.empty());
}

TEST_F(InputSpoolTest, DamagedFileLosesOnlyItsUnits) {
  InsertInputs({0, 40});
  PassCheckpoints({0, 40});
  environment_.disk.DamageFile(std::string(kDirectory) + '/' + environment_.disk.ListDirectory(kDirectory)[0],
                               500, Bytes{0xff});
  Restart();
  const RangeSet lost_units = LoadUnits({0, 40});
  EXPECT_EQ(lost_units, RangeSet(0, 11));
  EXPECT_EQ(store_.units(), RangeSet(11, 40));
  InsertInputs(lost_units);
  PassCheckpoints({0, 40});
  EXPECT_EQ(Restart()->units, RangeSet(0, 40));
}

TEST_F(InputSpoolTest, FullDiskKeepsInputsInMemory) {
  environment_.disk.SetCapacity(0);
  InsertInputs({0, 40});
  PassCheckpoints({0, 40});
  EXPECT_EQ(spool_->GetCapacity(), InputSpool::kMemoryCapacity);
  EXPECT_TRUE(LoadUnits({0, 40}).empty());
  environment_.disk.ClearFailures();
  PassCheckpoints({0, 40});
  EXPECT_GT(spool_->GetCapacity(), InputSpool::kMaxResidentSize);
  EXPECT_EQ(Restart()->units, RangeSet(0, 40));
}

TEST_F(InputSpoolTest, NewGenerationDropsOnlyTheFilesWithDiscardedUnits) {
  InsertInputs({0, 40});
  PassCheckpoints({0, 40});
  Restart();
  ensemble_.SetGeneration(9);
  ensemble_.discards.AddGeneration(9, RangeSet::Of(3));
  store_.Erase(RangeSet::Of(3));
  PassCheckpoints({0, 40});
  EXPECT_EQ(store_.units(), RangeSet(11, 40));
  EXPECT_EQ(Restart()->units, RangeSet(11, 40));
  EXPECT_TRUE(LoadUnits({11, 40}).empty());
}

TEST_F(InputSpoolTest, NewDescriptionDiscardsInputsThatAreBeingRead) {
  InsertInputs({0, 40});
  PassCheckpoints({0, 40});
  Restart();
  RangeSet lost_units;
  spool_->LoadInputs(store_.Select({0, 40}),
                     [&](const std::vector<InputBlock>& inputs, const RangeSet& units) {
                       EXPECT_TRUE(inputs.empty());
                       lost_units = units;
                     });
  store_ = {};
  spool_->SetEnsemble({.hash = 7});
  environment_.FinishTasks();
  EXPECT_EQ(lost_units, RangeSet(0, 40));
  EXPECT_TRUE(store_.units().empty());
  EXPECT_TRUE(Restart()->units.empty());
}

}  // namespace
}  // namespace metacomm
