// Mutual challenge-response authentication by the job secret, without I/O (docs/internals/wire-format.md).
#pragma once

#include <utility>

#include "wire/identity.h"

namespace metacomm {

// The process that a dialer expects at an address.
struct ExpectedPeer {
  ClientRole role = ClientRole::kGateway;
  Rank rank = 0;
  std::optional<SiteIndex> site;  // Only the index of a gateway needs it.
};

struct Credentials {
  uint64_t job_id = 0;
  std::string secret;
  ClientIdentity identity;
  // No other process gets a proof, so one that has taken a dead peer's port cannot relay the handshake.
  std::optional<ExpectedPeer> expected_peer;

  Credentials ExpectPeer(const ExpectedPeer& peer) const { return {job_id, secret, identity, peer}; }
};

Credentials MakeCredentials(const ProcessContext& context, ClientRole role);

// The limit for a frame from a peer that is not yet authenticated.
constexpr size_t kMaxHandshakeSize = 1024;

class Handshake {
 public:
  enum class Side : uint8_t { kDialer, kListener };

  // The dialer's first message is available from TakeOutput at once.
  Handshake(Side side, Credentials credentials);

  // Throws kProtocol, naming the cause, if either side refuses the other.
  void HandleMessage(const SharedBytes& message);
  // The message to send next, or an empty one. After an exception it may tell the peer the cause.
  Bytes TakeOutput() { return std::exchange(output_, {}); }

  bool is_complete() const { return state_ == State::kComplete; }
  // The peer's greeting has the job's id.
  bool has_greeting() const { return state_ != State::kAwaitingGreeting; }
  // Authenticated once the handshake is complete.
  const ClientIdentity& peer() const { return peer_; }

 private:
  enum class State : uint8_t { kAwaitingGreeting, kAwaitingProof, kComplete };

  void HandleGreeting(const SharedBytes& message);
  void HandleProof(ByteView proof);
  Bytes ComputeProof(Side side) const;
  [[noreturn]] void RefusePeer(const std::string& cause);

  Side side_;
  Credentials credentials_;
  State state_ = State::kAwaitingGreeting;
  Bytes greeting_;
  Bytes transcript_;  // The dialer's greeting, then the listener's.
  Bytes output_;
  ClientIdentity peer_;
};

}  // namespace metacomm
