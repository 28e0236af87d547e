#include "bindings/python/pool_client.h"

#include "bindings/api_error.h"
#include "bindings/python/call_client.h"
#include "bindings/python/call_protocol.h"
#include "bindings/python/python_api.h"
#include "result_log/state/completeness.h"
#include "wire/directory_layout.h"

namespace metacomm::python {
namespace {

using Json = nlohmann::json;

constexpr Duration kHeartbeatInterval = 1s;
constexpr Duration kRedialDelay = 200ms;
// The log is polled while no master reports its commits, or while this copy lags behind them.
constexpr Duration kUnconnectedPollInterval = 10ms;
constexpr Duration kLaggingPollInterval = 1ms;
constexpr size_t kMaxQueuedSize = size_t{32} << 20;

}  // namespace

PoolClient::PoolClient(const std::string& output_directory, bool accepts_changes, bool needs_master)
    : output_directory_(output_directory),
      first_call_digest_(ComputeCallDigest(ReadFirstCall(output_directory))),
      needs_master_(needs_master || accepts_changes),
      matcher_(output_directory, ReadFirstCall(output_directory), accepts_changes,
               {std::bind_front(&PoolClient::AddOutcome, this),
                [this](uint64_t call_id, const std::string& message) {
                  reply_.refusals.emplace_back(call_id, message);
                }}) {}

void PoolClient::AddOutcome(const CallMatcher::Outcome& outcome) {
  ByteView value = outcome.value;
  int64_t type_index = -1;
  if (outcome.type_id != 0) {
    auto converter = converters_.find(outcome.type_id);
    if (converter == converters_.end()) {
      const TypePtr type = ParseType(matcher_.state().types.at(outcome.type_id));
      converter =
          converters_.try_emplace(outcome.type_id, converters_.size(), AbiConverter(type, GetNativeAbi()))
              .first;
      reply_.new_schemas.push_back(FormatSchema(*converter->second.second.type()));
    }
    type_index = converter->second.first;
    value = converter->second.second.Convert(value);
  }
  reply_.outcomes.push_back(
      {outcome.call_id, outcome.row_index, outcome.unit_id, outcome.position, type_index, value.size()});
  reply_.values.insert(reply_.values.end(), value.begin(), value.end());
}

void PoolClient::ReadLog() {
  try {
    matcher_.ReadLog();
  } catch (const Error& error) {
    // A master repairs a damaged log from its replicas, or else stops and names the damage.
    if (error.code() != ErrorCode::kCorruption) throw;
    return;
  }
  const std::optional<PoolEndpoint>& endpoint = matcher_.endpoint();
  const bool is_same_experiment = !endpoint || endpoint->first_call_digest == first_call_digest_;
  if (connection_ && matcher_.state().epochs.back().epoch != connected_epoch_) Disconnect();
  if (!has_caught_up_ && master_unit_count_ &&
      matcher_.state().job.value().unit_count >= *master_unit_count_) {
    if (!is_same_experiment) {
      Disconnect();
      throw Error(
          ErrorCode::kInvalidArgument,
          "the job in " + output_directory_ + " is running with another function or other shared inputs");
    }
    has_caught_up_ = true;
    needs_master_ = false;
  }
  if (is_same_experiment && !needs_master_) matcher_.MatchCalls();
}

void PoolClient::Connect() {
  const std::optional<PoolEndpoint>& endpoint = matcher_.endpoint();
  if (connection_ || !endpoint || endpoint->address.port == 0) return;
  const uint64_t epoch = matcher_.state().epochs.back().epoch;
  if (std::exchange(connected_epoch_, epoch) == epoch && GetMonotonicTime() < next_dial_time_) return;
  next_dial_time_ = GetMonotonicTime() + kRedialDelay;
  const char* variable = std::getenv("METACOMM_JOB_DIRECTORY");
  const std::string directory = variable != nullptr ? variable : output_directory_ + "/" + kJobDirectory;
  const std::optional<std::string> description = ReadFileIfExists(directory + "/" + kJobFile);
  const std::optional<std::string> secret = ReadFileIfExists(directory + "/" + kSecretFile);
  if (!description || !secret) return;
  const Credentials credentials{
      ParseJobDescription(*description).job_id,
      *secret,
      {.role = ClientRole::kAgent, .incarnation = 1, .run = {matcher_.state().run_id}},
      ExpectedPeer{ClientRole::kMaster, kMasterRank}};
  connection_ = Dial(loop_, endpoint->address, credentials,
                     {.on_frame =
                          [this](FrameType, const SharedBytes& frame) {
                            notice_ = Deserialize<PoolNotice>(frame);
                            if (!master_unit_count_) master_unit_count_ = notice_.unit_count;
                          },
                      .on_closed = [this](const Error&) { Disconnect(); }});
}

void PoolClient::Disconnect() {
  connection_.reset();
  master_unit_count_.reset();
  previous_request_.clear();
  if (std::exchange(has_caught_up_, false)) matcher_.HandleDisconnection();
}

void PoolClient::SendRequest(Closing closing) {
  if (!has_caught_up_ || connection_->GetQueuedSize() > kMaxQueuedSize) return;
  PoolRequest request = matcher_.MakeRequest(*master_unit_count_);
  request.is_closing = closing != Closing::kOpen;
  if (closing == Closing::kWithdraw) request.withdrawn_units.Insert(matcher_.ListUnclaimedUnits());
  Bytes bytes = Serialize(request);
  if (bytes == previous_request_ && GetMonotonicTime() < request_time_ + kHeartbeatInterval) return;
  request_time_ = GetMonotonicTime();
  previous_request_ =
      Serialize(PoolRequest{.open_unit_count = request.open_unit_count, .is_closing = request.is_closing});
  connection_->Send(FrameType::kEnsemble, {}, std::move(bytes));
  connection_->Flush();
}

const PoolClient::Reply& PoolClient::Exchange(bool is_job_running, Closing closing, Duration timeout) {
  reply_ = {};
  std::unique_lock lock(loop_.mutex());
  if (!is_job_running) Disconnect();
  ReadLog();
  if (is_job_running) Connect();
  SendRequest(closing);
  if (is_job_running && !has_caught_up_) timeout = std::min(timeout, kUnconnectedPollInterval);
  if (has_caught_up_ && matcher_.state().end_position < notice_.commit_position)
    timeout = std::min(timeout, kLaggingPollInterval);
  loop_.RunOnce(lock, reply_.outcomes.empty() && reply_.refusals.empty() ? timeout : 0s);
  ReadLog();
  SendRequest(closing);
  reply_.worker_count = notice_.worker_count;
  reply_.may_match = !has_caught_up_ || matcher_.HasUnclaimedCalls();
  RangeSet units;
  for (const OutcomeHeader& outcome : reply_.outcomes) units.Insert(outcome.unit_id);
  if (!units.empty()) reply_.warnings = AssessCompleteness(matcher_.state(), units).ListResultWarnings();
  return reply_;
}

}  // namespace metacomm::python

