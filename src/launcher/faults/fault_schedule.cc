#include "launcher/faults/fault_schedule.h"

#include <fmt/format.h>

#include <csignal>

#include "base/quantity.h"
#include "base/text.h"
#include "launcher/config/config_table.h"

namespace metacomm {
namespace {

constexpr uint32_t kMaximumFaultCount = 100'000;

// One of the two is 0.
struct Offset {
  Duration time{};
  double saved_fraction = 0;
};

Offset ParseOffset(const std::string& text) {
  if (!text.ends_with('%')) return {.time = ParseDuration(text)};
  const double percent = ParseNumber<double>(text.substr(0, text.size() - 1)).value_or(-1);
  if (percent >= 0 && percent <= 100) return {.saved_fraction = percent / 100};
  throw Error(ErrorCode::kInvalidArgument,
              fmt::format("invalid percentage \"{}\": expected 0% to 100%", text));
}

void RequireKey(const ConfigTable& table, std::string_view key) {
  if (!table.Contains(key)) table.RejectKey(key, "the key is required");
}

// These two add the keys that they read to `keys`.

ProcessSelector ParseProcessSelector(const ConfigTable& table, std::vector<std::string_view>& keys) {
  RequireKey(table, "role");
  ProcessSelector selector{
      table.GetChoice("role", {"worker", "gateway", "master", "replica", "host", "master_host", "site"}),
      table.GetString("site")};
  if (selector.role == "site") RequireKey(table, "site");
  keys.emplace_back("role");
  if (selector.role == "site" || selector.role == "master_host") return selector;
  const char* index_key = selector.role == "worker" ? "rank" : "index";
  keys.insert(keys.end(), {"count", index_key});
  if (table.Contains(index_key)) selector.index = table.GetInteger(index_key, 0, 0, UINT32_MAX);
  const bool selects_all = table.ContainsString("count") && table.GetString("count") == "all";
  selector.count = selects_all ? ProcessSelector::kAll : table.GetInteger("count", 1, 1, UINT32_MAX);
  return selector;
}

LinkCommand ParseLinkCommand(const ConfigTable& table, LinkCommand::Action action,
                             std::vector<std::string_view>& keys) {
  RequireKey(table, "site");
  keys.emplace_back("peer");
  if (action != LinkCommand::Action::kReset) keys.emplace_back("direction");
  if (action == LinkCommand::Action::kShape) keys.insert(keys.end(), {"bandwidth", "delay"});
  return {.action = action,
          .site = table.GetString("site"),
          .peer = table.GetString("peer"),
          .direction = table.GetParsed("direction", LinkCommand::Direction::kBoth, ParseLinkDirection),
          .bits_per_second = table.GetParsed("bandwidth", std::optional<double>(), ParseBitRate),
          .delay = table.GetParsed("delay", std::optional<Duration>(), ParseDuration)};
}

void AppendFaults(const ConfigTable& table, std::vector<Fault>& faults) {
  using enum LinkCommand::Action;
  const std::map<std::string, int> signals = {
      {"kill", SIGKILL}, {"terminate", SIGTERM}, {"pause", SIGSTOP}, {"resume", SIGCONT}};
  const std::map<std::string, LinkCommand::Action> link_actions = {
      {"cut", kCut}, {"heal", kHeal}, {"shape", kShape}, {"reset", kReset}};
  RequireKey(table, "action");
  Fault fault{.action = table.GetChoice(
                  "action", {"kill", "terminate", "pause", "resume", "cut", "heal", "shape", "reset"})};
  RequireKey(table, "at");
  std::vector<std::string_view> keys = {"action", "at", "site", "repeat", "interval"};
  if (signals.contains(fault.action)) {
    fault.signal = signals.at(fault.action);
    fault.processes = ParseProcessSelector(table, keys);
  } else {
    fault.link_command = ParseLinkCommand(table, link_actions.at(fault.action), keys);
  }
  if (fault.action == "pause" || fault.action == "cut" || fault.action == "shape")
    keys.emplace_back("duration");
  if (fault.processes.SelectsHosts()) {
    if (fault.signal != SIGKILL) table.RejectKey("action", R"(a host or site takes only "kill")");
    keys.insert(keys.end(), {"duration", "erase"});
  }
  table.CheckKeys(keys);
  fault.erases_disks = table.GetBoolean("erase", false);
  fault.duration = table.GetParsed("duration", std::optional<Duration>(), ParseDuration);

  const Offset start = table.GetParsed("at", Offset(), ParseOffset);
  const Offset interval = table.GetParsed("interval", Offset(), ParseOffset);
  const uint32_t repeat_count = table.GetInteger(
      "repeat", 1, 1, kMaximumFaultCount - std::min<size_t>(faults.size(), kMaximumFaultCount));
  if (repeat_count > 1) RequireKey(table, "interval");
  if (ToSeconds(interval.time) * repeat_count > 1e9)
    table.RejectKey("interval", "interval times repeat exceeds 1e9 seconds");
  for (uint32_t repetition = 0; repetition < repeat_count; ++repetition) {
    fault.time = start.time + repetition * interval.time;
    fault.saved_fraction = start.saved_fraction + repetition * interval.saved_fraction;
    faults.push_back(fault);
  }
}

}  // namespace

FaultSchedule ParseFaultSchedule(std::string_view text, const std::string& path) {
  const toml::table document = ParseToml(text, path);
  const ConfigTable root(document, "", {"seed", "fault"});
  const std::optional<int64_t> seed = document["seed"].value_exact<int64_t>();
  if (root.Contains("seed") && seed.value_or(-1) < 0)
    root.RejectKey("seed", "expected an integer that is not negative");
  FaultSchedule schedule{.seed = static_cast<uint64_t>(seed.value_or(1))};
  for (const ConfigTable& table :
       root.GetTables("fault", {"action", "at", "site", "repeat", "interval", "duration", "role", "count",
                                "rank", "index", "peer", "direction", "bandwidth", "delay", "erase"})) {
    AppendFaults(table, schedule.faults);
  }
  return schedule;
}

FaultSchedule LoadFaultSchedule(const std::string& path) {
  return ParseFaultSchedule(ReadTomlText(path, "fault schedule"), path);
}

}  // namespace metacomm
