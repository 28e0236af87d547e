#include "launcher/config/mpi_reissue_table.h"

#include <algorithm>

namespace metacomm {
namespace {

constexpr uint32_t kMaximumMessageCount = 1'000'000;

bool IsAny(const ConfigTable& table, std::string_view key) {
  return table.ContainsString(key) && table.GetChoice(key, {"any"}) == "any";
}

// Without stateless_workers, tags only name a task in messages, and group the parts of an answer.
std::vector<int> ParseTags(const ConfigTable& table, std::string_view key, bool is_required) {
  if (IsAny(table, key) || (!is_required && !table.Contains(key))) return {kAnyTag};
  std::vector<int> tags = table.GetNonNegativeIntegers(key);
  if (tags.empty()) table.RejectKey(key, R"(expected a list of tags, or "any")");
  return tags;
}

uint32_t ParseMessageCount(const ConfigTable& table, std::string_view key, uint32_t fallback) {
  return IsAny(table, key) ? 0 : table.GetInteger(key, fallback, 1, kMaximumMessageCount);
}

}  // namespace

MpiReissueRules ParseMpiReissueTable(const ConfigTable& root) {
  MpiReissueRules rules;
  const auto table = root.GetTable(
      "mpi_reissue", {"task_tags", "result_tags", "task_messages", "result_messages", "prologue_messages",
                      "stop_tags", "persistent_tags", "persistent_broadcasts", "stateless_collectives",
                      "stateless_workers", "varying_values"});
  if (!table) return rules;
  rules.has_stateless_workers = table->GetBoolean("stateless_workers", false);
  rules.is_statelessness_declared = table->Contains("stateless_workers");
  rules.task_tags = ParseTags(*table, "task_tags", rules.has_stateless_workers);
  rules.result_tags = ParseTags(*table, "result_tags", rules.has_stateless_workers);
  rules.varying_value_indices = IsAny(*table, "varying_values")
                                    ? std::vector{kAnyTag}
                                    : table->GetNonNegativeIntegers("varying_values");
  rules.task_message_count = ParseMessageCount(*table, "task_messages", rules.task_message_count);
  rules.result_message_count = ParseMessageCount(*table, "result_messages", rules.result_message_count);
  rules.prologue_message_count = table->GetInteger("prologue_messages", 0, 0, kMaximumMessageCount);
  rules.has_persistent_broadcasts = table->GetBoolean("persistent_broadcasts", false);
  rules.has_stateless_collectives = table->GetBoolean("stateless_collectives", false);
  for (const auto& [key, tags] :
       {std::pair("stop_tags", &rules.stop_tags), {"persistent_tags", &rules.persistent_tags}}) {
    *tags = table->GetNonNegativeIntegers(key);
    const auto common = std::ranges::find_first_of(*tags, rules.task_tags);
    if (common != tags->end())
      table->RejectKey(key, "tag " + std::to_string(*common) + " is also in task_tags");
  }
  return rules;
}

}  // namespace metacomm
