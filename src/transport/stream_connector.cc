#include "transport/stream_connector.h"

#include "transport/tcp_stream.h"

namespace metacomm {
namespace {

constexpr Duration kAttemptTimeout = 15s;

void SendDescription(Connection& connection, const StreamOffer* offer) {
  connection.Send(FrameType::kStreamOffer, offer ? offer->GetDescription() : Bytes());
  connection.Flush();
}

}  // namespace

struct StreamConnector::Attempt {
  bool is_dialer;
  Timer timeout;
  std::unique_ptr<Connection> connection;
  std::unique_ptr<StreamOffer> offer;
};

StreamConnector::StreamConnector(EventLoop& loop, Transport& transport, Credentials credentials,
                                 std::string host, Handler handler)
    : loop_(loop),
      transport_(transport),
      credentials_(std::move(credentials)),
      host_(std::move(host)),
      handler_(std::move(handler)) {}

StreamConnector::~StreamConnector() = default;

SocketAddress StreamConnector::GetAddress() {
  if (!listener_) {
    listener_ = std::make_unique<Listener>(loop_, SocketAddress{host_, 0}, credentials_,
                                           [this](auto connection) { Accept(std::move(connection)); });
  }
  return {host_, listener_->GetPort()};
}

StreamConnector::Attempt& StreamConnector::StartAttempt(Rank peer, bool is_dialer) {
  std::unique_ptr<Attempt>& attempt = attempts_[peer];
  attempt.reset(new Attempt{is_dialer, Timer(loop_)});
  attempt->timeout.Start(kAttemptTimeout, [this, peer] { Finish({peer}, nullptr); });
  return *attempt;
}

Connection::Handlers StreamConnector::MakeHandlers(Rank peer) {
  Connection::Handlers handlers;
  handlers.on_connected = [this, peer] {
    Attempt& attempt = *attempts_.at(peer);
    attempt.connection->DisableReadAhead();
    attempt.offer = transport_.MakeOffer();
    SendDescription(*attempt.connection, attempt.offer.get());
  };
  handlers.on_frame = [this, peer](FrameType type, const SharedBytes& frame) {
    if (type != FrameType::kStreamOffer) throw Error(ErrorCode::kProtocol, "expected a stream offer");
    HandleDescription(peer, frame);
  };
  handlers.on_closed = [this, peer](const Error&) { Finish({peer}, nullptr); };
  return handlers;
}

void StreamConnector::Connect(Rank peer, const SocketAddress& address) {
  if (attempts_.contains(peer)) return;
  StartAttempt(peer, true).connection =
      Dial(loop_, address, credentials_.ExpectPeer({ClientRole::kMpiRank, peer}), MakeHandlers(peer));
}

void StreamConnector::Accept(std::unique_ptr<Connection> connection) {
  const ClientIdentity& identity = connection->GetPeer();
  if (identity.role != ClientRole::kMpiRank || identity.site != credentials_.identity.site) return;
  connection->DisableReadAhead();
  connection->SetHandlers(MakeHandlers(identity.rank));
  Attempt& attempt = StartAttempt(identity.rank, false);
  attempt.connection = std::move(connection);
}

void StreamConnector::HandleDescription(Rank peer, ByteView description) {
  Attempt& attempt = *attempts_.at(peer);
  if (!attempt.is_dialer) {
    if (!description.empty()) attempt.offer = transport_.AnswerOffer(description);
    SendDescription(*attempt.connection, attempt.offer.get());
  }
  const Incarnation incarnation = attempt.connection->GetPeer().incarnation;
  FileDescriptor socket = attempt.connection->ReleaseSocket();
  std::unique_ptr<Stream> stream;
  try {
    stream = attempt.offer && !description.empty()
                 ? attempt.offer->CreateStream(std::move(socket), description)
                 : std::make_unique<TcpStream>(loop_, std::move(socket));
  } catch (const Error& error) {
    LogMessage("cannot open a stream to rank " + std::to_string(peer) + ": " + error.what());
  }
  Finish({peer, incarnation}, std::move(stream));
}

void StreamConnector::Finish(ProcessId peer, std::unique_ptr<Stream> stream) {
  const bool is_dialer = attempts_.extract(peer.rank).mapped()->is_dialer;
  if (stream || is_dialer) handler_(peer, std::move(stream));
}

}  // namespace metacomm