using namespace metacomm;
using namespace metacomm::python;

int mc_python_open_pool(const char* output_directory, int accepts_changes, PoolClient** client) {
  return GuardApiCall([&] {
    *client = new PoolClient(output_directory, accepts_changes != 0,
                             CallClient(output_directory).HasPendingRetries());
    return MC_SUCCESS;
  });
}

void mc_python_close_pool(PoolClient* client) { delete client; }

void mc_python_wake_pool(PoolClient* client) { client->Wake(); }

int mc_python_add_call(PoolClient* client, uint64_t call_id, int kind, const char* header,
                       const mc_array* parts, size_t part_count) {
  return GuardApiCall([&] {
    StoredCall call = ParseCall(header, {parts, part_count});
    call.definition.function = SharedBytes::Copy(call.definition.function);
    for (SharedBytes& column : call.columns) column = SharedBytes::Copy(column);
    client->matcher().AddCall(call_id, std::move(call), static_cast<CallMatcher::CallKind>(kind));
    return MC_SUCCESS;
  });
}

int mc_python_exchange(PoolClient* client, const char* request, mc_array* reply) {
  return GuardApiCall([&] {
    const Json fields = Json::parse(request);
    for (const uint64_t call_id : fields.at("cancelled_ids")) client->matcher().CancelCall(call_id);
    client->matcher().ReleaseCalls(fields.at("released_id"));
    const PoolClient::Reply& result = client->Exchange(fields.at("is_job_running"), fields.at("closing"),
                                                       FromSeconds(fields.at("timeout")));
    reply[0] = MakeJsonReply({{"new_schemas", result.new_schemas},
                              {"refusals", result.refusals},
                              {"warnings", result.warnings},
                              {"may_match", result.may_match},
                              {"worker_count", result.worker_count}});
    reply[1] = MakeArray({reinterpret_cast<const uint8_t*>(result.outcomes.data()),
                          result.outcomes.size() * sizeof(PoolClient::OutcomeHeader)});
    reply[2] = MakeArray(result.values);
    return MC_SUCCESS;
  });
}

int mc_python_abandon_calls(PoolClient* client) {
  return GuardApiCall([&] {
    client->matcher().AbandonCalls();
    return MC_SUCCESS;
  });
}
