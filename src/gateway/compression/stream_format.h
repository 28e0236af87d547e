// What the two ends of a compressed stream of messages share (docs/internals/gateways.md).
#pragma once

#include "codec/file_codec.h"
#include "ensemble/protocol/messages.h"

namespace metacomm {

constexpr size_t kMaxLaneCount = 8;

// A record starts with the byte kind * kMaxLaneCount + lane index.
enum class RecordKind : uint8_t {
  kPlainMessage,  // A whole message.
  kResults,       // The first of consecutive batch ids, and a group from the lane's BatchEncoder.
  kMessageStart,  // The size of a message's tail, and its header. Parts follow until the tail is complete.
  kPlainPart,
  kCodedPart,  // The frame from the lane's FileEncoder.
  kLastLane,   // The state of the lanes after this one is discarded.
  kRestart,    // After a failure. All lanes are new, and the unconfirmed messages follow.
};

// From the decoder to the encoder.
struct StreamFeedback {
  uint64_t message_count = 0;  // Delivered so far.
  uint8_t max_lane_count = 1;
  bool has_failed = false;  // No further record is decoded until kRestart.
  METACOMM_FIELDS(message_count, max_lane_count, has_failed)
};

// The result types that a stream has defined so far. A copy may be used on another thread.
class StreamTypes {
 public:
  // Has no effect unless `message` is a TypeDefinition.
  void AddDefinition(const Message& message) {
    const auto* definition = std::get_if<TypeDefinition>(&message);
    if (definition == nullptr || types_->size() >= kMaxTypeCount) return;
    try {
      const TypePtr type = ParseType(definition->description);
      TypeMap types = *types_;
      types.emplace(type->id(), type);
      types_ = std::make_shared<TypeMap>(std::move(types));
    } catch (const Error& error) {
      LogMessage(std::string("results of an invalid type are compressed as bytes: ") + error.what());
    }
  }

  template <typename Codec>
  void AddTo(Codec& codec) const {
    for (const auto& [id, type] : *types_) codec.AddType(type);
  }

 private:
  // Each member may have a type of its own. The results of further types are compressed as bytes.
  static constexpr size_t kMaxTypeCount = 256;

  using TypeMap = std::map<uint64_t, TypePtr>;
  std::shared_ptr<const TypeMap> types_ = std::make_shared<TypeMap>();
};

}  // namespace metacomm
