// Whether the job would survive the loss of its master's host. These types define takeover.json.
#pragma once

#include "status/json_fields.h"

namespace metacomm {

enum class HolderRole : uint8_t { kUnreachable, kMaster, kVoter, kFollower, kCatchingUp, kSpare };
NLOHMANN_JSON_SERIALIZE_ENUM(HolderRole, {{HolderRole::kUnreachable, "unreachable"},
                                          {HolderRole::kMaster, "master"},
                                          {HolderRole::kVoter, "voter"},
                                          {HolderRole::kFollower, "follower"},
                                          {HolderRole::kCatchingUp, "catching_up"},
                                          {HolderRole::kSpare, "spare"}})

// A host that has, or may get, a copy of the log.
struct HolderStatus {
  uint32_t index = 0;  // 0 is the output directory, and replica R is R + 1.
  std::string host;
  HolderRole role = HolderRole::kUnreachable;
  std::string site;  // Empty without replica_sites.
  METACOMM_JSON_FIELDS(HolderStatus, index, host, role, site)
};

struct TakeoverStatus {
  bool is_available = false;
  std::string reason;  // Why it is not.
  std::vector<HolderStatus> holders;
  bool is_copy_current = false;  // The log of this directory has what the master saved some seconds ago.
  bool has_serving_master = false;
  double updated_at = 0;
  std::string ineligibility;  // Why the holder of this directory cannot run the master.
  METACOMM_JSON_FIELDS(TakeoverStatus, is_available, reason, holders, is_copy_current, has_serving_master,
                       updated_at, ineligibility)
};

}  // namespace metacomm
