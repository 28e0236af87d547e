// Ordered, exactly-once messages between any two ranks of an MPI job: direct inside a site, through any
// live gateway between sites. Gateway and link faults cause only delay.
#pragma once

#include <functional>
#include <memory>
#include <mutex>

#include "messaging/message_receiver.h"
#include "wire/identity.h"

namespace metacomm {

class Transport;

// Callers hold mutex() for every method except the constructor, the destructor and mutex itself; the layer
// above can guard its own state with it. Holding it for long delays messages but not heartbeats. Background
// threads make progress while no caller does.
class Messenger {
 public:
  using Lock = std::unique_lock<std::mutex>;

  // Small sends to several ranks are faster during its life, but may arrive only after it. The thread must
  // not wait meanwhile.
  class Batch {
   public:
    explicit Batch(Messenger& messenger);
    Batch(const Batch&) = delete;
    Batch& operator=(const Batch&) = delete;
    ~Batch();

   private:
    Transport& transport_;
  };

  // Blocks until a gateway of the site is connected; throws kProtocol if all of them refuse. `receiver` is
  // not called before Start.
  Messenger(const ProcessContext& context, MessageReceiver& receiver);
  ~Messenger();

  std::mutex& mutex();
  void Start();

  // Queues a message to another rank without blocking, and returns a ticket for IsSendComplete. `header`, of
  // at most 16 MiB, is copied. `payload` must stay valid until IsSendComplete.
  uint64_t Send(Rank destination, ByteView header, ByteView payload);
  // The same for a payload that the messenger keeps alive. Waiting for IsSendComplete is then optional,
  // and bounds the memory of the queue.
  uint64_t SendShared(Rank destination, ByteView header, SharedBytes payload);
  // The same with a copy of the payload.
  void SendCopy(Rank destination, ByteView header, ByteView payload);
  // The same, but only if Send would be complete at once.
  bool TrySendCopy(Rank destination, ByteView header, ByteView payload);
  // Whether the payload may be reused. This is true at once for up to 64 KiB while less than 8 MiB is queued
  // for `destination`, and for a destination that is dead or finalized.
  bool IsSendComplete(Rank destination, uint64_t ticket) const;

  // Sends and delivers what it can without waiting.
  void Progress(Lock& lock);
  // Makes progress until `is_done`, which is called with the mutex held, returns true. It polls briefly,
  // then sleeps; the mutex is released meanwhile. Any number of threads may wait at once.
  void WaitUntil(Lock& lock, const std::function<bool()>& is_done);
  // Makes waiting threads call `is_done` again, after a change that no message caused. Cheap if none waits.
  void NotifyWaiters();
  // The same after `delay`.
  void NotifyWaitersAfter(Duration delay);
  // Calls `callback` after `delay`, with the mutex held.
  void StartTimer(Duration delay, std::function<void()> callback);

  // With [mpi_reissue], workers do not die: the messages to and from a rank start afresh with its first
  // message from a newer process, or with this call.
  void ExpectProcess(ProcessId process);
  // Whether `rank`, from which a message has arrived, runs at another site than its own.
  bool HasMoved(Rank rank) const;
  // Whether a process of `rank` has answered, so that no other can receive this one's messages.
  bool IsIncarnationKnown(Rank rank) const;

  bool IsDead(Rank rank) const;
  // Whether it is dead or finalized.
  bool HasEnded(Rank rank) const;
  // Whether messages to `rank` currently bypass the gateways.
  bool IsDirect(Rank rank) const;
  // Waits until every message sent has been delivered or its destination has ended, then tells the job
  // that this rank's exit is not a death. It is not a barrier. Only the destructor may follow.
  void Finalize(Lock& lock);
  // The same without the wait.
  void Leave(Lock& lock);
  // Makes every other rank of every site get HandleAbort. Returns once a gateway has the notice, or after
  // two seconds; the caller then exits. Must not be called from the receiver.
  void Abort(Lock& lock, int exit_status);

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace metacomm
