#pragma once

#include "bindings/python/call_store.h"
#include "ensemble/master/unit_source.h"
#include "transport/listener.h"

namespace metacomm::python {

// The master's end of the connection with the script of a Pool. A later connection replaces an earlier one.
class CallServer : public UnitSource {
 public:
  // Unless `idle_timeout` is 0, the job ends once it has had nothing to compute for that long.
  CallServer(UnitSourceMaster master, CallStore& store, uint64_t first_call_digest, Duration idle_timeout,
             std::function<void(const LoggedDefinition&)> check_definition);

  void HandleCommit() override;
  bool IsClosed() const override { return is_closed_; }

 private:
  uint64_t GetUnitCount() const { return master_.log.state().job.value().unit_count; }
  void AcceptConnection(std::unique_ptr<Connection> connection);
  void HandleRequest(PoolRequest request);
  void AppendRecord(CallRecord record);
  void SendNotice();
  void CheckTimeouts();

  UnitSourceMaster master_;
  CallStore& store_;
  const Duration idle_timeout_;
  const std::function<void(const LoggedDefinition&)> check_definition_;  // It throws to refuse the run.
  std::optional<Listener> listener_;
  std::unique_ptr<Connection> connection_;
  std::map<uint64_t, uint64_t> definition_positions_;  // By key.
  TimePoint request_time_ = GetMonotonicTime(), work_time_ = request_time_;
  bool is_closed_ = false;
};

}  // namespace metacomm::python
