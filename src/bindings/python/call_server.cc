#include "bindings/python/call_server.h"

#include "base/files/process_lock.h"
#include "ensemble/master/job_reconciliation.h"
#include "ensemble/master/run_stopped.h"
#include "result_log/replication/holder_process.h"
#include "wire/directory_layout.h"
#include "wire/process_record.h"

namespace metacomm::python {
namespace {

// From a replica's port, so that a firewall can admit it. If that one is in use, any port will do.
constexpr uint16_t kPortOffset = 10;
constexpr Duration kTimerInterval = 100ms;
// A script that is silent for this long cancels no call, so those that it has held back run.
constexpr Duration kScriptTimeout = 5s;

}  // namespace

CallServer::CallServer(UnitSourceMaster master, CallStore& store, uint64_t first_call_digest,
                       Duration idle_timeout, std::function<void(const LoggedDefinition&)> check_definition)
    : master_(std::move(master)),
      store_(store),
      idle_timeout_(idle_timeout),
      check_definition_(std::move(check_definition)) {
  store.Start(master_.log.state());
  // The script runs at the origin, or in this process.
  const HolderIndex holder = ProcessRecord::Attach().GetHolderIndex().value_or(kOriginHolder);
  if (idle_timeout > 0s) ProcessRecord::Attach().SetNeedsOriginSite();
  SocketAddress address{"127.0.0.1"};
  if (holder != kOriginHolder && idle_timeout > 0s) {
    address = master_.context.job.GetHolderAddress(holder);
    address.port += kPortOffset;
    // By default that is a link port of the next site, whose gateway may start on this host later.
    for (const SiteDescription& site : master_.context.job.sites) {
      for (const GatewayDescription& gateway : site.gateways) {
        if (gateway.site_address.host == address.host && gateway.link_address.port == address.port)
          address.port = 0;
      }
    }
  }
  const auto start_listener = [&](uint16_t port) {
    listener_.emplace(master_.loop, SocketAddress{address.host, port},
                      MakeCredentials(master_.context, ClientRole::kMaster),
                      std::bind_front(&CallServer::AcceptConnection, this));
  };
  try {
    start_listener(address.port);
  } catch (const Error&) {
    start_listener(0);
  }
  address.port = listener_->GetPort();
  AppendRecord({.endpoint = PoolEndpoint{address, first_call_digest}});
  master_.loop.StartPeriodicTimer(kTimerInterval, [this] { CheckTimeouts(); });
}

void CallServer::AcceptConnection(std::unique_ptr<Connection> connection) {
  if (is_closed_) return;
  connection_ = std::move(connection);
  connection_->SetHandlers(
      {.on_frame = [this](FrameType,
                          const SharedBytes& frame) { HandleRequest(Deserialize<PoolRequest>(frame)); },
       .on_closed = [this](const Error&) { connection_.reset(); }});
  SendNotice();
}

void CallServer::HandleRequest(PoolRequest request) {
  if (is_closed_) return;
  request_time_ = GetMonotonicTime();
  if (!request.records.empty()) work_time_ = request_time_;
  for (CallRecord& record : request.records) AppendRecord(std::move(record));
  for (const auto& [unit_class, units] : request.claimed_classes) {
    store_.ReplaceClass(units);
    master_.node.scheduler().SetUnitClass(units, unit_class);
  }
  const LogState& state = master_.log.state();
  if (const RangeSet units = request.restored_units.Intersect(state.withdrawn_units); !units.empty())
    master_.node.RestoreUnits(units);
  if (const RangeSet units =
          request.withdrawn_units.Intersect({0, GetUnitCount()}).Subtract(state.withdrawn_units);
      !units.empty())
    master_.node.WithdrawUnits(units);
  is_closed_ = request.is_closing;
  master_.open_units(is_closed_ ? GetUnitCount() : std::min(request.open_unit_count, GetUnitCount()));
}

void CallServer::AppendRecord(CallRecord record) {
  const LogState& state = master_.log.state();
  const uint64_t position = state.end_position;
  record.previous_position = state.addition_position;
  if (record.definition) definition_positions_[record.definition_key] = position;
  if (record.definition_key != 0)
    record.definition_position = definition_positions_.at(record.definition_key);
  AdditionRecord addition{AdditionKind::kIndependent, GetUnitCount(), GetUnitCount(), Serialize(record)};
  for (const InputBlock& call : record.calls) {
    call.Validate();
    addition.end_unit += call.unit_count;
  }
  CheckUnitCount(addition.end_unit);
  master_.log.AppendAddition(addition);
  master_.node.scheduler().SetUnitClass({addition.first_unit, addition.end_unit}, record.unit_class);
  // The copy keeps no other record of the request in memory.
  store_.AddRecord(position, addition.inputs.size(),
                   {addition.first_unit, addition.end_unit, Deserialize<CallRecord>(addition.inputs)});
  if (record.definition) check_definition_(*record.definition);
}

void CallServer::HandleCommit() {
  store_.SetCommitPosition(master_.log.commit_point().position);
  SendNotice();
}

void CallServer::SendNotice() {
  if (!connection_ || connection_->GetQueuedSize() > 4096) return;
  PoolNotice notice{GetUnitCount(), master_.log.commit_point().position};
  const std::vector<SiteRecord>& sites = master_.node.scheduler().sites();
  for (size_t index = 0; index < sites.size(); ++index)
    notice.worker_count +=
        std::max(sites[index].load.worker_count, master_.context.job.sites[index].worker_count);
  connection_->Send(FrameType::kEnsemble, Serialize(notice));
}

void CallServer::CheckTimeouts() {
  SendNotice();
  const TimePoint now = GetMonotonicTime();
  if (now - request_time_ > kScriptTimeout) master_.open_units(GetUnitCount());
  if (!master_.node.HasAllOutcomes(GetUnitCount())) work_time_ = now;
  if (is_closed_ || idle_timeout_ == 0s || now - work_time_ < idle_timeout_) return;
  // The script's `metacomm run` dies with it.
  if (!ProcessRecord::Attach().HasOriginLauncher() &&
      !FindLockHolder(master_.context.output_directory + "/" + kLauncherLock)) {
    throw RunStopped(
        JobState::kInterrupted, ErrorCode::kSystem,
        "the script was killed, or its host is lost, and it has not closed its Pool; its calls so "
        "far are saved, and repeating it resumes the job");
  }
  is_closed_ = true;
  master_.open_units(GetUnitCount());
}

}  // namespace metacomm::python
