// The link emulator process, and the commands that it accepts on DIR/testbed/control.sock.
#pragma once

#include <optional>
#include <string>

#include "base/serialization.h"

namespace metacomm {

struct LinkCommand {
  enum class Action : uint8_t {
    kCut,    // A direction is cut while either of its sites has cut it.
    kHeal,   // Undoes the cuts of `site` and, if given, those of `peer` on their link.
    kShape,  // Values that are absent return to those of the configuration.
    kReset,
    kStatus,
  };
  enum class Direction : uint8_t { kBoth, kOutbound, kInbound };  // As seen from `site`.

  Action action = Action::kStatus;
  std::string site;
  std::string peer;  // Empty selects every link of `site`.
  Direction direction = Direction::kBoth;
  std::optional<double> bits_per_second;
  std::optional<Duration> delay;
  METACOMM_FIELDS(action, site, peer, direction, bits_per_second, delay)
};

// Parses "both", "outbound" or "inbound". Throws kInvalidArgument.
LinkCommand::Direction ParseLinkDirection(std::string_view text);

// Emulates the links of DIR/testbed/links.json until SIGTERM or SIGINT, then writes their final status to
// DIR/testbed/status.json.
void RunEmulator(const std::string& output_directory);

// Whether the running emulator has cut a direction of the link between the two sites.
bool IsLinkCut(const std::string& output_directory, const std::string& first_site,
               const std::string& second_site);

// Returns the status of all links as JSON, once the running emulator has applied `command`.
// Throws kInvalidArgument if the run has no such link, and kSystem if its emulator does not answer.
std::string SendLinkCommand(const std::string& output_directory, const LinkCommand& command);

}  // namespace metacomm
