#include "testbed/fault_schedule.h"

#include <fmt/format.h>

#include <charconv>
#include <csignal>
#include <fstream>
#include <set>
#include <sstream>

#include "base/error.h"
#include "base/quantity.h"
#include "base/toml_library.h"

namespace metacomm {
namespace {

constexpr int64_t kMaximumFaultCount = 100'000;

[[noreturn]] void ThrowInvalid(const std::string& message) {
  throw Error(ErrorCode::kInvalidArgument, message);
}

// Reads the keys of one table, and locates errors.
class KeyReader {
 public:
  KeyReader(const toml::table& table, const std::string& path) : table_(table), path_(path) {}

  // Calls `parse` with the value of `key`, if present.
  template <typename Parser>
  bool ReadNode(const std::string& key, Parser parse) {
    known_keys_.insert(key);
    const toml::node* node = table_.get(key);
    if (node == nullptr) return false;
    try {
      parse(*node);
    } catch (const Error& error) {
      ThrowAt(*node, key, error.what());
    }
    return true;
  }

  template <typename Parser>
  bool ReadString(const std::string& key, Parser parse) {
    return ReadNode(key, [&](const toml::node& node) {
      if (!node.is_string()) ThrowInvalid("expected a string");
      parse(node.as_string()->get());
    });
  }

  void RequireKey(bool is_present, const std::string& key) const {
    if (!is_present) ThrowAt(table_, key, "the key is required");
  }

  void RejectUnknownKeys(const std::string& message) const {
    for (const auto& [key, node] : table_) {
      if (!known_keys_.contains(std::string(key.str()))) ThrowAt(node, key.str(), message);
    }
  }

 private:
  [[noreturn]] void ThrowAt(const toml::node& node, std::string_view key, const std::string& message) const {
    ThrowInvalid(fmt::format("{}:{}: key \"{}\": {}", path_, node.source().begin.line, key, message));
  }

