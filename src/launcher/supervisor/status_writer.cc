#include "launcher/supervisor/status_writer.h"

#include "launcher/config/layout.h"
#include "launcher/supervisor/control.h"

namespace metacomm {

StatusWriter::StatusWriter(Path output_directory)
    : output_directory_(std::move(output_directory)),
      history_(ReadJsonFile(output_directory_ / kStatusHistoryFile)) {}

void StatusWriter::RecordHistory() {
  const Json master_status = ReadJsonFile(output_directory_ / kMasterStatusFile);
  const std::string state = master_status.value("state", "");
  if (state != "running" && state != "paused") return;
  if (!history_.AddObservation(master_status, static_cast<double>(GetUnixMicroseconds()) * 1e-6)) return;
  try {
    WriteStatusFile(output_directory_ / kStatusHistoryFile, history_.Format());
  } catch (const Error&) {
    return;  // The next write has this sample too.
  }
}

void StatusWriter::Update(const JobMonitor& monitor) {
  if (GetMonotonicTime() >= next_observation_time_ && monitor.mode() == ProcessMode::kEnsemble) {
    next_observation_time_ = GetMonotonicTime() + 1s;
    RecordHistory();
  }
  const TimePoint start_time = GetMonotonicTime();
  if (monitor.revision() == written_revision_ || start_time < next_write_time_) return;
  Write(monitor, false);
  next_write_time_ = start_time + 10 * (GetMonotonicTime() - start_time);
}

void StatusWriter::Finish(const JobMonitor& monitor) { Write(monitor, true); }

void StatusWriter::SetAgent(const AgentPlan& agent, pid_t pid) {
  agents_[agent.name] = {{"site", agent.site}, {"host", agent.host}, {"pid", pid}};
}

void StatusWriter::Write(const JobMonitor& monitor, bool has_finished) {
  constexpr std::array kModeNames = {"unknown", "mpi", "ensemble"};
  Json status = {{"version", 1},
                 {"mode", kModeNames.at(static_cast<size_t>(monitor.mode()))},
                 {"supervisor", {{"host", GetHostName()}, {"pid", getpid()}}},
                 {"master_incarnation", monitor.GetMasterIncarnation()}};
  Json processes = {{"version", 1}, {"processes", Json::array()}, {"agents", Json::array()}};
  if (has_finished) {
    status["exit_status"] = monitor.outcome()->exit_status;
    status["rank_exit_status"] = monitor.outcome()->rank_exit_status;
    status["message"] = monitor.outcome()->message;
  } else {
    processes["processes"] = monitor.FormatProcesses();
    for (const auto& [name, agent] : agents_) processes["agents"].push_back(agent);
  }
  try {
    WriteStatusFile(output_directory_ / kProcessesFile, processes);
    WriteStatusFile(output_directory_ / kRunStatusFile, status);
    written_revision_ = monitor.revision();
    if (has_finished) ClearControlFlags(output_directory_, {"cancelled", "recover"});
  } catch (const Error&) {
    written_revision_ = 0;  // Tried again later.
  }
}

}  // namespace metacomm
