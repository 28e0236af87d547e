#include "launcher/slurm/allocation_task.h"

#include <sys/epoll.h>

#include "ensemble/identity/code_pin.h"
#include "launcher/agent/node_agent.h"
#include "launcher/slurm/allocation.h"

namespace metacomm {
namespace {

uint32_t GetSlurmVariable(const char* name) {
  const char* text = std::getenv(name);
  if (text == nullptr) throw Error(ErrorCode::kInvalidArgument, std::string(name) + " is not set");
  return std::strtoul(text, nullptr, 10);
}

NodeAgentOptions PlanTask(uint32_t task_index, const CommandLine& rank_command) {
  const ProcessContext context = LoadProcessContext();
  const SiteDescription& site = context.job.sites[context.site];
  const char* node_name = std::getenv("SLURMD_NODENAME");
  const std::string host = node_name == nullptr ? GetHostName() : node_name;
  return {
      .plan = {.name = site.name + "@" + host + "+task",
               .site = site.name,
               .host = host,
               .ranges = {DivideWorkers(site, GetSlurmVariable("SLURM_NTASKS"), task_index, rank_command)}},
      .run = context.run,
      .job_directory = context.job_directory,
      .directory = Path(context.job_directory).parent_path(),
      .code_directory = GetCodeDirectory()};
}

}  // namespace

int RunAllocationTask(const CommandLine& rank_command) {
  const uint32_t task_index = GetSlurmVariable("SLURM_PROCID");
  const auto send_message = [&](AgentMessageType type, const auto& message) {
    WriteAll(STDOUT_FILENO, FormatTaskMessage(task_index, type, Serialize(message)));
  };
  EventLoop loop;
  NodeAgent agent(loop, PlanTask(task_index, UnescapeRankCommand(rank_command)),
                  {[&](const ProcessState& state) { send_message(AgentMessageType::kState, state); },
                   [&](int stream, std::string_view text) {
                     send_message(AgentMessageType::kOutput, ProcessOutput{stream, std::string(text)});
                   }});
  const auto stop = [&] {
    agent.ApplyDirective({.stop_stage = StopStage::kDraining});
    loop.StartTimer(kBatchDrainTimeout,
                    [&] { agent.ApplyDirective({.stop_stage = StopStage::kTerminating}); });
  };
  const SignalHandler signals(loop, stop,
                              [&](pid_t pid, ExitCode exit) { agent.HandleChildExit(pid, exit); });
  TaskMessageParser parser;
  loop.Watch(STDIN_FILENO, EPOLLIN, [&](uint32_t) {
    char buffer[4096];
    const ssize_t size = read(STDIN_FILENO, buffer, sizeof buffer);
    if (size <= 0) {
      loop.Unwatch(STDIN_FILENO);
      return stop();
    }
    parser.Parse({buffer, static_cast<size_t>(size)}, [&](AgentMessageType, const SharedBytes& body) {
      agent.ApplyDirective(Deserialize<Directive>(body));
    });
  });
  loop.StartPeriodicTimer(20ms, [&] {
    if (agent.HaveRanksEnded()) agent.ApplyDirective({.stop_stage = StopStage::kTerminating});
    if (agent.IsStopped()) loop.Stop();
  });
  AdoptOrphans();
  loop.Run();
  KillChildren();
  return 0;
}

}  // namespace metacomm