  const toml::table& table_;
  const std::string& path_;
  std::set<std::string> known_keys_;
};

int64_t ParseInteger(const toml::node& node, int64_t minimum, int64_t maximum) {
  const std::optional<int64_t> value = node.value_exact<int64_t>();
  if (!value || *value < minimum || *value > maximum) {
    ThrowInvalid(fmt::format("expected an integer from {} to {}", minimum, maximum));
  }
  return *value;
}

// Parses a duration into `time`, or a percentage into `fraction`.
void ParseOffset(const std::string& text, Duration& time, double& fraction) {
  if (!text.ends_with('%')) {
    time = ParseDuration(text);
    return;
  }
  double percent = -1;
  if (std::from_chars(text.data(), &text.back(), percent).ptr != &text.back() ||
      !(percent >= 0 && percent <= 100)) {
    ThrowInvalid(fmt::format("invalid percentage \"{}\": expected 0% to 100%", text));
  }
  fraction = percent / 100;
}

void ParseAction(const std::string& action, Fault& fault) {
  static const std::map<std::string, int> kSignals = {
      {"kill", SIGKILL}, {"terminate", SIGTERM}, {"pause", SIGSTOP}, {"resume", SIGCONT}};
  static const std::map<std::string, LinkCommand::Action> kLinkActions = {
      {"cut", LinkCommand::Action::kCut},
      {"heal", LinkCommand::Action::kHeal},
      {"shape", LinkCommand::Action::kShape},
      {"reset", LinkCommand::Action::kReset}};
  fault.action = action;
  if (kSignals.contains(action)) {
    fault.signal = kSignals.at(action);
  } else if (kLinkActions.contains(action)) {
    fault.link_command.action = kLinkActions.at(action);
  } else {
    ThrowInvalid(fmt::format(
        "invalid action \"{}\": expected kill, terminate, pause, resume, cut, heal, shape or reset", action));
  }
}

void ReadProcessSelector(KeyReader& reader, ProcessSelector& selector) {
  const bool has_role = reader.ReadString("role", [&](const std::string& role) {
    if (role != "worker" && role != "gateway" && role != "master" && role != "replica") {
      ThrowInvalid(fmt::format("invalid role \"{}\": expected worker, gateway, master or replica", role));
    }
    selector.role = role;
  });
  reader.RequireKey(has_role, "role");
  reader.ReadString("site", [&](const std::string& site) { selector.site = site; });
  reader.ReadNode(selector.role == "worker" ? "rank" : "index",
                  [&](const toml::node& node) { selector.index = ParseInteger(node, 0, UINT32_MAX); });
  reader.ReadNode("count", [&](const toml::node& node) {
    selector.count =
        node.value_exact<std::string>() == "all" ? ProcessSelector::kAll : ParseInteger(node, 1, UINT32_MAX);
  });
}

void ReadLinkCommand(KeyReader& reader, LinkCommand& command) {
  reader.RequireKey(reader.ReadString("site", [&](const std::string& site) { command.site = site; }), "site");
  reader.ReadString("peer", [&](const std::string& peer) { command.peer = peer; });
  if (command.action == LinkCommand::Action::kReset) return;
  reader.ReadString("direction",
                    [&](const std::string& text) { command.direction = ParseLinkDirection(text); });
  if (command.action != LinkCommand::Action::kShape) return;
  reader.ReadString("bandwidth",
                    [&](const std::string& text) { command.bits_per_second = ParseBitRate(text); });
  reader.ReadString("delay", [&](const std::string& text) { command.delay = ParseDuration(text); });
}

void AppendFaults(KeyReader reader, std::vector<Fault>& faults) {
  Fault fault;
  reader.RequireKey(reader.ReadString("action", [&](const std::string& text) { ParseAction(text, fault); }),
                    "action");
  reader.RequireKey(
      reader.ReadString(
          "at", [&](const std::string& text) { ParseOffset(text, fault.time, fault.saved_fraction); }),
      "at");
  if (fault.signal != 0) {
    ReadProcessSelector(reader, fault.processes);
  } else {
    ReadLinkCommand(reader, fault.link_command);
  }
  if (fault.action == "pause" || fault.action == "cut" || fault.action == "shape") {
    reader.ReadString("duration", [&](const std::string& text) { fault.duration = ParseDuration(text); });
  }
  int64_t repeat_count = 1;
  reader.ReadNode("repeat", [&](const toml::node& node) {
    repeat_count = ParseInteger(node, 1, kMaximumFaultCount - std::ssize(faults));
  });
  Duration time_interval = 0s;
  double fraction_interval = 0;
  const bool has_interval = reader.ReadString("interval", [&](const std::string& text) {
    ParseOffset(text, time_interval, fraction_interval);
    if (ToSeconds(time_interval) * repeat_count > 1e9)
      ThrowInvalid("interval times repeat exceeds 1e9 seconds");
  });
  reader.RequireKey(has_interval || repeat_count == 1, "interval");
  reader.RejectUnknownKeys(fmt::format("unknown key for action \"{}\"", fault.action));
  for (int64_t repetition = 0; repetition < repeat_count; ++repetition) {
    faults.push_back(fault);
    fault.time += time_interval;
    fault.saved_fraction += fraction_interval;
  }
}

}  // namespace

FaultSchedule ParseFaultSchedule(std::string_view text, const std::string& path) {
  toml::table document;
  try {
    document = toml::parse(text);
  } catch (const toml::parse_error& error) {
    ThrowInvalid(fmt::format("{}:{}: {}", path, error.source().begin.line, error.description()));
  }
  FaultSchedule schedule;
  KeyReader reader(document, path);
  reader.ReadNode("seed", [&](const toml::node& node) { schedule.seed = ParseInteger(node, 0, INT64_MAX); });
  const bool has_faults = reader.ReadNode("fault", [](const toml::node& node) {
    if (!node.is_array_of_tables()) ThrowInvalid("expected [[fault]] tables");
  });
  reader.RejectUnknownKeys("unknown key");
  if (!has_faults) return schedule;
  for (const toml::node& entry : *document["fault"].as_array()) {
    AppendFaults(KeyReader(*entry.as_table(), path), schedule.faults);
  }
  return schedule;
}

FaultSchedule LoadFaultSchedule(const std::string& path) {
  const std::ifstream file(path);
  if (!file) ThrowInvalid(fmt::format("cannot open the fault schedule {}", path));
  std::ostringstream text;
  text << file.rdbuf();
  return ParseFaultSchedule(text.str(), path);
}

}  // namespace metacomm
