// Gives a stopped study as many results as days of running would, for measurements of a restart and of
// readers. Each is a copy of a logged result of its stage, with other first scalars. No blob is written.
//
// Usage: extend_study_log OUTPUT_DIRECTORY RESULT_COUNT
#include <fmt/format.h>

#include <random>

#include "datatype/packed_value.h"
#include "result_log/replication/result_log.h"
#include "study/definition/stored_study.h"
#include "study/planner/study_log_reader.h"

namespace metacomm {
namespace {

// Results arrive in random order within this many units, as they do from that many workers.
constexpr size_t kRunningCount = 20'000;
constexpr size_t kResultsPerPlan = 50;

class LogExtender {
 public:
  explicit LogExtender(const std::string& output_directory)
      : study_(LoadStudy(output_directory).value()),
        context_{.data_directory = output_directory + "/log",
                 .run = ReadRunFile(output_directory).value().run},
        log_(ResultLog::Open(loop_, context_,
                             {[](uint64_t, CommitPoint) {}, [](const Error& error) { throw error; }})) {
    reader_.ReplayLog(log_->state());
    planner_.SetSites({{PlannerSite::Contact::kReachable, kRunningCount, uint64_t{1} << 50}}, {});
    OutcomeScanner scanner(reader_.directory());
    while (const std::optional<LogEntry> entry = scanner.ReadEntry(log_->state().end_position)) {
      if (!entry->batch) continue;
      const uint64_t unit_id = entry->units.front();
      samples_.try_emplace(planner_.FindMember(unit_id).value().stage_index,
                           SelectResults(*entry->batch, RangeSet::Of(unit_id)));
    }
  }

  void AppendResults(uint64_t result_count) {
    while (log_->state().saved_units.size() < result_count && !planner_.IsFinished()) {
      const StudyPlan plan = planner_.PlanUnits({});
      if (!plan.empty()) {
        log_->AppendAddition(
            {AdditionKind::kIndependent, plan.first_unit_id, planner_.unit_count(), Serialize(plan.record)});
      }
      StartUnits();
      for (size_t count = 0; count < kResultsPerPlan && !running_ids_.empty(); ++count) {
        std::swap(running_ids_[random_() % running_ids_.size()], running_ids_.back());
        AppendResult(running_ids_.back());
        running_ids_.pop_back();
      }
      for (std::unique_lock lock(loop_.mutex()); log_->GetUncommittedSize() > 0;) loop_.RunOnce(lock, 1ms);
      reader_.FollowLog(log_->commit_point().position);
    }
    fmt::print("the log has {} results in {} bytes\n", log_->state().saved_units.size(),
               log_->state().end_position);
  }

 private:
  // Later stages start first.
  void StartUnits() {
    for (uint32_t index = graph_.stage_count(); index-- > 0;) {
      for (const auto& [begin, end] : planner_.GetOpenUnits(index).ranges()) {
        uint64_t& next_id = next_ids_[index];
        for (next_id = std::max(next_id, begin); next_id < end && running_ids_.size() < kRunningCount;)
          running_ids_.push_back(next_id++);
        if (running_ids_.size() == kRunningCount) return;
      }
    }
  }

  void AppendResult(uint64_t unit_id) {
    const uint32_t stage_index = planner_.FindMember(unit_id).value().stage_index;
    ResultBatch batch = samples_.at(stage_index);
    Bytes result(batch.payload.view().begin(), batch.payload.view().end());
    if (const StageField& field = study_.stages[stage_index].fields.front(); field.is_scalar) {
      const double value = std::uniform_real_distribution(0.0, 100.0)(random_);
      const ByteView bytes = LocateField(reader_.GetType(batch.type_id), result, field.name).bytes;
      METACOMM_CHECK(bytes.size() == sizeof value);
      std::memcpy(&result[bytes.data() - result.data()], &value, sizeof value);
    }
    batch.units = RangeSet::Of(unit_id);
    batch.payload = std::move(result);
    batch.observation = {};
    log_->AppendBatch(EncodeResultBatch(batch), batch);
  }

  const StudyDefinition study_;
  const StudyGraph graph_{study_};
  StudyPlanner planner_{graph_};
  ProcessContext context_;
  EventLoop loop_;
  std::unique_ptr<ResultLog> log_;
  StudyLogReader reader_{LogDirectory(GetPosixFileSystem(), context_.data_directory), planner_,
                         PlannerIndex::kDefaultBlockSize};
  std::map<uint32_t, ResultBatch> samples_;  // By stage.
  std::map<uint32_t, uint64_t> next_ids_;    // Likewise: no unit from this one on has started.
  std::vector<uint64_t> running_ids_;
  std::mt19937_64 random_;
};

}  // namespace
}  // namespace metacomm

int main(int argument_count, char** arguments) try {
  if (argument_count != 3) throw std::invalid_argument("usage: OUTPUT_DIRECTORY RESULT_COUNT");
  metacomm::LogExtender(arguments[1]).AppendResults(std::stoull(arguments[2]));
  return 0;
} catch (const std::exception& error) {
  fmt::print(stderr, "extend_study_log: {}\n", error.what());
  return 1;
}
