// A libfabric reliable-datagram endpoint. The library is loaded at run time, so programs link without it.
#pragma once

#include <functional>
#include <memory>

#include "base/bytes.h"

namespace metacomm {

class OfiEndpoint {
 public:
  using PeerHandle = uint64_t;
  // The eager limit of the common providers.
  static constexpr size_t kMaxDatagramSize = 16 << 10;

  struct Handlers {
    std::function<void(ByteView)> on_datagram;  // In any order.
    std::function<void(uint64_t tag, bool has_succeeded)> on_sent;
  };

  virtual ~OfiEndpoint() = default;

  // Two endpoints can communicate only if their providers are equal.
  virtual std::string GetProviderName() const = 0;
  virtual std::string GetDomainName() const = 0;  // The network interface.
  virtual Bytes GetAddress() const = 0;
  // Throws kSystem.
  virtual PeerHandle AddPeer(ByteView address) = 0;

  // Storage of kMaxDatagramSize bytes for the next Send.
  virtual uint8_t* GetSendBuffer() = 0;
  // Returns false if the provider is busy. Otherwise Poll later reports the outcome with `tag`.
  virtual bool Send(PeerHandle peer, size_t size, uint64_t tag) = 0;
  // Returns whether a handler was called.
  virtual bool Poll() = 0;

  // Becomes readable when Poll has work, after TryWait has returned true. -1 if the provider has none.
  virtual int GetWaitDescriptor() const = 0;
  virtual bool TryWait() = 0;
};

// Uses libfabric's first choice, on the interface of `host` if that provider has IP addresses. FI_PROVIDER
// restricts the choice. Throws kSystem if there is none, or no libfabric.
// Returns null for the provider shm. In libfabric 1.17 it gets SIGSEGV when two processes open endpoints with
// the same `host`, and in fi_cq_read after a peer's exit.
std::unique_ptr<OfiEndpoint> OpenOfiEndpoint(const std::string& host, OfiEndpoint::Handlers handlers);

}  // namespace metacomm
