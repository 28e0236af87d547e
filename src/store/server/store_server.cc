#include "store/server/store_server.h"

#include <algorithm>
#include <utility>

namespace metacomm {
namespace {

constexpr Duration kReportInterval = 250ms;
constexpr Duration kMinReportResendDelay = 1s, kMaxReportResendDelay = 8s;
// A report is then at most about 40 KB.
constexpr size_t kMaxReportedFileCount = 1024;

std::vector<BlobReference> TakeReferences(std::set<BlobReference>& references) {
  std::vector<BlobReference> taken_references;
  while (!references.empty() && taken_references.size() < kMaxReportedFileCount)
    taken_references.push_back(references.extract(references.begin()).value());
  return taken_references;
}

}  // namespace

StoreServer::StoreServer(const ProcessContext& context, const std::string& path,
                         StoreEnvironment& environment)
    : context_(context),
      id_{context.site, static_cast<uint16_t>(context.rank)},
      environment_(environment),
      store_(context, path, environment),
      chunks_(context, store_, environment),
      writes_(context, store_, environment),
      sequence_(context.incarnation) {
  environment.RunDiskTask([this](FileSystem& file_system) {
    bool exists = false;
    try {
      exists = store_.GetDirectory(file_system).HasEntries();
    } catch (const Error& error) {
      LogMessage(error.what());
    }
    return [this, exists] {
      if (exists) store_.Open();
    };
  });
}

void StoreServer::HandleMessage(const StorePeer& peer, const StoreMessage& message) {
  const auto* connection = std::get_if<uint64_t>(&peer);
  const auto* gateway = std::get_if<GatewayId>(&peer);
  if (const auto* report = std::get_if<StoreReport>(&message)) {
    if (!master_connections_.empty()) environment_.SendStoreMessage(*master_connections_.rbegin(), *report);
    return;
  }
  if (const auto* directive = std::get_if<StoreDirective>(&message)) return HandleDirective(*directive);
  if (const auto* announcement = std::get_if<StoreAnnouncement>(&message);
      announcement != nullptr && gateway != nullptr)
    return store_.HandleAnnouncement(*gateway, *announcement);
  store_.Open();
  if (const auto* request = std::get_if<ChunkRequest>(&message)) return chunks_.HandleRequest(peer, *request);
  if (const auto* reply = std::get_if<ChunkReply>(&message); reply != nullptr && gateway != nullptr)
    return chunks_.HandleReply(*gateway, *reply);
  if (connection != nullptr) {
    if (const auto* request = std::get_if<WriteRequest>(&message))
      return writes_.HandleRequest(*connection, *request);
    if (const auto* upload = std::get_if<UploadChunk>(&message))
      return writes_.HandleChunk(*connection, *upload);
    if (const auto* end = std::get_if<DirectWriteEnd>(&message))
      return writes_.HandleDirectWriteEnd(*connection, *end);
  }
  throw Error(ErrorCode::kProtocol, "unexpected store message with tag " + std::to_string(message.index()));
}

void StoreServer::HandlePeerReset(const StorePeer& peer) {
  chunks_.HandlePeerReset(peer);
  if (const auto* connection = std::get_if<uint64_t>(&peer)) {
    master_connections_.erase(*connection);
    writes_.HandleDisconnected(*connection);
  } else {
    store_.AnnounceToSibling(std::get<GatewayId>(peer));
  }
}

void StoreServer::Tick() {
  store_.Tick();
  chunks_.Tick();
  writes_.StartWrites();
  // A gateway whose disk hangs still names the blobs that its readers wait for.
  const bool is_ready = store_.is_listed() && !is_deleting_;
  if ((is_ready || (store_.IsHung() && !chunks_.unavailable_blobs().empty())) &&
      environment_.GetTime() >= report_time_)
    SendReport();
}

void StoreServer::SendReport() {
  if (report_) {
    ++ingress_index_;
    resend_delay_ = std::min(2 * resend_delay_, kMaxReportResendDelay);
  } else {
    resend_delay_ = kMinReportResendDelay;
    report_ = {.gateway = id_, .session = session_, .sequence = ++sequence_};
    if (session_ != 0 && !store_.is_passive())
      report_->added_files = store_.TakeUnreportedFiles(kMaxReportedFileCount);
    report_->lost_blobs = TakeReferences(chunks_.lost_blobs());
    report_->unavailable_blobs = TakeReferences(chunks_.unavailable_blobs());
  }
  report_->is_passive = store_.is_passive();
  report_->has_more_files =
      !store_.is_passive() && (store_.HasUnreportedFiles() || store_.IsListing() || is_deleting_ ||
                               (writes_.is_held() && store_.HasReservations()));
  report_->usage = store_.GetUsage();
  report_time_ = environment_.GetTime() + resend_delay_;
  if (!master_connections_.empty())
    return environment_.SendStoreMessage(*master_connections_.rbegin(), *report_);
  const SiteIndex master_site = context_.job.master_site;
  const size_t gateway_count = context_.job.sites[master_site].gateways.size();
  for (size_t count = 0; count < gateway_count; ++count, ++ingress_index_) {
    const GatewayId ingress{master_site, static_cast<uint16_t>(ingress_index_ % gateway_count)};
    if (ingress != id_ && environment_.IsReachable(ingress))
      return environment_.SendStoreMessage(ingress, *report_);
  }
  report_time_ = environment_.GetTime() + kReportInterval;
}

void StoreServer::HandleDirective(const StoreDirective& directive) {
  if (directive.gateway != id_) {
    if (directive.gateway.site < context_.job.sites.size() && environment_.IsReachable(directive.gateway))
      environment_.SendStoreMessage(directive.gateway, directive);
    return;
  }
  if (!report_ || directive.sequence != report_->sequence) return;
  report_.reset();
  if (std::exchange(session_, directive.session) != directive.session) store_.RestartReports();
  writes_.SetHeld(directive.holds_writes);
  if (directive.requests_listing) store_.RequestFinalListing();
  const bool has_backlog =
      !store_.is_passive() && (store_.HasUnreportedFiles() || directive.requests_listing);
  report_time_ =
      environment_.GetTime() + (has_backlog || !directive.deleted_files.empty() ? 0s : kReportInterval);
  if (directive.deleted_files.empty()) return;
  // The next report confirms the deletion.
  is_deleting_ = true;
  store_.DeleteFiles(directive.deleted_files, [this] { is_deleting_ = false; });
}

}  // namespace metacomm
