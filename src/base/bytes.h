// Byte buffers. Their serialization is in byte_stream.h.
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string_view>
#include <vector>

namespace metacomm {

using Bytes = std::vector<uint8_t>;
using ByteView = std::span<const uint8_t>;

inline ByteView AsBytes(std::string_view text) {
  return {reinterpret_cast<const uint8_t*>(text.data()), text.size()};
}
inline std::string_view AsText(ByteView bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

// An immutable, reference-counted slice. A copy shares the storage and may be passed to another thread.
class SharedBytes {
 public:
  SharedBytes() = default;
  SharedBytes(Bytes&& bytes) {
    auto owner = std::make_shared<const Bytes>(std::move(bytes));
    view_ = *owner;
    owner_ = std::move(owner);
  }
  // `view` must stay valid while `owner` lives.
  SharedBytes(std::shared_ptr<const void> owner, ByteView view) : owner_(std::move(owner)), view_(view) {}
  static SharedBytes Copy(ByteView view) { return Bytes(view.begin(), view.end()); }

  // `part` must lie within this slice.
  SharedBytes Slice(ByteView part) const { return {owner_, part}; }
  SharedBytes Slice(size_t offset, size_t size) const { return {owner_, view_.subspan(offset, size)}; }

  const uint8_t* data() const { return view_.data(); }
  size_t size() const { return view_.size(); }
  bool empty() const { return view_.empty(); }
  ByteView view() const { return view_; }
  operator ByteView() const { return view_; }

 private:
  std::shared_ptr<const void> owner_;
  ByteView view_;
};

}  // namespace metacomm
