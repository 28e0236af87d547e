// Messages between the supervisor and an agent, over the standard input and output of the agent's connector.
// The agent first sends kGreeting; whatever precedes it, such as the output of a login script, is skipped.
// Each message then has a 4-byte big-endian size, a type byte and a serialized struct.
#pragma once

#include "launcher/agent/process_state.h"
#include "launcher/config/job_files.h"

namespace metacomm {

constexpr std::string_view kGreetingPrefix = "metacomm agent protocol ";
constexpr std::string_view kGreeting = "metacomm agent protocol 4\n";

enum class AgentMessageType : uint8_t {
  kHello,       // From the agent, first: AgentHello.
  kStart,       // To the agent, in reply: StartRequest.
  kDirective,   // To the agent: Directive.
  kState,       // From the agent: ProcessState.
  kOutput,      // From the agent: ProcessOutput.
  kDemand,      // To an agent that has allocations: SiteDemand.
  kTaskReport,  // From a task of an allocation: TaskReport.
  // A uint64_t that counts an agent's outputs. From the agent: those before the first on this connection.
  // To the agent: those that the supervisor has written. The agent repeats the others on its next connection.
  kOutputPosition,
  kRefusal,    // From the agent: a std::string that says why it does not serve this launch.
  kHeartbeat,  // To the agent, every kSupervisorHeartbeatInterval, unless from a standby. Its body is
               // ignored.
};

constexpr Duration kSupervisorHeartbeatInterval = 1s;

struct AgentHello {
  pid_t pid = 0;
  uint64_t session = 0;  // 0 before the first StartRequest.
  METACOMM_FIELDS(pid, session)
};

// An agent that the supervisor of its site may start.
struct SiteAgent {
  uint32_t id = 0;  // Unique in the launch, and nonzero.
  AgentPlan plan;
  METACOMM_FIELDS(id, plan)
};

// An agent of an older session stops its processes and exits. One of this session reports their states.
struct StartRequest {
  uint64_t session = 0;
  RunIdentity run;
  AgentPlan plan;
  JobFiles files;
  Directive directive;
  bool is_temporary = false;            // A remote agent removes its directory when it exits.
  std::vector<ProcessId> lost_workers;  // They died with the previous agent of this plan.
  uint32_t agent_id = 0;
  std::vector<SiteAgent> site_agents;  // For an agent with a gateway, which may supervise its site.
  Duration master_silence{};           // As the site's supervisor has measured it.
  METACOMM_FIELDS(session, run, plan, files, directive, is_temporary, lost_workers, agent_id, site_agents,
                  master_silence)
};

struct ProcessOutput {
  int stream = 0;
  std::string text;
  METACOMM_FIELDS(stream, text)
};

// One end of the protocol, on a connected socket.
class AgentStream {
 public:
  enum class Side : uint8_t { kAgent, kSupervisor };
  struct Callbacks {
    // An Error closes the stream.
    std::function<void(AgentMessageType, const SharedBytes&)> on_message;
    // Called once, with the Error's message if there was one. It must not destroy the stream.
    std::function<void(const std::string& reason)> on_closed;
  };

  AgentStream(EventLoop& loop, FileDescriptor socket, Side side, Callbacks callbacks);
  AgentStream(const AgentStream&) = delete;
  AgentStream& operator=(const AgentStream&) = delete;
  ~AgentStream();

  template <typename Message>
  void Send(AgentMessageType type, const Message& message) {
    SendSerialized(type, Serialize(message));
  }
  size_t GetQueuedSize() const { return output_.size(); }
  bool IsOpen() const { return static_cast<bool>(socket_); }

 private:
  void SendSerialized(AgentMessageType type, const Bytes& body);
  void HandleEvents(uint32_t events);
  // Returns whether the greeting has been received.
  bool SkipGreeting();
  void DispatchMessages();
  void Close(const std::string& reason);

  EventLoop& loop_;
  FileDescriptor socket_;
  Callbacks callbacks_;
  bool expects_greeting_;
  std::string input_;
  std::string output_;
};

}  // namespace metacomm
