// Site transports move bytes between two ranks of one site (docs/internals/transports.md). Every stream
// starts as an authenticated TCP socket, over which a transport may negotiate something faster.
#pragma once

#include "base/system/event_loop.h"
#include "channel/resumable_stream.h"

namespace metacomm {

// Called from the loop or from Transport::Poll, never from Stream::Write.
class StreamHandler : public ByteSink {
 public:
  // A Write that was not accepted in full may now make progress.
  virtual void HandleWritable() = 0;
  // The stream is broken, and written bytes may have been lost. Only this call may destroy the stream.
  virtual void HandleClose() = 0;
};

// A reliable, ordered byte stream in both directions. Destroying it closes it.
class Stream : public ByteWritable {
 public:
  // Needed before the first Write.
  virtual void Start(StreamHandler& handler) = 0;
  // Call it once the other end has written. After true, neither end gets HandleClose or loses a written byte,
  // provided that it calls DrainInput when the other has exited.
  virtual bool MakePermanent() { return false; }
  virtual void DrainInput() {}
};

// One end's resources for a stream that the other end may still decline.
class StreamOffer {
 public:
  virtual ~StreamOffer() = default;
  // What the other end needs to know.
  virtual Bytes GetDescription() const = 0;
  // `description` is that of the other end's offer. Throws if the stream cannot be created.
  virtual std::unique_ptr<Stream> CreateStream(FileDescriptor socket, ByteView description) = 0;
};

// This base class is the `tcp` transport. A transport outlives its offers and streams.
class Transport {
 public:
  virtual ~Transport() = default;

  // The dialer's offer, and the listener's answer to it. Null keeps the stream on TCP.
  virtual std::unique_ptr<StreamOffer> MakeOffer() { return nullptr; }
  virtual std::unique_ptr<StreamOffer> AnswerOffer(ByteView /*description*/) { return nullptr; }

  // What was chosen at run time, for the user; empty if there was no choice.
  virtual std::string DescribeChoice() const { return ""; }

  // Whether some stream makes progress through Poll rather than through the loop's descriptors.
  virtual bool NeedsPolling() const { return false; }
  // Returns whether anything happened.
  virtual bool Poll() { return false; }
  // Arranges for new input or space to wake the loop, and returns how long the loop may wait. It may poll.
  virtual Duration PrepareToSleep() { return 1h; }
  virtual void FinishSleep() {}

  // Peers may not notice the writes between these calls until the second. Nothing may wait in between.
  virtual void BeginBatch() {}
  virtual void EndBatch() {}
};

// `name` is tcp, shm or ofi, and `host` the numeric address of this rank. Throws kInvalidArgument if the
// transport is unknown, and kSystem if it is not available on this host.
std::unique_ptr<Transport> CreateTransport(const std::string& name, EventLoop& loop, const std::string& host);

}  // namespace metacomm
