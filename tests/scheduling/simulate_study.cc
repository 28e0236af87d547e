// Runs a study of benchmarks/studies on a simulated clock. It reads study.toml and model.txt in the current
// directory, writes the members' trace as study_member.c does, and prints its figures as JSON. Its
// optional argument is the timeout in simulated seconds.
#include <fmt/format.h>
#include <fmt/ostream.h>

#include <fstream>

#include "study/definition/study_file.h"
#include "study_model.h"

namespace metacomm::scheduling {
namespace {

struct ModelFile {
  StudyShape shape;
  std::vector<std::string> site_names;
  std::map<std::pair<std::string, uint32_t>, StudyShape::Member> members;  // By stage and row.
};

// Each line has a keyword and its values, as benchmarks/studies/simulation.py writes them.
ModelFile ReadModelFile(std::istream& input) {
  ModelFile file;
  StudyShape& shape = file.shape;
  for (std::string keyword; input >> keyword;) {
    if (keyword == "sizes") {
      input >> shape.store_size >> shape.partial_size;
    } else if (keyword == "partial") {
      std::string name;
      input >> name;
      input >> shape.summary_partial_sizes[name];
    } else if (keyword == "site") {
      SiteShape& site = shape.sites.emplace_back();
      input >> file.site_names.emplace_back() >> site.worker_count >> site.host_size.core_count >>
          site.host_size.gpu_count >> site.slowdown >> site.hosts_per_allocation;
    } else if (keyword == "memory") {
      input >> shape.sites.back().host_size.memory_size;
    } else if (keyword == "link") {
      input >> shape.sites.back().bytes_per_second >> shape.sites.back().delay;
    } else if (keyword == "allocation") {
      input >> shape.sites.back().allocation_seconds >> shape.sites.back().queue_seconds;
    } else if (keyword == "cut") {
      input >> shape.sites.back().cut_start >> shape.sites.back().cut_end;
    } else if (keyword == "host") {
      SiteShape::HostLoss& loss = shape.sites.back().host_losses.emplace_back();
      input >> loss.start_time >> loss.end_time >> loss.host_index;
    } else {
      std::pair<std::string, uint32_t> key;
      StudyShape::Member member;
      input >> key.first >> key.second >> member.seconds >> member.value >> member.field_size;
      file.members[key] = member;
    }
  }
  return file;
}

void WriteTrace(StudyModel& model, const std::vector<std::string>& site_names) {
  std::ofstream trace("trace");
  size_t index = 0;
  for (const Execution& execution : model.job().executions) {
    const std::optional<MemberId> member = model.planner().FindMember(execution.unit_id);
    if (!member) continue;
    const std::string name =
        fmt::format("{} {} {} {}", model.planner().graph().GetStage(member->stage_index).name, member->index,
                    site_names[execution.site], ++index);
    fmt::print(trace, "start {:.3f} {}\n", execution.time, name);
    if (execution.has_succeeded) fmt::print(trace, "end {:.3f} {}\n", execution.end_time.value_or(0), name);
  }
}

int SimulateStudy(double max_seconds) {
  std::ifstream input("model.txt");
  ModelFile file = ReadModelFile(input);
  const StudyDefinition study = ReadStudyFile("study.toml", {.site_names = file.site_names});
  for (const auto& [key, member] : file.members)
    file.shape.members[{study.FindStage(key.first).value(), key.second}] = member;
  StudyModel model(study, file.shape);
  const bool has_finished = model.RunUntil(max_seconds);
  WriteTrace(model, file.site_names);
  fmt::print(
      R"({{"run_seconds": {:.1f}, "lease_count": {}, "fetched_bytes": {}, "peak_store_bytes": {}, "store_wait_seconds": {:.0f}}})"
      "\n",
      model.job().GetTime(), model.job().input_count, model.fetched_size(), model.peak_store_size(),
      model.store_wait_seconds());
  return has_finished ? 0 : 1;
}

}  // namespace
}  // namespace metacomm::scheduling

int main(int argument_count, char** arguments) {
  return metacomm::scheduling::SimulateStudy(argument_count > 1 ? std::stod(arguments[1]) : 3600);
}
