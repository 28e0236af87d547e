// Decides which agents of a site to start while the job's supervisor is absent (docs/internals/launcher.md).
// No I/O.
//
// The agent of each gateway has one. They need no agreement, because starting an agent that runs has no
// effect. To spare the hosts ssh connections, only the first of them that the gateways hear acts.
#pragma once

#include <map>
#include <vector>

#include "base/range_set.h"
#include "launcher/ssh/site_access.h"

namespace metacomm {

enum class AgentStartOutcome : uint8_t {
  kRunning,      // The agent runs now, or did before.
  kFailed,       // Its host is down, or the command has failed there.
  kRejected,     // ssh has failed to authenticate.
  kLaunchEnded,  // The host has seen the end of this launch, or a later launch.
};

class SiteSupervisor {
 public:
  // An agent is missing once the surveys of this long lack it. That exceeds a reconnection to a gateway.
  static constexpr Duration kAbsenceTimeout = 3s;
  // A survey that is older does not count.
  static constexpr Duration kSurveyLifetime = 5s;
  // Starts in progress, and those of them that are younger than SiteAccess::kHandshakeDuration.
  static constexpr size_t kMaximumStartCount = 128, kMaximumHandshakeCount = 8;

  // `own_id` is 0 for an owner outside the site.
  explicit SiteSupervisor(uint32_t own_id) : own_id_(own_id) {}

  // `supervisor_ids` are those of `agent_ids` that have a SiteSupervisor.
  void SetAgents(const RangeSet& agent_ids, RangeSet supervisor_ids, TimePoint now);
  // `connected_ids` are the agents that one gateway hears.
  void HandleSurvey(const RangeSet& connected_ids, TimePoint now);
  // Returns the agents to start now. Each start ends with HandleStartOutcome.
  std::vector<uint32_t> BeginStarts(TimePoint now);
  void HandleStartOutcome(uint32_t agent_id, AgentStartOutcome outcome, TimePoint now);

  bool has_launch_ended() const { return has_launch_ended_; }

 private:
  struct Agent {
    TimePoint presence_time;  // When it was last in a survey, or when the surveys began.
    TimePoint start_time;     // Of the current start, or the earliest for the next.
    bool is_starting = false;
    uint32_t start_count = 0, rejection_count = 0;  // Since it was last in a survey.
  };

  bool IsMissing(const Agent& agent) const;
  bool IsResponsible(TimePoint now) const;

  const uint32_t own_id_;
  std::map<uint32_t, Agent> agents_;
  RangeSet supervisor_ids_;
  std::optional<TimePoint> survey_time_;
  SiteAccess access_;
  bool has_launch_ended_ = false;
};

}  // namespace metacomm
