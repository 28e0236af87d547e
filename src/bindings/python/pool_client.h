#pragma once

#include "bindings/python/call_matcher.h"
#include "bindings/python/python_api.h"
#include "bindings/python/schema.h"
#include "transport/connection.h"

namespace metacomm::python {

// The script's end of a Pool: it follows the log, and keeps a connection to the latest master. One thread
// at a time uses it, but any may call Wake.
class PoolClient {
 public:
  // Precedes the `size` bytes of one unit's native value in the data of a reply.
  struct OutcomeHeader {
    uint64_t position, call_id, row_index, unit_id;
    int64_t type_index;  // Among all schemas that have been reported, or -1 for the message of a failure.
    uint64_t size;
  };
  enum class Closing : uint8_t {
    kOpen,
    kFinish,    // The job ends once every logged call has its outcomes.
    kWithdraw,  // It drops the calls that only an earlier script has made.
  };

  // The output directory has the first call. With `needs_master`, no call is matched until a master has
  // started.
  PoolClient(const std::string& output_directory, CallMatcher::Options options, bool needs_master);

  CallMatcher& matcher() { return matcher_; }
  // Cancels, releases, matches and sends calls. Unless that gives outcomes, waits up to the request's
  // `timeout` for an event. Throws kInvalidArgument if the running job has another first call.
  Reply Exchange(const Json& request);
  // Applies only the request's cancellations and releases, after an Exchange.
  void UpdateCalls(const Json& request);
  // Keeps the master from releasing the calls that the script holds back.
  void SendHeartbeat();
  void Wake() { loop_.Wake(); }

 private:
  void AddOutcome(const CallMatcher::Outcome& outcome);
  void CancelAndRelease(const Json& request);
  void ReadLog();
  void Connect();
  void Disconnect();
  void SendRequest(Closing closing);

  const std::string output_directory_;
  const uint64_t first_call_digest_;
  bool needs_master_;
  CallMatcher matcher_;
  Reply reply_;
  RangeSet reply_units_;
  std::map<uint64_t, std::pair<int64_t, AbiConverter>> converters_;  // With their indices, by type id.

  EventLoop loop_;
  std::unique_ptr<Connection> connection_;
  uint64_t connected_epoch_ = 0;
  TimePoint next_dial_time_, request_time_;
  PoolNotice notice_;
  std::optional<uint64_t> master_unit_count_;  // Set by the first notice. It includes what has been sent.
  bool has_caught_up_ = false;                 // The log has all that the master had before this connection.
  Bytes previous_request_;
};

}  // namespace metacomm::python
