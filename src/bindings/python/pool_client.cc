#include "bindings/python/pool_client.h"

#include "result_log/state/completeness.h"
#include "wire/directory_layout.h"

namespace metacomm::python {
namespace {

constexpr Duration kHeartbeatInterval = 1s;
constexpr Duration kRedialDelay = 200ms;
// The log is polled while no master reports its commits, or while this copy lags behind them.
constexpr Duration kUnconnectedPollInterval = 10ms;
constexpr Duration kLaggingPollInterval = 1ms;
constexpr size_t kMaxQueuedSize = size_t{32} << 20;

}  // namespace

PoolClient::PoolClient(const std::string& output_directory, CallMatcher::Options options, bool needs_master)
    : output_directory_(output_directory),
      first_call_digest_(ComputeCallDigest(ReadFirstCall(output_directory))),
      needs_master_(needs_master || options.accepts_changes),
      matcher_(output_directory, ReadFirstCall(output_directory), options,
               {std::bind_front(&PoolClient::AddOutcome, this),
                [this](uint64_t call_id, const std::string& message) {
                  reply_.document["refusals"].push_back({call_id, message});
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
      reply_.document["new_schemas"].push_back(FormatSchema(*converter->second.second.type()));
      reply_.document["new_stored_fields"].push_back(DescribeStoredFields(type));
    }
    type_index = converter->second.first;
    value = converter->second.second.Convert(value);
  }
  const OutcomeHeader header{outcome.position, outcome.call_id, outcome.row_index,
                             outcome.unit_id,  type_index,      value.size()};
  for (const ByteView part : {ByteView(reinterpret_cast<const uint8_t*>(&header), sizeof header), value})
    reply_.data.insert(reply_.data.end(), part.begin(), part.end());
  reply_units_.Insert(outcome.unit_id);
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

void PoolClient::SendHeartbeat() {
  const std::lock_guard lock(loop_.mutex());
  if (!has_caught_up_ || previous_request_.empty()) return;
  connection_->Send(FrameType::kEnsemble, previous_request_);
  connection_->Flush();
}

void PoolClient::CancelAndRelease(const Json& request) {
  for (const uint64_t call_id : request.at("cancelled_ids")) matcher_.CancelCall(call_id);
  matcher_.ReleaseCalls(request.at("released_id"));
}

void PoolClient::UpdateCalls(const Json& request) {
  CancelAndRelease(request);
  const std::lock_guard lock(loop_.mutex());
  SendRequest(Closing::kOpen);
}

Reply PoolClient::Exchange(const Json& request) {
  CancelAndRelease(request);
  const bool is_job_running = request.at("is_job_running");
  const Closing closing = request.at("closing");
  Duration timeout = FromSeconds(request.at("timeout"));
  reply_ = {{{"refusals", Json::array()},
             {"new_schemas", Json::array()},
             {"new_stored_fields", Json::array()},
             {"warnings", Json::array()}}};
  reply_units_ = {};
  Json& document = reply_.document;
  std::unique_lock lock(loop_.mutex());
  if (!is_job_running) Disconnect();
  ReadLog();
  if (is_job_running) Connect();
  SendRequest(closing);
  if (is_job_running && !has_caught_up_) timeout = std::min(timeout, kUnconnectedPollInterval);
  if (has_caught_up_ && matcher_.state().end_position < notice_.commit_position)
    timeout = std::min(timeout, kLaggingPollInterval);
  loop_.RunOnce(lock, reply_.data.empty() && document["refusals"].empty() ? timeout : 0s);
  ReadLog();
  SendRequest(closing);
  document["worker_count"] = notice_.worker_count;
  document["has_master"] = has_caught_up_;
  // The log may have a call that the script makes later.
  document["may_match"] = !has_caught_up_ || matcher_.HasUnclaimedCalls();
  if (!reply_units_.empty())
    document["warnings"] = AssessCompleteness(matcher_.state(), reply_units_).ListResultWarnings();
  return std::move(reply_);
}

}  // namespace metacomm::python
