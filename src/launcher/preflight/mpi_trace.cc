#include "launcher/preflight/mpi_trace.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <set>
#include <sstream>

#include "launcher/config/mpi_reissue_table.h"

namespace metacomm {
namespace {

// With more distinct tags than this, the tags are taken to number the tasks.
constexpr size_t kMaxListedTagCount = 3;
constexpr size_t kMinExchangeCount = 4;

struct Event {
  bool is_input = false;
  Rank peer = 0;
  std::string kind;
  int tag = 0;

  bool is_with_master() const { return peer == kMasterRank && kind == "message"; }
  bool HasTag(const std::vector<int>& tags) const {
    return is_with_master() && (tags[0] == kAnyTag || std::ranges::count(tags, tag) != 0);
  }
};

// Messages from rank 0, and the messages to it that follow at once.
struct Exchange {
  std::span<const Event> inputs;
  std::span<const Event> outputs;
};

struct WorkerTrace {
  std::vector<Event> events;
  std::vector<Exchange> exchanges;
};

std::map<Rank, WorkerTrace> ParseTrace(const std::string& trace) {
  std::map<Rank, WorkerTrace> workers;
  std::istringstream stream(trace.substr(0, trace.rfind('\n')));
  Rank rank = 0;
  std::string direction;
  for (Event event; stream >> rank >> direction >> event.peer >> event.kind >> event.tag;) {
    event.is_input = direction == "in";
    workers[rank].events.push_back(event);
  }
  const auto is_input = [](const Event& event) { return event.is_with_master() && event.is_input; };
  const auto is_output = [](const Event& event) { return event.is_with_master() && !event.is_input; };
  for (auto& [worker_rank, worker] : workers) {
    const auto end = worker.events.cend();
    for (auto next = worker.events.cbegin(); next != end;) {
      const auto first_input = std::find_if(next, end, is_input);
      const auto first_output = std::find_if_not(first_input, end, is_input);
      next = std::find_if_not(first_output, end, is_output);
      if (next != first_output)
        worker.exchanges.push_back({{first_input, first_output}, {first_output, next}});
    }
  }
  return workers;
}

// The most frequent value.
template <typename Value>
Value FindMode(const std::map<Value, size_t>& counts) {
  return std::ranges::max_element(counts, {}, [](const auto& entry) { return entry.second; })->first;
}

std::vector<int> CollectTags(const std::vector<std::span<const Event>>& groups) {
  std::map<size_t, size_t> size_counts;
  for (const auto& group : groups) ++size_counts[group.size()];
  const size_t usual_size = FindMode(size_counts);
  std::set<int> tags;
  for (const auto& group : groups) {
    if (group.size() != usual_size) continue;
    for (const Event& event : group) tags.insert(event.tag);
  }
  return tags.size() > kMaxListedTagCount * usual_size ? std::vector{kAnyTag}
                                                       : std::vector(tags.begin(), tags.end());
}

uint32_t CountTagged(std::span<const Event> events, const std::vector<int>& tags) {
  return std::ranges::count_if(events, [&](const Event& event) { return event.HasTag(tags); });
}

// 0 if the groups differ.
uint32_t FindCommonCount(const std::vector<std::span<const Event>>& groups, const std::vector<int>& tags) {
  const uint32_t count = CountTagged(groups[0], tags);
  return std::ranges::all_of(groups, [&](const auto& group) { return CountTagged(group, tags) == count; })
             ? count
             : 0;
}

// Finds the end of the worker's prologue, and checks what follows.
void CheckWorker(Rank rank, const WorkerTrace& worker, MpiTraceAnalysis& analysis) {
  MpiReissueRules& rules = analysis.rules;
  const auto first_task = std::ranges::find_if(worker.exchanges, [&](const Exchange& exchange) {
    return exchange.inputs.back().HasTag(rules.task_tags) && exchange.outputs[0].HasTag(rules.result_tags);
  });
  if (first_task == worker.exchanges.end()) return;
  const Event* const first_result = first_task->outputs.data();
  const uint32_t input_count = std::count_if(worker.events.data(), first_result, [&](const Event& event) {
    return event.is_input && event.HasTag(rules.task_tags);
  });
  if (rules.task_message_count != 0 && input_count > rules.task_message_count) {
    rules.prologue_message_count = input_count - rules.task_message_count;
  }
  const auto last_event = std::find_if(worker.events.rbegin(), worker.events.rend(), [](const Event& event) {
    return event.is_input ? event.kind == "message" : event.kind != "barrier";
  });
  analysis.ends_with_answer |= !last_event->is_input && last_event->HasTag(rules.result_tags);
  for (const Event& event : std::span(first_result, worker.events.data() + worker.events.size())) {
    analysis.has_later_broadcasts |= event.is_input && event.kind == "broadcast";
    if (event.is_input || event.kind == "barrier" || event.HasTag(rules.result_tags)) continue;
    if (event.kind != "message") {
      analysis.has_later_contributions = true;
    } else if (analysis.problem.empty()) {
      analysis.problem = fmt::format(
          "after its first task, rank {} sends rank {} a message with tag {} that is no answer; a restarted "
          "worker would lack the state for that",
          rank, event.peer, event.tag);
    }
  }
}

std::string FormatTags(const std::vector<int>& tags) {
  return tags[0] == kAnyTag ? R"("any")" : fmt::format("[{}]", fmt::join(tags, ", "));
}

}  // namespace

MpiTraceAnalysis AnalyzeMpiTrace(const std::string& trace) {
  const std::map<Rank, WorkerTrace> workers = ParseTrace(trace);
  std::vector<std::span<const Event>> tasks, answers;
  for (const auto& [rank, worker] : workers) {
    if (worker.exchanges.size() < kMinExchangeCount) continue;
    // The first may begin in the prologue, and the last may be incomplete or no task.
    for (const Exchange& exchange : std::span(worker.exchanges).subspan(1, worker.exchanges.size() - 2)) {
      tasks.push_back(exchange.inputs);
      answers.push_back(exchange.outputs);
    }
  }
  MpiTraceAnalysis analysis;
  if (tasks.empty()) {
    analysis.problem = fmt::format("no worker has answered {} messages from rank 0", kMinExchangeCount);
    return analysis;
  }
  MpiReissueRules& rules = analysis.rules;
  rules.task_tags = CollectTags(tasks);
  rules.result_tags = CollectTags(answers);
  rules.task_message_count = FindCommonCount(tasks, rules.task_tags);
  rules.result_message_count = FindCommonCount(answers, rules.result_tags);
  for (const auto& [rank, worker] : workers) CheckWorker(rank, worker, analysis);
  return analysis;
}

std::string FormatMpiReissueTable(const MpiTraceAnalysis& analysis, const MpiReissueRules& declared_rules,
                                  bool may_be_stateless) {
  const MpiReissueRules& rules = analysis.rules;
  if (!rules.is_enabled()) return "[mpi_reissue]\nstateless_workers = false\n";
  const auto format_count = [](uint32_t count) { return count == 0 ? R"("any")" : std::to_string(count); };
  std::string text = fmt::format(
      "[mpi_reissue]\ntask_tags = {}\nresult_tags = {}\ntask_messages = {}\nresult_messages = {}\n",
      FormatTags(rules.task_tags), FormatTags(rules.result_tags), format_count(rules.task_message_count),
      format_count(rules.result_message_count));
  if (rules.prologue_message_count != 0)
    text += fmt::format("prologue_messages = {}\n", rules.prologue_message_count);
  if (analysis.has_later_contributions)
    text += declared_rules.has_stateless_collectives ? "stateless_collectives = true\n"
                                                     : "#stateless_collectives = true\n";
  if (!may_be_stateless) return text + "stateless_workers = false\n";
  text +=
      "# This key states that an answered task leaves its worker as it was, including its loop, and that "
      "the\n"
      "# task's side effects can be repeated. The trial cannot prove that.\n";
  if (analysis.ends_with_answer)
    text +=
        "# Do not set it if a worker's last answer reports on its earlier tasks, as a sum or a count does.\n";
  if (analysis.ends_with_answer ||
      (analysis.has_later_contributions && !declared_rules.has_stateless_collectives))
    text += '#';
  text += "stateless_workers = true\n";
  if (analysis.has_later_broadcasts) {
    text +=
        "#persistent_broadcasts = true   # if each broadcast after the first task replaces the previous "
        "one\n";
  }
  return text;
}

}  // namespace metacomm
