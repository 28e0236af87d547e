// What the functions that the Python client calls through ctypes have in common
// (docs/internals/python-client.md). They are not a public interface. Each returns MC_SUCCESS or an MC_ERR_
// code. Values are packed in the native byte order, and types are JSON (schema.h).
#pragma once

#include <nlohmann/json.hpp>

#include "base/bytes.h"
#include "metacomm.h"

namespace metacomm::python {

using Json = nlohmann::json;

struct Reply {
  Json document;
  Bytes data;
};

inline ByteView GetView(const mc_array& array) {
  return {static_cast<const uint8_t*>(array.data), array.length};
}
inline mc_array MakeArray(ByteView bytes) { return {const_cast<uint8_t*>(bytes.data()), bytes.size()}; }

// Sets output[0] to the document, in which invalid UTF-8 is replaced, and output[1] to the data. They are
// valid until the calling thread's next call. Returns MC_SUCCESS.
inline int SetReply(Reply reply, mc_array* output) {
  thread_local std::string text;
  thread_local Bytes data;
  text = reply.document.dump(-1, ' ', false, Json::error_handler_t::replace);
  data = std::move(reply.data);
  output[0] = MakeArray(AsBytes(text));
  output[1] = MakeArray(data);
  return MC_SUCCESS;
}

}  // namespace metacomm::python
