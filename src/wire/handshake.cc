#include "wire/handshake.h"

#include <algorithm>

#include "wire/frame_type.h"
#include "wire/hmac.h"

namespace metacomm {
namespace {

constexpr uint32_t kMagic = 0x4d54434d;  // "MTCM"
constexpr size_t kNonceSize = 16;
constexpr size_t kMaxHostSize = 255;

enum class MessageKind : uint8_t { kGreeting = 1, kProof = 2, kRefusal = 3 };

struct Greeting {
  uint64_t job_id = 0;
  SharedBytes nonce;
  ClientIdentity identity;
  METACOMM_FIELDS(job_id, nonce, identity)
};

Bytes EncodeMessage(MessageKind kind, ByteView body) {
  ByteWriter writer;
  writer.WriteFixed(kMagic);
  writer.WriteFixed(kProtocolVersion);
  writer.WriteFixed(static_cast<uint8_t>(kind));
  writer.WriteRaw(body);
  return writer.TakeBytes();
}

// Text from an unauthenticated peer must not put control characters into a log.
std::string ToPrintableText(ByteView bytes) {
  std::string text(AsText(bytes));
  std::ranges::replace_if(text, [](unsigned char byte) { return byte < ' ' || byte > '~'; }, '?');
  return text;
}

}  // namespace

Credentials MakeCredentials(const ProcessContext& context, ClientRole role) {
  return {context.job.job_id,
          context.secret,
          {role, context.site, context.rank, context.incarnation, context.host.substr(0, kMaxHostSize),
           context.run, context.launch_id}};
}

Handshake::Handshake(Side side, Credentials credentials)
    : side_(side),
      credentials_(std::move(credentials)),
      greeting_(EncodeMessage(
          MessageKind::kGreeting,
          Serialize(Greeting{credentials_.job_id, GenerateRandomBytes(kNonceSize), credentials_.identity}))) {
  if (side_ == Side::kDialer) output_ = greeting_;
}

void Handshake::HandleMessage(const SharedBytes& message) {
  ByteReader reader(message);
  if (reader.ReadFixed<uint32_t>() != kMagic) RefusePeer("the handshake does not use the metacomm protocol");
  if (const auto version = reader.ReadFixed<uint16_t>(); version != kProtocolVersion) {
    RefusePeer("protocol version " + std::to_string(version) + " differs from version " +
               std::to_string(kProtocolVersion) + "; install the same metacomm release on every host");
  }
  const auto kind = static_cast<MessageKind>(reader.ReadFixed<uint8_t>());
  if (kind == MessageKind::kRefusal) {
    throw Error(ErrorCode::kProtocol, "refused by the peer: " + ToPrintableText(reader.remaining()));
  }
  if (state_ == State::kAwaitingGreeting && kind == MessageKind::kGreeting) {
    ByteWriter transcript;
    transcript.WriteBlob(side_ == Side::kDialer ? greeting_ : message.view());
    transcript.WriteBlob(side_ == Side::kDialer ? message.view() : greeting_);
    transcript_ = transcript.TakeBytes();
    HandleGreeting(message.Slice(reader.remaining()));
  } else if (state_ == State::kAwaitingProof && kind == MessageKind::kProof) {
    HandleProof(reader.remaining());
  } else {
    RefusePeer("unexpected handshake message of kind " + std::to_string(static_cast<int>(kind)));
  }
}

void Handshake::HandleGreeting(const SharedBytes& message) {
  auto greeting = Deserialize<Greeting>(message);
  if (greeting.job_id != credentials_.job_id) RefusePeer("the two processes belong to different jobs");
  if (greeting.identity.run.ConflictsWith(credentials_.identity.run)) {
    RefusePeer(
        "the two processes belong to different runs of one job directory; stop those of the earlier run");
  }
  if (greeting.identity.role > ClientRole::kChunkClient) RefusePeer("the greeting has an unknown role");
  peer_ = std::move(greeting.identity);
  // An ensemble continues across launches, but an MPI job does not.
  if ((peer_.role == ClientRole::kMpiRank || credentials_.identity.role == ClientRole::kMpiRank) &&
      AreDifferentLaunches(peer_.launch_id, credentials_.identity.launch_id)) {
    RefusePeer("the two processes belong to different launches of an MPI job");
  }
  if (const auto& expected = credentials_.expected_peer;
      expected && (peer_.role != expected->role || peer_.rank != expected->rank ||
                   peer_.site != expected->site.value_or(peer_.site))) {
    RefusePeer("the address belongs to another process of the job, with rank or index " +
               std::to_string(peer_.rank) + " at site " + std::to_string(peer_.site));
  }
  state_ = State::kAwaitingProof;
  output_ = side_ == Side::kDialer ? EncodeMessage(MessageKind::kProof, ComputeProof(side_)) : greeting_;
}

void Handshake::HandleProof(ByteView proof) {
  if (!AreDigestsEqual(proof, ComputeProof(side_ == Side::kDialer ? Side::kListener : Side::kDialer))) {
    RefusePeer("wrong job secret");
  }
  state_ = State::kComplete;
  // The listener proves itself last, so a stranger obtains nothing that depends on the secret.
  if (side_ == Side::kListener) output_ = EncodeMessage(MessageKind::kProof, ComputeProof(side_));
}

Bytes Handshake::ComputeProof(Side side) const {
  Bytes message = transcript_;
  message.push_back(static_cast<uint8_t>(side));
  return ComputeHmac(AsBytes(credentials_.secret), message);
}

void Handshake::RefusePeer(const std::string& cause) {
  output_ = EncodeMessage(MessageKind::kRefusal, AsBytes(cause));
  throw Error(ErrorCode::kProtocol, cause);
}

}  // namespace metacomm
